"""The path from each bug's first harm to its report, and the use of the sandbox slots."""

import re
from collections import Counter, defaultdict
from datetime import datetime

from .results import Replay, Timeline
from .tables import NEVER, find_quantile, print_table

STAGES = ("witness found", "complete and offered", "accepted", "queued", "leased", "schedule found", "reported", "minimized")


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text[:19] + "+00:00").timestamp() + float("0" + text[19:-1])


def measure_bug(timeline: Timeline, flow: dict) -> tuple[list[float], list[object]]:
    """Returns the seconds from the first harm to each of STAGES, and the work that preceded the report.

    The first stage is that of any witness on the flow's keys. The others follow the witness whose replay gave the
    report or, without a report, the witness that got furthest.
    """
    harm_time = flow["audit"]["first_harm"]["epoch_millis"] / 1000
    report_time = min((parse_time(report["confirmed_at"]) for report in flow["true_reports"]), default=NEVER)
    key_hashes = {
        key_hash for key_hash, key in timeline.keys_by_hash.items() if flow["audit"]["namespace"] in re.split("[^a-z]+", key)
    }
    witnesses = [each for each in timeline.times_by_witness if each.key_hash in key_hashes and each.end_time >= harm_time - 1]
    replays = [each for each in timeline.replays if each.witness.key_hash in key_hashes and each.begin_time < report_time]
    proofs = [each for each in replays if each.times_by_stage.get("minimizing", NEVER) <= report_time < NEVER]
    replay = max(
        proofs or [each for each in replays if each.witness in witnesses],
        key=lambda each: (len(each.times_by_stage.keys() - {"replayed"}), each.begin_time if proofs else -each.begin_time),
        default=None,
    )
    witness = replay.witness if replay else min(
        witnesses, key=lambda each: min(timeline.times_by_witness[each]["queued"], default=NEVER), default=None)
    if witness is None:
        return [report_time - harm_time if stage == "reported" else NEVER for stage in STAGES], ["", "", len(replays)]

    times_by_stage = timeline.times_by_witness[witness]
    replay_times = replay.times_by_stage if replay else {}
    times = [
        min((time for each in witnesses for times in timeline.times_by_witness[each].values() for time in times), default=NEVER),
        # A collector offers a witness as complete once the windows of its own key are.
        min(times_by_stage["offered"] + times_by_stage["accepted"], default=NEVER),
        *(min(times_by_stage[stage], default=NEVER) for stage in ("accepted", "queued", "leased")),
        replay_times.get("proving", NEVER),
        report_time,
        replay_times.get("replayed", NEVER) if "minimizing" in replay_times else NEVER,
    ]
    start_seconds = replay.sum_start_seconds(0, report_time) if replay else ""
    return [time - harm_time for time in times], [witness.end_time - harm_time, start_seconds, len(replays)]


def print_bugs(timeline: Timeline, flows: list[dict], from_time: float, to_time: float) -> None:
    """Covers the bugs whose first harm lies between `from_time` and `to_time`."""
    bugs = [
        (flow, *measure_bug(timeline, flow))
        for flow in flows
        if flow["audit"]["bug"] and from_time <= (flow["audit"]["first_harm"] or {}).get("epoch_millis", -1) / 1000 <= to_time
    ]
    bugs.sort(key=lambda bug: bug[1][STAGES.index("reported")])
    print_table(
        [f"Seconds from first harm, {len(bugs)} bugs", "Half", "90%", "Last"],
        (
            [stage, *(find_quantile(Counter(seconds[index] for _, seconds, _ in bugs), fraction) for fraction in (0.5, 0.9, 1))]
            for index, stage in enumerate(STAGES if bugs else ())
        ),
    )
    print_table(
        ["Bug", "Verdict", *STAGES, "Its witness ended", "Waited for process starts", "Replays of its keys"],
        ([flow["audit"]["flow"], flow["verdict"].lower(), *seconds, *work] for flow, seconds, work in bugs),
    )


def split_replay(replay: Replay, from_time: float, to_time: float) -> list[float]:
    """Returns the seconds in the interval of process starts, search, proof and minimization."""
    bounds = [min(to_time, replay.times_by_stage.get("replayed", to_time))]
    for stage in ("minimizing", "proving"):
        bounds.insert(0, min(bounds[0], replay.times_by_stage.get(stage, NEVER)))
    bounds = [max(from_time, time) for time in (replay.begin_time, *bounds)]
    intervals = list(zip(bounds, bounds[1:]))
    starts = [
        sum(max(0.0, min(end, time) - max(begin, time - seconds)) for time, seconds, _ in replay.starts) for begin, end in intervals
    ]
    return [float(sum(starts)), *(end - begin - start for (begin, end), start in zip(intervals, starts))]


def print_slots(timeline: Timeline, from_time: float, to_time: float) -> None:
    splits_by_kind = defaultdict(list)
    for replay in timeline.replays:
        if replay.begin_time < to_time and replay.times_by_stage.get("replayed", NEVER) > from_time:
            kind = replay.verdict + (", no anomaly" if replay.witness.anomaly == "NONE" else ", anomaly")
            splits_by_kind[kind].append(split_replay(replay, from_time, to_time))
    print_table(
        ["Slot-seconds by verdict", "Replays", "Process starts", "Search", "Proof", "Minimization"],
        ([kind, len(splits), *map(sum, zip(*splits))] for kind, splits in sorted(splits_by_kind.items())),
    )
    counts = Counter(
        stage
        for times_by_stage in timeline.times_by_witness.values()
        for stage, times in times_by_stage.items()
        for time in times
        if from_time <= time <= to_time
    )
    print_table(["Witnesses", "Count"], counts.most_common())
