"""From a planner's files to an instance, and spend against the premises that it serves."""

from __future__ import annotations

import json
import warnings
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

from .errors import GridwiseError, Unanswered
from .fleet import Fleet
from .local import Local

Number = Decimal | int | float
BAD_INPUT, UNPROVED = 2, 3


@dataclass(frozen=True)
class Point:
    """One plan of a curve. The figures are `None` if there is none.

    Only a plan for a `target` may be `feasible`: no plan with its coverage spends less than `least_spend`, or none
    within its budget serves more than `most_premises`.
    """

    target: str | None
    status: str
    premises: int | None
    coverage: Decimal | None
    spend: Decimal | int | None
    per_premise: Decimal | None
    revenue: Decimal | int | None
    price: Decimal | int | None
    sites: int | None
    least_spend: Decimal | int | None
    most_premises: int | None
    new_premises: int | None = None
    margin: Decimal | int | None = None


def import_map(output: str | Path, *, columns: Mapping[str, str] | None = None, **flags: Any) -> Path:
    """Writes an instance, as `gridwise import` does with these flags, such as `roads`, `sites` and `reach`.

    `roads`, `sites`, `exchanges` and `existing` may be lists of files.
    `columns` maps a column, such as `"premises"`, to its heading in your file.
    If it raises `Unanswered`, give each question's `field`, such as `built=["phase=done"]` or `dig="all"`.
    """
    named = [f"{column}={heading}" for column, heading in (columns or {}).items()]
    code, printed, said = Local().call(["import", *as_flags({"output": output, "column": named, **flags, "json": True})])
    if code != 0:
        questions = json.loads(printed)["questions"] if printed else []
        raise Unanswered(said, questions) if questions else ValueError(said)
    _warn(said)
    return Path(output)


def _warn(said: str) -> None:
    for line in said.splitlines():
        if line.startswith("warning: "):
            warnings.warn(line.removeprefix("warning: "), stacklevel=3)


def curve(
    file: str | Path,
    *,
    coverage: Number | str | Iterable[Number | str] | None = None,
    budget: Number | Iterable[Number] | None = None,
    on: Fleet | Local | None = None,
    **flags: Any,
) -> list[Point]:
    """Spend against premises served, as `gridwise curve` finds it. The plans for any targets are the last.

    A coverage is such as `0.9` or `"90%"`. `flags` are the command's others, such as `svg`, `gpkg` or `time_limit`.
    """
    where: dict[str, Any] = {"local": True}
    if isinstance(on, Fleet):
        where = {"client": on.client, "peer": on.peers, "patience": on.patience}
    arguments = as_flags({"coverage": coverage, "budget": budget, "json": True, **where, **flags})
    code, printed, said = (on if isinstance(on, Local) else Local()).call(["curve", Path(file).absolute(), *arguments])
    if code not in (0, UNPROVED):
        raise ValueError(said) if code == BAD_INPUT else GridwiseError(said)
    _warn(said)
    return [Point(**json.loads(line, parse_float=Decimal)) for line in printed.splitlines()]


def as_flags(flags: Mapping[str, Any]) -> list[str]:
    """A list repeats its flag, but for `phases`. `None` and `False` leave it out."""
    if isinstance(phases := flags.get("phases"), Iterable) and not isinstance(phases, str):
        flags = {**flags, "phases": ", ".join(map(_text, phases)) or None}
    return [
        f"--{name.replace('_', '-')}" + ("" if each is True else f"={_text(each)}")
        for name, value in flags.items()
        for each in (value if isinstance(value, Iterable) and not isinstance(value, str) else [value])
        if each is not None and each is not False
    ]


def _text(value: Any) -> str:
    """The command would doubt a budget of `60.250`, whose point may part thousands."""
    if isinstance(value, Decimal) and value.as_tuple().exponent == -3:
        return str(value).removesuffix("0")
    return str(value)
