"""A plan and its variants: what if a route is forced or banned, or one thing is changed."""

from __future__ import annotations

import json
import re
import tempfile
import warnings
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from decimal import Context, Decimal
from pathlib import Path
from typing import Any

import networkx as nx

from . import durable
from .answer import Answer, name_in_units
from .bundles import Bundles
from .errors import GridwiseError, Infeasible
from .fleet import Fleet
from .instance import Edge
from .local import Local
from .outputs import Output
from .planning import Point, as_flags, curve
from .scaled import Written
from .weights import as_decimal, ensure_amount, is_decimal

Amount = Decimal | int | None
# Its two ends, with a key for one edge of a multigraph, or `"LAT,LON"` for the one nearest to a place.
Route = tuple[Any, Any] | tuple[Any, Any, Any] | str


@dataclass(frozen=True)
class Plan:
    """`cost` is what was minimised: what is `spent`, and the revenue that is forgone."""

    name: str
    status: str
    cost: Amount
    lower_bound: Amount
    sites: int
    sites_served: int | None
    spent: Amount
    per_site_served: Amount
    revenue_won: Amount
    revenue_forgone: Amount
    # From the study's first plan. It is proved if both are, and are over the same sites but for those that were changed.
    cost_change: Amount
    proved: bool
    # Only in a study of a graph. An edge that was repriced has its new weight.
    tree: nx.Graph[Any] | None
    premises: int
    premises_served: int | None
    per_premise_served: Amount
    # The revenue less the spend. Where a change moves the revenues, these say what it gains, and `cost_change` does not.
    margin: Amount = None
    spent_change: Amount = None
    margin_change: Amount = None


