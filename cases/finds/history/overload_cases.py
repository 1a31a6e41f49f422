"""Each case starts the shop, and returns a description of the bug that it saw, or None."""
import collections
import itertools
import json
import pathlib
import random
import signal
import time
import types

import shop_cases
import shop_check
import shop_soak
from network import start_thread
from shop_build import WORDS
from shop_cases import register_case
from shop_harness import CONTROLLERS, INSTANCES, get_pattern, require, sleep_until, wait_until

PAYMENTS = ["payments0", "payments1", "payments2", "payments3"]


def is_recorded(shop, race):
    """Whether both racing instances had all their batches around `race` acknowledged, without a gap."""
    for instance in PAYMENTS[:2]:
        emitters = [emitter for emitter in list(shop.network.emitters.values()) if emitter["instance"] == instance and emitter["start"] < race["start"]]
        batches = list(max(emitters, key=lambda emitter: emitter["start"])["batches"].values())
        if (not any(batch["acked"] and batch["seal"] > race["end"] + 0.3 for batch in batches)
                or any(gap["start"] < race["end"] and gap["end"] > race["start"] for batch in batches for gap in batch["gaps"])):
            return False
    return True


def classify_race(shop, race):
    """Applies shop_check.classify_race to the emitters that ran at the time of `race`."""
    emitters = {name: emitter for name, emitter in list(shop.network.emitters.items()) if emitter["start"] < race["end"] + 1.5
                and max((batch["seal"] for batch in list(emitter["batches"].values())), default=0) > race["start"] - 1}
    return shop_check.classify_race(types.SimpleNamespace(network=types.SimpleNamespace(emitters=emitters)), race)


def list_violations(shop, counts, final):
    for race in list(shop.races):
        if not race["harmed"]:
            continue
        seen = [change for change in list(shop.changes) if get_pattern(change) == race["pattern"] or race["pattern"] + ":" in change["summary"]]
        state, timeliness = seen[-1]["state"] if seen else "no finding", classify_race(shop, race)
        proven = next((change for change in seen if change["id"].startswith("rp-")), None)
        counts[f"{race['kind']} {timeliness}: {'proven' if proven else state}"] += 1
        text = f"{race['key']} at {race['start'] - shop.started:.0f} s, {timeliness}: {state} {seen[-1]['reason'][:400] if seen else ''}"
        if not seen and is_recorded(shop, race):
            yield "B1 no finding", text
        elif not proven and state in ("refuted", "benign"):
            yield "V3 a real race is cleared", text
        elif not proven and (timeliness == "timely" or state in ("pending", "inconclusive")):
            yield "B5 missing verdict", text
        elif race["kind"] != "view" and state == "anomaly":
            yield "B5 a named harm is only an anomaly", text
        elif proven and timeliness == "late":
            yield "B3 verdict on a late window", text
        if proven:
            counts["max_verdict_seconds"] = max(counts["max_verdict_seconds"], round(proven["at"] - race["end"]))
    yield from (("B6 false report", change["summary"]) for change in list(shop.changes) if change["state"] == "confirmed" and get_pattern(change) == "sales")
    yield from shop_check.check_answers(shop, counts)
    yield from shop_check.check_decisions(shop, counts)
    yield from (violation for violation in shop_check.check_ledger(shop, counts, final) if not violation[0].startswith("C6"))
    yield from (("O9 not ready", str(recovery)) for recovery in shop.recoveries if not recovery["ready"])


def plant_races(shop, deadline, interval_seconds):
    for word, kind in itertools.product(WORDS, ["view", "pay", "deposit"]):
        if time.time() < deadline:
            shop.plant_race(kind, word)
            time.sleep(interval_seconds)


def run_soak(shop, fault_kinds, rate, caller_count, id_count):
    draws, collectors, workers = random.Random(shop.seed), ["c0", "c1", "c2", "c3"], ["s0"]
    shop_soak.COLLECTORS, shop_soak.WORKERS, shop_soak.INSTANCES = collectors, workers, PAYMENTS
    shop.decision_writes, shop.decision_reads, shop.recoveries, shop.poll_seconds = [], [], [], 4
    shop.start_all(PAYMENTS, collectors, workers)
    deadline = time.time() + shop.seconds
    shop.start_load(PAYMENTS[2:], rate, shop.seconds, caller_count, id_count)
    threads = [start_thread(plant_races, shop, deadline, 5), start_thread(shop_soak.send_decisions, shop, random.Random(shop.seed), deadline + 20)]
    time.sleep(30)
    for kind in itertools.cycle(draws.sample(fault_kinds, len(fault_kinds))):
        if time.time() > deadline:
            break
        shop_soak.inject_fault(shop, kind, draws)
        time.sleep(draws.uniform(1, 8))
    for thread in threads:
        thread.join()
    end = time.time() + 180
    while time.time() < end and any(rule.startswith(("B1", "B5")) for rule, _ in list_violations(shop, collections.Counter(), False)):
        time.sleep(5)
    shop.loading = False
    time.sleep(10)
    counts = collections.Counter()
    violations = list(list_violations(shop, counts, True))
    print(json.dumps(dict(sorted(counts.items()))), shop.statuses[-1]["events"], shop.statuses[-1]["queue"], shop.statuses[-1]["alerts"], sep="\n")
    return "".join(f"\n  {rule}: {text}" for rule, text in violations)


