"""What can go wrong, besides bad arguments."""

import networkx as nx


class GridwiseError(Exception):
    """The job was refused, failed, or ended without the tree that was asked for."""


class Infeasible(GridwiseError, nx.NetworkXUnfeasible):
    """No tree joins the terminals."""


class Unavailable(GridwiseError):
    """No peer could answer in time."""
