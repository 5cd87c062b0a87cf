"""The solver drops only decimals. So floats that are too large for it are solved in a larger unit, which the job's name states."""

import re
from dataclasses import dataclass
from decimal import Decimal

from .answer import Answer, name_in_units
from .weights import EXACT

# An edge's cost or a prize. The edges of a start have none.
AMOUNT = re.compile(r"^(E \d+ \d+|TP \d+) (\S+)$", re.MULTILINE)


@dataclass(frozen=True)
class Written:
    """An instance as the solver gets it. Its amounts count in units of ten to the `power`."""

    file: bytes
    name: str
    power: int = 0

    def in_a_larger_unit(self) -> "Written":
        text = self.file.decode()
        power = max((Decimal(found[2]) for found in AMOUNT.finditer(text)), default=Decimal(0)).adjusted()
        smaller = AMOUNT.sub(lambda found: f"{found[1]} {Decimal(found[2]).scaleb(-power, EXACT) or 0}", text)
        # Without this, a graph with the same digits in another unit would have the same file.
        smaller = smaller.removesuffix("EOF") + f'SECTION Comment\nRemark "in units of 1e{power}"\nEND\nEOF'
        return Written(smaller.encode(), name_in_units(self.name, power), power)

    def in_own_numbers(self, answer: Answer) -> Answer:
        """Only its `text` stays in that unit."""
        if not self.power:
            return answer

        def back(amount: Decimal | int) -> Decimal:
            return Decimal(amount).scaleb(self.power, EXACT)

        answer["cost"] = answer["cost"] and back(answer["cost"])
        answer["lower_bound"] = answer["lower_bound"] and back(answer["lower_bound"])
        answer["edges"] = answer["edges"] and [(one, other, back(cost)) for one, other, cost in answer["edges"]]
        if rounded := answer["rounded"]:
            answer["rounded"] = {"decimals": rounded["decimals"] - self.power, "cost": rounded["cost"] and back(rounded["cost"])}
        return answer
