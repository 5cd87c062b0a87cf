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


def is_amount(amount: Any) -> bool:
    """Text is none, since `"1,200"` cannot be read for sure."""
    return isinstance(amount, (float, int, Decimal, Real)) and not (amount != amount or amount < 0)


def ensure_amount(amount: Any, what: str) -> None:
    if not is_amount(amount):
        raise ValueError(f"{what} {amount!r}; it must be a number, and zero or more")


def widened(weight: Any) -> Any:
    """In Python's own type. NumPy's would wrap or round as they are added and compared."""
    if isinstance(weight, float):
        return float(weight)
    if isinstance(weight, (int, Integral)):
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


def is_decimal(kind: type) -> bool:
    """Whether the caller chose the digits of such a weight, and so expects all of them to count."""
    return issubclass(kind, (Integral, Decimal))


def as_decimal(weight: Any) -> Decimal:
    """A float stands for the decimal that it prints as. The result is never more than the weight's value."""
    if isinstance(weight, Decimal):
        return weight
    if isinstance(weight, (int, Integral)):
        return Decimal(int(weight))
    if isinstance(weight, Rational):
        return FRACTIONS.divide(int(weight.numerator), int(weight.denominator))
    return Decimal(repr(float(weight)))


def printable(weights: Iterable[Any]) -> list[Any]:
    """Each prints as its `as_decimal` does. Most numbers do so as they are, several times faster."""
    plain = (float, int)
    return [own if type(own) in plain and 1e-4 <= own < 1e16 else as_decimal(own) for own in weights]


def exact_total(weights: list[Any]) -> Fraction:
    """Of their values. Decimals add up much faster than fractions."""
    decimals = (as_decimal(weight) for weight in weights if not isinstance(weight, Fraction))
    fractions = (weight for weight in weights if isinstance(weight, Fraction))
    return sum(fractions, Fraction(reduce(EXACT.add, decimals, Decimal(0))))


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