@register_case
def run_hot_soak(shop, control):
    """A hot row with 100 callers, under random node faults. Control: no fault."""
    return run_soak(shop, [] if control else ["kill", "pause", "isolate", "terminate", "empty_disk", "failed_link", "kill_all", "drain"], 300, 100, 1)


def check_after_outage(shop, timeout_seconds=150):
    shop.decision_writes, shop.decision_reads, shop.recoveries = [], [], []
    wait_until(lambda: time.sleep(3) or not any(rule.startswith(("B1", "B5")) for rule, _ in list_violations(shop, collections.Counter(), False)), timeout_seconds)
    shop.loading = False
    time.sleep(10)
    counts = collections.Counter()
    violations = list(list_violations(shop, counts, True))
    print(json.dumps(dict(sorted(counts.items()))), shop.statuses[-1]["events"], shop.statuses[-1]["queue"], shop.statuses[-1]["alerts"], sep="\n")
    return "".join(f"\n  {rule}: {text}" for rule, text in violations)


@register_case
def run_long_leaderless(shop, control):
    """All controllers are down for --seconds, while instances are replaced and a collector restarts. Control: no restarts."""
    shop.has_dedicated_controllers, shop.poll_seconds = True, 3
    shop.start_all(PAYMENTS, [f"c{index}" for index in range(6)], request_interval=0.5)
    words = iter(WORDS)
    shop.plant_race("pay", next(words))
    for name in CONTROLLERS:
        shop.signal_process(name, signal.SIGKILL)
    for index in range(shop.seconds // 30):
        shop.plant_race("pay", next(words))
        time.sleep(10)
        if not control:
            name = {1: "payments2", 3: "payments0", 5: "c3", 7: "payments3", 9: "payments1"}.get(index)
            if name:
                shop.signal_process(name, signal.SIGTERM if index in (3, 7) else signal.SIGKILL)
                (shop.start_node if name == "c3" else shop.start_instance)(name)
        time.sleep(19)
    for name in CONTROLLERS:
        shop.start_node(name)
    return check_after_outage(shop)


def describe_race(shop, race):
    seen = [change for change in list(shop.changes) if get_pattern(change) == race["pattern"]]
    return (seen[-1]["state"], seen[-1]["reason"]) if seen else ("no finding", "")


def check_interrupted_replays(shop, interrupt_replay, delays, workers=("s0",)):
    """Calls `interrupt_replay` each of `delays` seconds after the lease of a double charge that occurs once."""
    shop.start_all(PAYMENTS[:2], workers=workers, request_interval=1)
    require(shop.wait_for_state(shop.plant_race("pay", WORDS[0]), ["confirmed"], 120), "an undisturbed double charge is reported")
    for word, delay in zip(WORDS[1:], delays):
        wait_until(lambda: not any(shop.fetch_json("status")["replay_queue"][name] for name in ("running", "waiting")), 90)
        race = shop.plant_race("pay", word)
        require(race["harmed"] and shop.wait_for_replay(), "the double charge is leased")
        time.sleep(delay)
        interrupt_replay()
        wait_until(lambda: describe_race(shop, race)[0] != "pending", 90)
    wait_until(lambda: all(describe_race(shop, race)[0] == "confirmed" for race in shop.races), shop.seconds)
    return "".join(f"\n  {race['key']} is {describe_race(shop, race)} {time.time() - race['end']:.0f} s after its double charge"
                   for race in shop.races if describe_race(shop, race)[0] != "confirmed")


@register_case
def run_paused_worker(shop, control):
    """The only worker and its sandboxes are paused for 35 s during a replay. Control: for 3 s."""
    return check_interrupted_replays(shop, lambda: pause_worker(shop, 3 if control else 35), [0.2, 0.5, 0.1, 0.8])


def pause_worker(shop, seconds):
    """Stops every process of the worker, as a paused container or virtual machine does."""
    pids = [shop.processes["s0"].pid, *shop.list_descendants("s0")]
    shop.record_fault(f"SIGSTOP s0 and its {len(pids) - 1} descendants")
    try:
        shop.signal_pids(pids, signal.SIGSTOP)
        time.sleep(seconds)
    finally:
        shop.signal_pids(pids, signal.SIGCONT)
    shop.record_fault("SIGCONT s0")


def wait_for_sandboxed_service(shop, service):
    """The catalog entry of `service` must have the argument from mark_services."""
    return wait_until(lambda: any(command.rstrip().endswith(f"service={service}") for command in shop.list_descendants("s0").values()), 90)


def mark_services(shop):
    """Gives each catalog command an unused last argument, by which its process can be found."""
    describe_service = shop.describe_service

    def describe_marked_service(offset, **variables):
        entry = describe_service(offset, **variables)
        entry["command"].append("service=" + next(service for service, known in INSTANCES.values() if known == offset))
        return entry
    shop.describe_service = describe_marked_service


@register_case
def run_paused_repair_job(shop, control):
    """The worker is paused for 125 s while a replay starts the service whose job repairs the race. Control: for 3 s."""
    mark_services(shop)
    race = shop_cases.plant_repaired_tab(shop, True)
    require(wait_for_sandboxed_service(shop, "reconciler"), "the replay starts the reconciler")
    pause = start_thread(pause_worker, shop, 3 if control else 125)
    shop_cases.wait_for_repair(shop, race)
    pause.join()
    wait_until(lambda: describe_race(shop, race)[0] != "pending", 120)
    if wait_until(lambda: describe_race(shop, race)[0] == "benign", shop.seconds):
        return shop.list_posts(race) and "the repaired race was posted"
    return f"{race['key']} is {describe_race(shop, race)}; {len(shop.list_posts(race))} posts"


@register_case
def run_paused_validation(shop, control):
    """The worker is paused for 125 s while a replay starts the caller of a double charge. Control: for 3 s."""
    mark_services(shop)
    shop.start_all(("front0", "front1", "orders0", "payments0"), request_interval=1)
    race = shop.plant_race("checkout", "gm")
    require(race["harmed"] and wait_for_sandboxed_service(shop, "storefront"), "the replay starts the storefront")
    pause_worker(shop, 3 if control else 125)
    wait_until(lambda: describe_race(shop, race)[0] != "pending", 120)
    if not wait_until(lambda: describe_race(shop, race)[0] == "confirmed", shop.seconds):
        return f"{race['key']} is {describe_race(shop, race)}; {len(shop.list_posts(race))} posts"


@register_case
def run_controller_outage(shop, control):
    """All controllers are down for 150 s. A double charge and a lost deposit occur at its start. Control: down for 40 s."""
    shop.has_dedicated_controllers = True
    shop.start_all(PAYMENTS[:2], [f"c{index}" for index in range(6)], request_interval=0.5)
    for name in CONTROLLERS:
        shop.signal_process(name, signal.SIGKILL)
    races = [shop.plant_race("pay", "gm"), shop.plant_race("pay", "gn"), shop.plant_race("deposit", "gm")]
    require(all(race["harmed"] for race in races), "all races do harm")
    time.sleep(40 if control else 150)
    for name in CONTROLLERS:
        shop.start_node(name)
    require(all(classify_race(shop, race) == "timely" for race in races), "all batches were acknowledged in time")
    wait_until(lambda: all(shop.get_finding(race) for race in races), 150)
    wait_until(lambda: all(shop.list_posts(race) for race in races), shop.seconds)
    return "".join(f"\n  {race['key']} is {describe_race(shop, race)}, and was not posted" for race in races if not shop.list_posts(race))


@register_case
def run_refund_during_outage(shop, control):
    """Two double charges are posted, and then all controllers are down for 150 s. One is refunded meanwhile. Control: down for 40 s."""
    shop.has_dedicated_controllers = True
    shop.start_all(PAYMENTS[:2] + ["reconciler0"], [f"c{index}" for index in range(6)], request_interval=0.5)
    shop_cases.plant_posted_double_charge(shop, "gp")  # warms up the sandboxes
    refunded, unrefunded = (shop_cases.plant_double_charge(shop, word) for word in ("gm", "gn"))
    require(wait_until(lambda: shop.list_posts(refunded) and shop.list_posts(unrefunded), 50), "both double charges are posted within 50 s")
    for name in CONTROLLERS:
        shop.signal_process(name, signal.SIGKILL)
    shop.settle_charges(refunded)
    time.sleep(40 if control else 150)
    for name in CONTROLLERS:
        shop.start_node(name)
    require(wait_until(lambda: shop.is_ready(CONTROLLERS), 120), "the controllers return")
    wait_until(lambda: shop.list_posts(refunded, "withdrawn_finding"), shop.seconds)
    time.sleep(15)
    if shop.get_finding(unrefunded)["state"] != "confirmed":
        return f"{unrefunded['key']} was not refunded, and is {describe_race(shop, unrefunded)}"
    return shop_cases.describe_standing_report(shop, refunded)


@register_case
def run_paused_recheck(shop, control):
    """A posted duplicate is refunded, and the restarted worker is paused for 125 s during the second replay. Control: for 3 s."""
    mark_services(shop)
    shop.start_all(request_interval=1)
    race = shop_cases.plant_double_charge(shop)
    require(wait_until(lambda: shop.list_posts(race), 55), "the double charge is posted within 55 s")
    shop.settle_charges(race)
    shop.signal_process("s0", signal.SIGTERM)
    sleep_until(race["end"] + 70)
    shop.start_node("s0")
    require(wait_for_sandboxed_service(shop, "payments"), "the second replay starts the service")
    pause_worker(shop, 3 if control else 125)
    wait_until(lambda: shop.list_posts(race, "withdrawn_finding"), shop.seconds)
    shop.log(shop.statuses[-1]["queue"])
    return shop_cases.describe_standing_report(shop, race)


@register_case
def run_two_absent_collectors(shop, control):
    """Two of five collectors fail in turn, and return after two races were replayed. Control: only one fails."""
    absent = ["c3"] if control else ["c3", "c4"]
    shop.start_all(PAYMENTS[:2], [f"c{index}" for index in range(5)], request_interval=0.5)
    for name in absent:
        shop.signal_process(name, signal.SIGKILL)
        time.sleep(20)
    races = [shop.plant_race("pay", "gm"), shop.plant_race("deposit", "gm")]
    require(all(race["harmed"] and time.sleep(2) is None and classify_race(shop, race) == "timely" for race in races), "both races do harm and are recorded")
    require(wait_until(lambda: all(shop.get_finding(race) for race in races), 240), "both races are replayed within 240 s")
    for name in absent:
        shop.start_node(name)
    require(wait_until(lambda: shop.is_ready(shop.api_ports), 120), "all nodes are ready")
    wait_until(lambda: all(shop.list_posts(race) for race in races), shop.seconds)
    return "".join(f"\n  {race['key']} is {describe_race(shop, race)}, and was not posted" for race in races if not shop.list_posts(race))


def read_analysis_ticks(pid):
    stats = [path.read_text() for path in pathlib.Path(f"/proc/{pid}/task").glob("*/stat") if path.exists()]
    return sum(int(stat.rpartition(")")[2].split()[11]) for stat in stats if "(collector-analy" in stat)


def measure_incomplete_share(shop, seconds):
    before = shop.statuses[-1]["windows"]
    time.sleep(seconds)
    complete, incomplete = (shop.statuses[-1]["windows"][name] - before[name] for name in ("complete", "incomplete"))
    shop.log(f"{complete} complete and {incomplete} incomplete windows; {shop.statuses[-1]['alerts']}")
    return incomplete / max(1, complete + incomplete)


@register_case
def run_hot_row_takeover(shop, control):
    """A row takes 3,000 accesses/s on six collectors with heaps of 160 MiB, and its owner is killed. Control: another collector is."""
    collectors = [f"c{index}" for index in range(6)]
    options = shop.environment["RACEPROOF_JAVA_OPTS"].replace("512m", "160m")
    shop.process_variables.update({name: dict(RACEPROOF_JAVA_OPTS=options) for name in collectors})
    shop.poll_seconds = 5
    shop.start_all(PAYMENTS[:2], collectors, request_interval=1)
    for name in collectors:  # gives each collector one shard
        shop.signal_process(name, signal.SIGKILL)
    for name in collectors:
        shop.start_node(name)
    require(wait_until(lambda: shop.is_ready(collectors), 120), "all nodes are ready")
    shop.start_load(PAYMENTS[:2], 1500, 600, 1, 1, 1)
    time.sleep(70)
    require(measure_incomplete_share(shop, 20) == 0, "the row fits before the fault")
    ticks = {name: read_analysis_ticks(shop.processes[name].pid) for name in collectors}
    shop.log(f"{shop.statuses[-1]['full']['hot_keys'][:1]}; CPU ticks of the analysis: {ticks}")
    owner = max(ticks, key=ticks.get)
    shop.signal_process(next(name for name in reversed(collectors) if name != owner) if control else owner, signal.SIGKILL)
    time.sleep(110)
    if (share := measure_incomplete_share(shop, 30)) > 0.001:
        return f"{share:.0%} of the windows are incomplete two minutes after one collector's loss: {shop.statuses[-1]['full']['windows']['defects']}"