class Study:
    """Solves an instance file, or a graph as `solve` takes it, and then its variants. Each starts from the first plan.
    That may have the status `infeasible`, and no amounts.

    `folder` keeps the instances and the answers, for the command to read. By default they go with the study.
    """

    def __init__(
        self,
        source: nx.Graph[Any] | str | Path,
        terminals: Iterable[Any] = (),
        weight: str | None = "weight",
        *,
        prizes: Mapping[Any, Any] | str | None = None,
        on: Fleet | Local | None = None,
        time_limit: float | None = None,
        folder: str | Path | None = None,
    ) -> None:
        self._graph = Bundles(source, terminals, weight, prizes) if isinstance(source, nx.Graph) else None
        self._on, self._scratch = on or Local(), tempfile.TemporaryDirectory()
        self._program = Local(on.binary) if isinstance(on, Local) else Local()
        self._folder = Path(folder) if folder else None
        if self._folder:
            durable.create_folder(self._folder)
        self._options: dict[str, float | str] = {} if time_limit is None else {"time_limit": time_limit}
        self.plans: list[Plan] = []
        name = self._new_name(self._graph.name if self._graph else Path(str(source)).stem)

        def begin(written: Written) -> Plan:
            self._unit = replace(written, file=b"")
            durable.replace(self._path(name, "stp"), [written.file])
            return self._solve(name, [], {}, {}, None, may_be_rounded=False)

        written = Written(self._graph.file if self._graph else Path(str(source)).read_bytes(), name)
        self.plan = written.in_a_unit_that_fits(begin, self._graph is not None and self._graph.may_be_rounded)

    def what_if(
        self,
        name: str | None = None,
        *,
        force: Iterable[Route] = (),
        ban: Iterable[Route] = (),
        tariffs: Mapping[Any, Any] | None = None,
        reach: float | None = None,
        sites: Mapping[Any, Any] | None = None,
        revenue_factor: float | None = None,
        max_route: float | None = None,
        too_far: str | None = None,
    ) -> Plan:
        """Solves the first plan's instance with a change, as `gridwise what-if` makes it.

        `tariffs` maps classes of roads to a metre's price or `"never"`, or else routes to their costs. `sites` maps
        each to a revenue, or to `"serve"`, `"skip"` or `"source"`. Raises `Infeasible` if a ban cuts off a site that
        must be served, and names it.
        """
        prices = {key: _terms(price) for key, price in (tariffs or {}).items()}
        flags, forced = self._edge_flags(self._graph, force, ban, prices) if self._graph else ([], [])
        if not self._graph:
            flags += [f"--force={_route(route)}" for route in force]
            flags += [f"--ban={_route(route)}" for route in ban]
            flags += [f"--tariff={_route(key)}={price}" for key, price in prices.items()]
        flags += [f"--site={self._site(site)}={self._as_written(_terms(terms))}" for site, terms in (sites or {}).items()]
        flags += [f"--reach={reach}"] * (reach is not None)
        flags += [f"--revenue-factor={revenue_factor}"] * (revenue_factor is not None)
        flags += [f"--max-route={max_route}"] * (max_route is not None) + [f"--too-far={too_far}"] * (too_far is not None)
        name, first = self._new_name(name or f"variant {len(self.plans)}"), self.plan.name
        files: list[str | Path] = [self._path(first, "stp"), "--start", self._path(first, "json"), "-o", self._path(name, "stp")]
        [said] = self._ask("what-if", *files, *flags)
        if said["obstacle"]:
            raise Infeasible(self._with_nodes(said["obstacle"]))
        for warning in said["warnings"]:
            warnings.warn(self._with_nodes(warning), stacklevel=2)
        amounts = [*(tariffs or {}).values(), *(sites or {}).values(), revenue_factor or 0]
        return self._solve(name, forced, tariffs or {}, sites or {}, revenue_factor, not all(isinstance(each, str) or is_decimal(type(each)) for each in amounts))

    def table(self) -> list[dict[str, Any]]:
        """A row for each plan, such as `pandas.DataFrame` takes."""
        return [{key: value for key, value in vars(plan).items() if key != "tree"} for plan in self.plans]

    def plot(self, path: str | Path) -> None:
        """Writes the plans' spend against the sites that they serve, as SVG."""
        self._ask("compare", *(self._path(plan.name, "json") for plan in self.plans), "--plot", path)
        self._tell_unit()

    def draw(self, plan: Plan, path: str | Path) -> None:
        """Writes it and the first plan on one map, as .geojson or .gpkg. The instance must have been imported."""
        answers = [self._answer(each) for each in (self.plan, plan)]
        self._ask("compare", *answers, "--gpkg" if Path(path).suffix.lower() == ".gpkg" else "--geojson", path)

    def write(self, plan: Plan, **flags: Any) -> None:
        """Writes its files, as `gridwise plan` does with these flags, such as `gpkg`, `bill`, `equipment` and `take_up`.

        `phases` is a list of budgets.
        """
        self._ask("plan", self._path(plan.name, "stp"), self._answer(plan), *as_flags(self._with_budgets(flags)))
        self._tell_unit()

    def layers(self, plan: Plan, **flags: Any) -> dict[str, list[dict[str, Any]]]:
        """The rows of its `cables`, `sites`, `bill` and any `equipment`, such as `pandas.DataFrame` takes. The instance must have places."""
        path = self._fresh("plan.geojson")
        self.write(plan, geojson=path, **flags)
        drawn = json.loads(path.read_bytes(), parse_float=Decimal)
        rows = [feature["properties"] for feature in drawn["features"]]
        layers = {
            "cables": [row for row in rows if row["kind"] == "cable"],
            "sites": [row for row in rows if row["kind"] in ("site", "town")],
            "bill": drawn["bill"],
        }
        if flags.get("equipment") is not None:
            layers["equipment"] = [row for row in rows if row["kind"] in ("cabinet", "splitter")]
        return layers

    def curve(self, **flags: Any) -> list[Point]:
        """`gridwise.curve` of the first plan's instance."""
        points = curve(self._path(self.plan.name, "stp"), on=self._on, **self._with_budgets({**self._options, **flags}))
        if flags.keys() - {"coverage", "budget", "points", "gap", "time_limit", "threads"}:
            self._tell_unit()
        return [self._in_own_numbers(point) for point in points] if self._unit.power else points

    def _in_own_numbers(self, point: Point) -> Point:
        back = self._unit.back
        amounts: dict[str, Any] = {key: back(getattr(point, key)) for key in ("spend", "per_premise", "revenue", "price", "least_spend", "margin")}
        target = point.target and re.sub(r"(?<=budget of )\S+", lambda found: f"{back(Decimal(found[0])):f}", point.target)
        return replace(point, target=target, **amounts)

    def _as_written(self, terms: str) -> str:
        return str(self._unit.as_written(Decimal(terms))) if self._unit.power and not terms.isalpha() else terms

    def _with_budgets(self, flags: dict[str, Any]) -> dict[str, Any]:
        """In the unit of the study's files."""
        for key in ("budget", "phases", "yearly_revenue") if self._unit.power else ():
            if (given := flags.get(key)) is not None:
                flags[key] = [self._unit.as_written(each) for each in (given if isinstance(given, Iterable) and not isinstance(given, str) else [given])]
        return flags

    def _tell_unit(self) -> None:
        if self._unit.power:
            warnings.warn(f"The amounts in this study's files count in units of 1e{self._unit.power}.", stacklevel=3)

    def _edge_flags(
        self, graph: Bundles[Any], force: Iterable[Route], ban: Iterable[Route], prices: Mapping[Any, str]
    ) -> tuple[list[str], list[Edge]]:
        """With the edges that are forced. Of several that a route names, that is the cheapest that is not banned."""
        banned = [own[0] for route in ban for _, own in graph.edges_of(route)]
        priced = {own[0]: price for route, price in prices.items() for _, own in graph.edges_of(route)}
        if words := [price for price in priced.values() if price.isalpha()]:
            raise ValueError(f"an edge's price is an amount, and not {words[0]!r}")
        forced = [
            min(graph.edges_of(route), key=lambda each: (each[1][0] in banned, Decimal(priced.get(each[1][0], as_decimal(each[0].weight)))))
            for route in force
        ]
        flags = [f"--force={_route(pair)}" for _, own in forced for pair in own]
        flags += [f"--ban={_route(pair)}" for pair in banned]
        flags += [f"--tariff={_route(pair)}={self._as_written(price)}" for pair, price in priced.items()]
        return flags, [edge for edge, _ in forced]

    def _solve(
        self, name: str, forced: list[Edge], tariffs: Mapping[Any, Any], sites: Mapping[Any, Any], factor: float | None, may_be_rounded: bool
    ) -> Plan:
        file, on, options = self._path(name, "stp").read_bytes(), self._on, dict(self._options)
        title = self._path(name, "stp").stem
        if may_be_rounded or (self._graph and self._graph.may_be_rounded):
            options["round"] = "auto"
        kept = self._kept(title)
        for output, contents in zip(kept, [file, None], strict=False):
            output.ensure_free(contents)
        answer: Answer
        if isinstance(on, Fleet):
            answer = on.follow(on.submit(file, title, options), None, None)
        else:
            answer = on.run(file, title, options)
        if answer["status"] == "infeasible" and self.plans:
            raise Infeasible("no tree joins the terminals")
        if answer["edges"] is None and answer["status"] != "infeasible":
            raise GridwiseError(answer["failure"] or f"{name} gave no tree: {answer['status']}")
        # `what-if` warns of a variant's.
        for note in () if self.plans else answer["notes"]:
            if " EOF" in note:
                warnings.warn(note, stacklevel=5)
        durable.replace(self._path(name, "json"), [answer["text"]])
        if kept:
            with kept[1].replacing(answer["text"]), kept[0].replacing(file):
                pass
        first = self.plans[0].name if self.plans else name
        # With --csv, two plans make a table too.
        *_, row = self._ask("compare", self._path(first, "json"), self._path(name, "json"), "--csv", self._fresh("table.csv"))
        figures = ["cost", "lower_bound", "spent", "per_site_served", "revenue_won", "revenue_forgone", "cost_change", "per_premise_served"]
        figures += ["margin", "spent_change", "margin_change"]
        if self._unit.power and row.get("sites_served"):
            # The command keeps only the first decimals of an average. Each site of a graph is one premise.
            row["per_site_served"] = row["per_premise_served"] = Context(prec=17).divide(row["spent"], row["sites_served"])
        plan = Plan(
            name=name,
            status=row["status"],
            sites=row.get("sites", 0),
            sites_served=row.get("sites_served"),
            premises=row.get("premises", 0),
            premises_served=row.get("premises_served"),
            proved=row["proved"],
            tree=self._graph.plan(answer, forced, tariffs, self._graph.terms(sites, factor)) if self._graph and answer["edges"] is not None else None,
            **{key: row.get(key) and self._unit.back(row[key]) for key in figures},
        )
        self.plans.append(plan)
        return plan

    def _kept(self, title: str) -> list[Output]:
        """The instance and the answer in the `folder`, if there is one."""
        if not self._folder:
            return []
        program = self._program.binary
        return [Output(self._folder / f"{title}.stp", "job", program), Output(self._folder / f"{title}.json", "answer", program)]

    def _ask(self, *arguments: str | Path) -> list[dict[str, Any]]:
        code, printed, complaint = self._program.call([*arguments, "--json"])
        if code != 0:
            raise ValueError(self._with_nodes(complaint))
        return [json.loads(line, parse_float=Decimal) for line in printed.splitlines()]

    def _answer(self, plan: Plan) -> Path:
        if plan not in self.plans:
            raise ValueError(f"{plan.name!r} is a plan of another study")
        return self._path(plan.name, "json")

    def _path(self, name: str, kind: str) -> Path:
        """Of the study's own copy, since another study may write to its `folder`."""
        title = name_in_units(name, self._unit.power) if self._unit.power else name
        return Path(self._scratch.name, f"{title}.{kind}")

    def _fresh(self, name: str) -> Path:
        """For an output, which needs no seal if nothing is there."""
        path = Path(self._scratch.name, name)
        path.unlink(missing_ok=True)
        return path

    def _new_name(self, wanted: str) -> str:
        name = re.sub(r"[^\w %+=,-]", "_", wanted).encode()[:60].decode(errors="ignore")
        if any(plan.name == name for plan in self.plans):
            raise ValueError(f"the study already has a plan called {name!r}")
        return name

    def _site(self, site: Any) -> str:
        return str(self._graph.number(site) if self._graph else site)

    def _with_nodes(self, text: str) -> str:
        graph = self._graph
        return re.sub(r"vertex (\d+)", lambda found: graph.describe(int(found[1])), text) if graph else text


def _route(route: Route) -> str:
    if not isinstance(route, str) and len(route) != 2:
        raise ValueError(f"a route of a file is its two ends, and not {route!r}")
    return route if isinstance(route, str) else ":".join(map(str, route))


def _terms(terms: Any) -> str:
    if terms in ("serve", "skip", "source", "never"):
        return str(terms)
    if str(terms) in ("True", "False"):
        raise ValueError(f'write "serve", "skip" or an amount, and not {terms}')
    ensure_amount(terms, "a change has the amount")
    return str(as_decimal(terms))
