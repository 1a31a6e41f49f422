"""Reads the files that `bin/scale collect` or `bin/fleet verify --data-dir` leaves."""

import gzip
import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Iterator, NamedTuple


class Witness(NamedTuple):
    anomaly: str
    key_hash: str
    end_time: float


@dataclass
class Replay:
    """One replay in a sandbox. `starts` has the end time, seconds and process count of each wait."""

    witness: Witness
    begin_time: float
    starts: list[tuple[float, float, int]] = field(default_factory=list)
    times_by_stage: dict[str, float] = field(default_factory=dict)
    verdict: str = "unfinished"

    def sum_start_seconds(self, begin_time: float, end_time: float) -> float:
        return sum(seconds for time, seconds, _ in self.starts if begin_time < time <= end_time)


class Acknowledgement(NamedTuple):
    time: float
    collector: str
    seconds_since_creation: float
    seconds_since_arrival: float


class Seal(NamedTuple):
    time: float
    is_complete: bool


def read_rows(directory: Path, *patterns: str) -> Iterator[tuple[Path, list[str]]]:
    """Yields the tab-separated fields of each whole line in the files that match `patterns`."""
    for file in sorted(file for pattern in patterns for file in directory.rglob(pattern)):
        with (gzip.open if file.suffix == ".gz" else open)(file, "rt", errors="replace") as lines:
            yield from ((file, line[:-1].split("\t")) for line in lines if line.endswith("\n"))


def read_scored_flows(directory: Path) -> list[dict]:
    return [flow for file in sorted(directory.rglob("score.json"))[:1] for flow in json.loads(file.read_text())["flows"]]


class Timeline:
    """The lines of io.raceproof.protocol.io.Timeline from all nodes. Times are Unix seconds."""

    def __init__(self, directory: Path) -> None:
        self.acknowledgements: list[Acknowledgement] = []
        self.seals_by_collector: dict[str, dict[int, Seal]] = defaultdict(dict)
        self.times_by_witness: dict[Witness, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        self.keys_by_hash: dict[str, str] = {}
        self.replays: list[Replay] = []
        self._replays_by_process: dict[str, Replay] = {}
        for file, row in read_rows(directory, "timeline.tsv.gz", "*.log"):
            # Another process's text may precede the marker.
            if row[0].endswith("timeline") and len(row) >= 4:
                node = str(file.relative_to(directory)).removesuffix("/timeline.tsv.gz")
                self._add_line(node, int(row[1]) / 1e6, row[2], row[3], row[4:])

    def _add_line(self, node: str, time: float, process: str, stage: str, values: list[str]) -> None:
        replay = self._replays_by_process.get(process)
        if stage == "acknowledged":
            self.acknowledgements.append(Acknowledgement(time, node, int(values[0]) / 1e6, int(values[1]) / 1e6))
        elif stage == "sealed":
            self.seals_by_collector[node].setdefault(int(values[0]), Seal(time, values[1] == "0"))
        elif stage in ("found", "offered", "accepted", "queued", "leased", "replaying"):
            witness = Witness(values[0], values[1], int(values[2]) / 1e6)
            self.times_by_witness[witness]["incomplete" if values[3:4] == ["false"] else stage].append(time)
            if stage == "queued":
                self.keys_by_hash[witness.key_hash] = values[4]
            elif stage == "replaying":
                self.replays.append(Replay(witness, time))
                self._replays_by_process[process] = self.replays[-1]
        elif replay and stage == "started":
            replay.starts.append((time, int(values[0]) / 1e6, int(values[1])))
        elif replay:
            replay.times_by_stage.setdefault(stage, time)
            if stage == "replayed":
                replay.verdict = values[0].lower()
                del self._replays_by_process[process]
