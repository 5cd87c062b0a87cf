"""An answer, as the command and the API both print it."""

import json
import re
from collections.abc import Callable
from dataclasses import dataclass, fields
from decimal import Decimal
from typing import TypedDict, cast

PROVED_STATUSES = ("optimal", "optimal_rounded", "infeasible")
UNIT = re.compile(r" \(in units of 1e(\d+)\)$")


class Rounded(TypedDict):
    decimals: int
    cost: Decimal | int | None


class Answer(TypedDict):
    job: str
    status: str
    cost: Decimal | int | None
    lower_bound: Decimal | int | None
    edges: list[tuple[int, int, Decimal | int]] | None
    failure: str | None
    assurance: str
    rounded: Rounded | None
    start: dict[str, Decimal | int] | None
    notes: list[str]
    # As it was printed.
    text: bytes


def parse_answer(text: bytes) -> Answer:
    """Costs may have more digits than a float."""
    return cast(
        Answer, {"rounded": None, "start": None, "notes": [], **json.loads(text, parse_float=Decimal), "text": text}
    )


@dataclass(frozen=True)
class Progress:
    """How a job stands. The optimum is between `lower_bound` and `cost`, and `share_done` is only a guess."""

    job: str
    status: str
    cost: float | None
    lower_bound: float | None
    gap: float | None
    share_done: float
    nodes: int
    seconds: float


Watcher = Callable[[Progress], object] | None


def name_in_units(name: str, power: int) -> str:
    return f"{name} (in units of 1e{power})"


def parse_progress(text: bytes) -> Progress:
    answer = json.loads(text)
    if unit := UNIT.search(answer.get("name", "")):
        answer.update({key: float(Decimal(str(answer[key])).scaleb(int(unit[1]))) for key in ("cost", "lower_bound") if answer.get(key)})
    return Progress(**{field.name: answer.get(field.name) for field in fields(Progress)})
