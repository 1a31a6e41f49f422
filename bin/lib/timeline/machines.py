"""How the machines of each role spent their time, from the samples of `sample_counters`."""

from collections import Counter, defaultdict
from pathlib import Path

from .results import read_rows
from .tables import find_quantile, print_table

MIN_LISTED_CORES = 0.02


def measure_rates(directory: Path, from_time: float, to_time: float) -> dict[str, dict[str, Counter]]:
    """Returns each counter's increase per second, by roles and machine."""
    increases = defaultdict(Counter)
    times = defaultdict(list)
    previous_values = {}
    for file, (time, roles, name, value) in read_rows(directory, "counters.tsv*"):
        if from_time <= float(time) <= to_time:
            machine = (roles, file.parent.name)
            times[machine].append(float(time))
            # A sum falls when a thread or process exits.
            increases[machine][name] += max(0.0, float(value) - previous_values.get((machine, name), float(value)))
            previous_values[machine, name] = float(value)
    rates = defaultdict(dict)
    for machine, counts in increases.items():
        seconds = max(times[machine]) - min(times[machine])
        if seconds > 0:
            rates[machine[0]][machine[1]] = Counter({name: count / seconds for name, count in counts.items()})
    return rates


def sum_rates(rates: Counter, *prefixes: str) -> float:
    return float(sum(rate for name, rate in rates.items() if name.startswith(prefixes)))


def print_machines(directory: Path, from_time: float, to_time: float) -> None:
    rates_by_roles = dict(sorted(measure_rates(directory, from_time, to_time).items()))
    share_rows = []
    thread_rows = []
    for roles, machines in rates_by_roles.items():
        total = sum(machines.values(), Counter())
        core_count = sum_rates(total, "cpu/")
        states = (["user", "nice"], ["system"], ["irq", "softirq"], ["iowait"], ["steal"], ["idle"])
        share_rows.append([
            roles,
            len(machines),
            round(core_count),
            *(100 * sum(total["cpu/" + name] for name in names) / core_count for names in states),
            *(100 * total["pressure/" + name] / len(machines) for name in ("cpu", "io")),
            # A tunnel's packets also pass through the interface beneath it.
            max((rate for name, rate in total.items() if name.startswith("bytes/sent/")), default=0) / 1e6,
            total["bytes/written"] / 1e6,
        ])
        for name, rate in total.most_common():
            if name.startswith(("running/", "program/")) and rate >= MIN_LISTED_CORES * len(machines):
                percentages = Counter(100.0 * rates[name] for rates in machines.values())
                thread_rows.append([
                    roles,
                    name.replace("running/", "thread/"),
                    *(find_quantile(percentages, fraction) for fraction in (0.5, 0.9, 1)),
                    max(machines, key=lambda machine: machines[machine][name]),
                    100.0 * total[name.replace("running/", "runnable/")] / len(machines) if name.startswith("running/") else "",
                ])
    print_table(
        ["% of cores", "Machines", "Cores", "User", "Kernel", "Interrupts", "Disk wait", "Stolen", "Idle"]
        + ["% of time that a task waited for a core", "For a disk", "MB/s sent", "MB/s written"],
        share_rows,
    )
    print_table(["% of one core", "Name", "Median machine", "90%", "Busiest", "Which", "Mean wait for a core"], thread_rows)
