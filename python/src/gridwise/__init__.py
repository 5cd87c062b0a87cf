"""Proven optimal Steiner trees for NetworkX graphs, on this machine or on a Gridwise fleet."""

from .answer import Progress
from .errors import GridwiseError, Infeasible, Unanswered, Unavailable
from .fleet import Fleet
from .local import Local
from .planning import Point, curve, import_map
from .steiner import check, collect, solve, submit
from .study import Plan, Study

__all__ = [
    "Fleet",
    "GridwiseError",
    "Infeasible",
    "Local",
    "Plan",
    "Point",
    "Progress",
    "Study",
    "Unanswered",
    "Unavailable",
    "check",
    "collect",
    "curve",
    "import_map",
    "solve",
    "submit",
]
