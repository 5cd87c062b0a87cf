"""The solver drops only decimals. So floats that are too large for it are solved in a larger unit, which the job's name states."""

import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from decimal import Decimal
from typing import Any, TypeVar

from .answer import Answer, name_in_units
from .errors import GridwiseError
from .weights import EXACT, as_decimal, ensure_amount

Outcome = TypeVar("Outcome")

# An edge's cost or a prize. The edges of a start have none.
AMOUNT = re.compile(r"^(E \d+ \d+|TP \d+) (\S+)$", re.MULTILINE)


@dataclass(frozen=True)
class Written:
    """An instance as the solver gets it. Its amounts count in units of ten to the `power`."""

    file: bytes
    name: str
    power: int = 0

    def in_a_unit_that_fits(self, run: Callable[["Written"], Outcome], may_be_rounded: bool) -> Outcome:
        written, others = self, self.in_larger_units()
        while True:
            try:
                return run(written)
            except GridwiseError as error:
                if not may_be_rounded or "cost overflow" not in str(error) or (larger := next(others, None)) is None:
                    raise
            written = larger

    def in_larger_units(self) -> Iterator["Written"]:
        """That of its middle amount, which no penalty moves, and that of its greatest, in which any tree fits."""
        text = self.file.decode()
        powers = sorted(amount.adjusted() for found in AMOUNT.finditer(text) if (amount := Decimal(found[2]))) or [0]
        for power in sorted({powers[len(powers) // 2], powers[-1]}):
            if power > 0:
                yield self._in_unit(text, power)

    def _in_unit(self, text: str, power: int) -> "Written":
        smaller = AMOUNT.sub(lambda found: f"{found[1]} {Decimal(found[2]).scaleb(-power, EXACT) or 0}", text)
        # Without this, a graph with the same digits in another unit would have the same file.
        smaller = smaller.removesuffix("EOF") + f'SECTION Comment\nRemark "in units of 1e{power}"\nEND\nEOF'
        return Written(smaller.encode(), name_in_units(self.name, power), power)

    def as_written(self, amount: Any) -> Any:
        """A caller's amount in that unit. With an exponent, no command takes its point for one that parts thousands."""
        if not self.power:
            return amount
        ensure_amount(amount, "a change or a budget has the amount")
        return f"{as_decimal(amount).scaleb(-self.power, EXACT) or Decimal(0):e}"

    def back(self, amount: Decimal | int) -> Decimal | int:
        return Decimal(amount).scaleb(self.power, EXACT) if self.power and amount else amount

    def in_own_numbers(self, answer: Answer) -> Answer:
        """Only its `text` stays in that unit."""
        if not self.power:
            return answer
        back = self.back
        answer["cost"] = answer["cost"] and back(answer["cost"])
        answer["lower_bound"] = answer["lower_bound"] and back(answer["lower_bound"])
        answer["edges"] = answer["edges"] and [(one, other, back(cost)) for one, other, cost in answer["edges"]]
        if rounded := answer["rounded"]:
            answer["rounded"] = {"decimals": rounded["decimals"] - self.power, "cost": rounded["cost"] and back(rounded["cost"])}
        return answer
