"""The solver drops only decimals. So floats that are too large for it are solved in a larger unit, which the caller never sees."""

import re
from collections.abc import Mapping
from dataclasses import replace
from decimal import Decimal

from .answer import Answer, Progress, Watcher
from .local import Local
from .weights import EXACT

# An edge's cost or a prize. The edges of a start have none.
AMOUNT = re.compile(r"^(E \d+ \d+|TP \d+) (\S+)$", re.MULTILINE)


def run_in_a_larger_unit(on: Local, file: bytes, name: str, options: Mapping[str, float | str], watcher: Watcher) -> Answer:
    """As `Local.run`. Only the answer's `text` stays in that unit."""
    text = file.decode()
    power = max(Decimal(found[2]) for found in AMOUNT.finditer(text)).adjusted()

    def back(amount: Decimal | float) -> Decimal:
        return Decimal(str(amount)).scaleb(power, EXACT)

    def watch(now: Progress) -> None:
        cost, bound = (amount and float(back(amount)) for amount in (now.cost, now.lower_bound))
        if watcher:
            watcher(replace(now, cost=cost, lower_bound=bound))

    smaller = AMOUNT.sub(lambda found: f"{found[1]} {Decimal(found[2]).scaleb(-power, EXACT) or 0}", text)
    answer = on.run(smaller.encode(), name, options, watch if watcher else None)
    answer["cost"] = answer["cost"] and back(answer["cost"])
    answer["lower_bound"] = answer["lower_bound"] and back(answer["lower_bound"])
    answer["edges"] = answer["edges"] and [(one, other, back(cost)) for one, other, cost in answer["edges"]]
    if rounded := answer["rounded"]:
        answer["rounded"] = {"decimals": rounded["decimals"] - power, "cost": rounded["cost"] and back(rounded["cost"])}
    return answer
