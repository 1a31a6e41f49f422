"""Markdown tables and quantiles."""

import math
from collections.abc import Iterable, Mapping, Sequence

NEVER = math.inf


def find_quantile(counts_by_value: Mapping[float, int], fraction: float) -> float:
    """Returns the smallest value that at least `fraction` of the values do not exceed."""
    remaining_count = math.ceil(round(fraction * sum(counts_by_value.values()), 6))
    for value in sorted(counts_by_value):
        remaining_count -= counts_by_value[value]
        if remaining_count <= 0:
            return value
    return math.nan


def format_cell(value: object) -> str:
    if not isinstance(value, float):
        return str(value)
    if math.isfinite(value):
        return f"{value:.1f}"
    return "never" if value == NEVER else "-"


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Prints nothing if `rows` is empty."""
    lines = ["| " + " | ".join(map(format_cell, row)) + " |" for row in rows]
    if lines:
        print("| " + " | ".join(header) + " |", "|" + "---|" * len(header), *lines, "", sep="\n")
