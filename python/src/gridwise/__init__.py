"""Proven optimal Steiner trees for NetworkX graphs, on this machine or on a Gridwise fleet."""

from .answer import Progress
from .errors import GridwiseError, Infeasible, Unavailable
from .fleet import Fleet
from .local import Local
from .steiner import check, collect, solve, submit
from .study import Plan, Study

__all__ = [
    "Fleet",
    "GridwiseError",
    "Infeasible",
    "Local",
    "Plan",
    "Progress",
    "Study",
    "Unavailable",
    "check",
    "collect",
    "solve",
    "submit",
]
