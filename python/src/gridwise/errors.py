"""What can go wrong, besides bad arguments."""

from collections.abc import Sequence
from typing import Any

import networkx as nx


class GridwiseError(Exception):
    """The job was refused, failed, or ended without the tree that was asked for."""


class Infeasible(GridwiseError, nx.NetworkXUnfeasible):
    """No tree joins the terminals."""


class Unavailable(GridwiseError):
    """No peer could answer in time."""


class Unanswered(ValueError):
    """An import must be told what its files mean. `questions` are as the HTTP API has them."""

    def __init__(self, message: str, questions: Sequence[dict[str, Any]] = ()) -> None:
        super().__init__(message)
        self.questions = list(questions)
