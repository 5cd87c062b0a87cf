"""Proven optimal Steiner trees for NetworkX graphs, on this machine or on a Gridwise fleet."""

from .errors import GridwiseError, Infeasible, Unavailable
from .fleet import Fleet
from .local import Local
from .steiner import solve

__all__ = ["Fleet", "GridwiseError", "Infeasible", "Local", "Unavailable", "solve"]
