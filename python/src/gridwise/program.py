"""Finding the `gridwise` program."""

import os
from importlib import metadata


def find_program() -> str:
    """`$GRIDWISE_BINARY`, or the one that was installed with this package, or else the one on the PATH."""
    if chosen := os.environ.get("GRIDWISE_BINARY"):
        return chosen
    try:
        files = metadata.files("gridwise") or []
    except metadata.PackageNotFoundError:
        files = []
    # An environment that is not activated has its programs off the PATH.
    return next((str(file.locate()) for file in files if file.name == "gridwise"), "gridwise")
