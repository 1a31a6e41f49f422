"""The latencies of checkouts, batches and windows, and the collectors' recovery from a fault."""

from collections import Counter, defaultdict
from pathlib import Path

from .results import Seal, Timeline, read_rows
from .tables import NEVER, find_quantile, print_table

# A collector has recovered once it seals this many consecutive complete windows, each within the delay.
RECOVERY_WINDOW_COUNT = 10
RECOVERY_DELAY_SECONDS = 5


def count_checkout_latencies(directory: Path, from_time: float, to_time: float) -> Counter:
    counts: Counter = Counter()
    for _, row in read_rows(directory, "checkouts.tsv"):
        if from_time <= float(row[0]) <= to_time and row[5]:
            for bucket in row[5].split(","):
                millis, count = bucket.split(":")
                counts[float(millis)] += int(count)
    return counts


def print_requests(directory: Path, timeline: Timeline, from_time: float, to_time: float) -> None:
    batches = [each for each in timeline.acknowledgements if from_time <= each.time <= to_time]
    counts_by_name = {
        "checkout, with its audit": count_checkout_latencies(directory, from_time, to_time),
        "batch created to acknowledged": Counter(1000 * each.seconds_since_creation for each in batches),
        "batch arrived to acknowledged": Counter(1000 * each.seconds_since_arrival for each in batches),
    }
    print_table(
        ["Milliseconds", "Samples", "Median", "Slowest 1%", "Slowest"],
        (
            [name, counts.total(), *(find_quantile(counts, fraction) for fraction in (0.5, 0.99, 1))]
            for name, counts in counts_by_name.items()
            if counts
        ),
    )


def measure_recovery(seals_by_second: dict[int, Seal], fault_time: float) -> float:
    """Returns the seconds from the fault to the first seal of the first timely sequence of later windows."""

    def is_timely(second: int) -> bool:
        seal = seals_by_second.get(second)
        return seal is not None and seal.is_complete and seal.time - second - 1 <= RECOVERY_DELAY_SECONDS

    return next(
        (
            seals_by_second[first].time - fault_time
            for first in sorted(seals_by_second)
            if first >= fault_time and all(map(is_timely, range(first, first + RECOVERY_WINDOW_COUNT)))
        ),
        NEVER,
    )


def print_collectors(timeline: Timeline, from_time: float, to_time: float, fault_time: float | None) -> None:
    """Ranks the collectors that acknowledged a batch in the second half of the interval."""
    millis_by_collector = defaultdict(Counter)
    for batch in timeline.acknowledgements:
        if from_time <= batch.time <= to_time:
            millis_by_collector[batch.collector][1000 * batch.seconds_since_creation] += 1
    collectors = {each.collector for each in timeline.acknowledgements if (from_time + to_time) / 2 <= each.time <= to_time}
    values_by_phase: dict[str, dict[str, float]] = defaultdict(dict)
    for collector in collectors:
        seals = timeline.seals_by_collector[collector]
        delays = Counter(
            seals[second].time - second - 1 if second in seals else NEVER for second in range(int(from_time), int(to_time))
        )
        for name, fraction in (("median", 0.5), ("slowest 1%", 0.99)):
            values_by_phase[f"acknowledgement, {name}, ms"][collector] = find_quantile(millis_by_collector[collector], fraction)
            values_by_phase[f"window end to decided, {name}, s"][collector] = find_quantile(delays, fraction)
        values_by_phase["seconds with an incomplete window"][collector] = sum(
            not seal.is_complete for second, seal in seals.items() if from_time <= second < to_time
        )
        if fault_time is not None:
            values_by_phase["fault to timely windows, s"][collector] = measure_recovery(seals, fault_time)
    print_table(
        [f"{len(collectors)} collectors", "Half", "90%", "Last", "Which was last"],
        (
            [phase, *(find_quantile(Counter(values.values()), fraction) for fraction in (0.5, 0.9, 1)), max(sorted(values), key=values.get)]
            for phase, values in sorted(values_by_phase.items())
        ),
    )
