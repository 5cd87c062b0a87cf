"""Python's numbers as a file's costs, and back. Nothing here rounds unnoticed."""

import math
from collections.abc import Iterable
from decimal import MAX_PREC, ROUND_FLOOR, Context, Decimal
from fractions import Fraction
from functools import reduce
from numbers import Integral, Rational, Real
from typing import Any

# A third has no decimal form. This is far more than the solver keeps.
FRACTIONS = Context(prec=60, rounding=ROUND_FLOOR)
EXACT = Context(prec=MAX_PREC)


def ensure_amount(amount: Any, what: str) -> None:
    """Text is refused, since `"1,200"` cannot be read for sure."""
    if not isinstance(amount, (Real, Decimal)) or amount != amount or amount < 0:
        raise ValueError(f"{what} {amount!r}; it must be a number, and zero or more")


def widened(weight: Any) -> Any:
    """In Python's own type. NumPy's would wrap or round as they are added and compared."""
    if isinstance(weight, Integral):
        return int(weight)
    return weight if isinstance(weight, (Decimal, Rational)) else float(weight)


def total(weights: Iterable[Any]) -> Any:
    """It is exact, unless there are floats and otherwise only integers. Then it is the sum that a caller would get."""
    numbers = list(map(widened, weights))
    if any(isinstance(number, Fraction) for number in numbers):
        return sum(map(value, numbers))
    if any(isinstance(number, Decimal) for number in numbers):
        return reduce(EXACT.add, map(as_decimal, numbers))
    return sum(numbers)


def is_decimal(weight: Any) -> bool:
    """Whether the caller chose its digits, and so expects all of them to count."""
    return isinstance(weight, (Integral, Decimal))


def as_decimal(weight: Any) -> Decimal:
    """A float stands for the decimal that it prints as. The result is never more than the weight's value."""
    if isinstance(weight, Decimal):
        return weight
    if isinstance(weight, Integral):
        return Decimal(int(weight))
    if isinstance(weight, Rational):
        return FRACTIONS.divide(int(weight.numerator), int(weight.denominator))
    return Decimal(repr(float(weight)))


def value(weight: Any) -> Fraction:
    return weight if isinstance(weight, Fraction) else Fraction(as_decimal(weight))


def bound_like(cost: Any, bound: Decimal | int) -> Any:
    """The bound in the type of the cost, and above neither of the two."""
    if isinstance(cost, (Decimal, Fraction)):
        return min(cost, type(cost)(bound))
    if isinstance(cost, Integral) and bound == int(bound):
        return int(bound)
    nearest = float(bound)
    return min(cost, nearest if nearest <= bound else math.nextafter(nearest, 0))
