"""An answer, as the command and the API both print it."""

import json
from decimal import Decimal
from typing import TypedDict, cast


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
    rounded: Rounded | None
    start: dict[str, Decimal | int] | None


def parse_answer(text: bytes) -> Answer:
    """Costs may have more digits than a float."""
    return cast(Answer, {"rounded": None, "start": None, **json.loads(text, parse_float=Decimal)})
