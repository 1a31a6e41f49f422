"""Deep checkouts, decisions, node faults and instance faults at once. deep_check.py judges the record."""
import itertools
import json
import random
import shutil
import signal
import socket
import struct
import threading
import time

from deep_build import WORDS
from deep_harness import CARD_NUMBER
from network import BIND_HOST, list_records, read_segments, start_thread
from shop_harness import CONTROLLERS, get_pattern, send_request, sleep_until, wait_until

COLLECTORS, WORKERS = ["c0", "c1", "c2", "c3"], ["s0", "s1"]
# Each entry is a handler and a variant. A round takes the next word.
RACE_PLAN = ["view", "checkout", "deposit", "buy", "locked", "pay", "topup", "visit", "safebuy", "pay refunded", "checkout refunded", "topup sequential"]
NODE_FAULTS = ["kill_leader", "kill_collector", "pause_leader", "pause_collector", "cut_leader", "cut_collector", "cut_link", "empty_disk", "kill_zone", "kill_all",
               "kill_worker", "pause_worker", "cut_worker", "clock_leader", "clock_collector", "clock_worker", "terminate_leader", "webhook_outage"]
INSTANCE_FAULTS = ["deploy", "kill", "pause", "cut", "skewed_restart", "clock_jump"]
# Seconds since the harness's start.
SETTLE_DEADLINE, FINAL_DEADLINE = 570, 670


def plant_races(shop, deadline, interval_seconds):
    for index, entry in itertools.product(range(len(WORDS) // 2), RACE_PLAN):
        if (start := time.time()) > deadline:
            return
        kind, _, variant = entry.partition(" ")
        race = shop.plant_race(kind, WORDS[2 * index + bool(variant)], variant == "sequential")
        if variant == "refunded" and race["harmed"]:
            threading.Timer(40 if index % 2 == 0 else 1, shop.settle_charges, [race]).start()
            race["refunded"] = True
        sleep_until(start + interval_seconds)


def send_decisions(shop, draws, deadline):
    """One client decides anomalies, with a revision, and reads the decisions, each time on a random node. Each write has its own reason."""
    for number in itertools.count():
        outcome_ids = list(dict.fromkeys(change["outcome_id"] for change in shop.changes if get_pattern(change).startswith(("views", "visits")) and change["outcome_id"]))[:3]
        port, start = draws.choice(list(shop.api_ports.values())), time.time()
        if start > deadline:
            return
        if outcome_ids and number % 4 == 0:
            status, body = send_request(draws.choice(list(shop.api_ports.values())), "GET", "/api/v1/revision", timeout=3)
            if status == 200:
                write = dict(outcome_id=draws.choice(outcome_ids), decision=draws.choice(["bug", "acceptable", "undecided"]), reason=f"write {number}")
                status, _ = send_request(port, "PUT", f"/api/v1/decisions/{write['outcome_id']}?revision={json.loads(body)['revision']}",
                                         json.dumps(dict(decision=write["decision"], reason=write["reason"])), 3)
                shop.decision_writes.append(dict(write, start=start, end=time.time(), acknowledged=status == 204, status=status))
        else:
            status, body = send_request(port, "GET", "/api/v1/findings?state=all", timeout=3)
            for finding in json.loads(body) if status == 200 else []:
                if finding["outcome_id"] in outcome_ids:
                    shop.decision_reads.append(dict(outcome_id=finding["outcome_id"], decision=finding["decision"], state=finding["state"], start=start, end=time.time()))
        time.sleep(0.3)


def export_bundles(shop, draws):
    while shop.loading:
        if finding_ids := sorted({change["id"] for change in shop.changes if change["id"].startswith("rp-")}):
            finding_id = draws.choice([name for name in finding_ids if name not in shop.bundles] * 3 + finding_ids)
            status, body = send_request(draws.choice(list(shop.api_ports.values())), "GET", f"/api/v1/findings/{finding_id}/bundle", timeout=5)
            shop.exports.append(dict(id=finding_id, at=time.time(), status=status, text=body[:8].decode(errors="replace") if status == 200 else body.decode()[:200]))
            if status == 200:
                shop.bundles[finding_id] = body
        time.sleep(1)


def record_copies(shop):
    """Records the batches acknowledged in the last 5 s that are intact in fewer than two zones."""
    end = time.time()
    acknowledged = {(emitter["id"], batch["sequence"]) for emitter in list(shop.network.emitters.values())
                    for batch in list(emitter["batches"].values()) if end - 5 < (batch["acked"] or 0) < end}
    segments = {name: read_segments(shop.directory / name) for name in COLLECTORS}

    def record_result():
        zones = {}
        for name, contents in segments.items():
            for data in contents:
                for batch_id, _, _ in list_records(data):
                    zones.setdefault(batch_id, set()).add(shop.zones[name])
        shop.copy_checks.append(dict(at=end, count=len(acknowledged), lacking=[batch_id for batch_id in acknowledged if len(zones.get(batch_id, ())) < 2]))
    shop.deferred_checks.append(record_result)


def inject_node_fault(shop, kind, draws):
    leader, seconds = shop.find_leader(), draws.choice([3, 6, 9, 14])
    action, _, target = kind.partition("_")
    follower = draws.choice([name for name in COLLECTORS if name != leader])
    names = dict(leader=[leader], collector=[follower], link=[leader, follower], disk=[draws.choice(COLLECTORS)], worker=[draws.choice(WORKERS)], outage=[],
                 zone=[name for name in shop.api_ports if shop.zones[name] == shop.zones[leader]], all=list(shop.api_ports))[target]
    shop.record_fault(f"* {kind} {names} for {seconds} s")
    if action in ("kill", "terminate", "empty"):
        for name in names:
            shop.signal_process(name, signal.SIGTERM if action == "terminate" else signal.SIGKILL)
        if target == "all":
            record_copies(shop)
        time.sleep(min(seconds, 3) if target == "all" else seconds)
        for name in names:
            if action == "empty":
                shutil.rmtree(shop.directory / name)
            shop.start_node(name)
    elif action == "pause":
        shop.signal_process(names[0], signal.SIGSTOP)
        time.sleep(seconds)
        shop.signal_process(names[0], signal.SIGCONT)
    elif action == "cut":
        links = {frozenset(names)} if target == "link" else {frozenset((names[0], other)) for other in shop.api_ports if other != names[0]}
        shop.network.failed_links.update(links)
        shop.network.unreachable_nodes.update(names if target == "collector" else [])
        time.sleep(seconds)
        shop.network.failed_links.clear()
        shop.network.unreachable_nodes.clear()
        shop.record_fault("restore the nodes' links")
    elif action == "clock":
        shop.set_clock_offset(names[0], draws.choice([-3600, -40, -7, 0.4, 7, 40, 3600]))
        time.sleep(seconds)
        shop.set_clock_offset(names[0], 0)
    else:
        end = time.time() + 30
        shop.get_webhook_reply = lambda post: (503 if post["receiver"] == "second" and post["at"] < end else 200, {})
    start = time.time()
    shop.recoveries.append(dict(kind=kind, ready=wait_until(lambda: shop.is_ready(shop.api_ports), 120), seconds=time.time() - start))


def inject_instance_fault(shop, kind, draws):
    service = draws.choice(["orders", "wallet"] if kind == "cut" else ["orders", "payments"] if kind == "deploy" else ["cart", "orders", "inventory", "shipping"])
    name, start = draws.choice(shop.list_instances(service)), time.time()
    shop.record_fault(f"* instance {kind} {name}")
    if kind == "deploy":
        shop.deploy_service(service)
    elif kind == "skewed_restart":
        shop.deploy_service(service, new_release=False, clock_offset=draws.choice([-180, -0.4, 0.4, 180]))
    elif kind == "kill":
        shop.end_instance(name, signal.SIGKILL)
        shop.add_instance(service)
    elif kind == "pause":
        shop.signal_process(name, signal.SIGSTOP)
        time.sleep(draws.choice([3, 9]))
        shop.signal_process(name, signal.SIGCONT)
    elif kind == "cut":
        shop.network.isolated_instances.add(name)
        time.sleep(2)
        # The first is late. The second is of another service, and timely.
        for flow in ("topup", "deposit") if service == "orders" else ("deposit",):
            shop.plant_race(flow, WORDS[-1 - len(shop.instance_faults) % 8])
        sleep_until(start + 28)
        shop.network.isolated_instances.clear()
        shop.record_fault(f"reconnect {name}")
    else:
        shop.set_clock_offset(name, draws.choice([-150, 150]))
    shop.instance_faults.append(dict(kind=kind, name=name, start=start, end=time.time()))


def inject_faults(shop, inject_fault, kinds, seed, deadline, idle_seconds):
    draws = random.Random(seed)
    for kind in itertools.cycle(draws.sample(kinds, len(kinds))):
        time.sleep(draws.uniform(*idle_seconds))
        if time.time() > deadline:
            return
        inject_fault(shop, kind, draws)


def list_findings(shop, state, prefixes):
    return [finding for finding in shop.fetch_json("findings?state=all") or [] if finding["state"] == state and get_pattern(finding).startswith(prefixes)]


def rerun_bundles(shop):
    """Reruns one deep bundle of each harm, and a deposit's on the fixed build, while time remains."""
    fixed = {name: dict(entry, env=entry["env"] | dict(FIXED="1")) for name, entry in shop.configuration["services"].items()}
    (shop.directory / "fixed.json").write_text(json.dumps(dict(shop.configuration, services=fixed)))
    for prefix, configuration, expected in (("order", "raceproof", 1), ("balance", "fixed", 0), ("stock", "raceproof", 1), ("credit", "raceproof", 1)):
        findings = [finding for finding in list_findings(shop, "confirmed", prefix) if finding["id"] in shop.bundles]
        if findings and time.time() < shop.started + FINAL_DEADLINE - 50:
            (shop.directory / "sample.bundle").write_bytes(shop.bundles[findings[0]["id"]])
            status, _ = shop.run_command("replay", "sample.bundle", "--config", f"{configuration}.json", nodes=None)
            shop.observations.append(("B2 R1 R2" if expected else "R2 R3", status == expected, f"replay of {findings[0]['resources'][0]} exits {status}; expected {expected}"))


def probe_interfaces(shop):
    """Uses the operator's interfaces on the findings that the faults left. Appends (promise ids, held, evidence) to `shop.observations`."""
    def observe(promise_ids, held, evidence):
        shop.observations.append((promise_ids, bool(held), evidence))

    def get_state(finding):
        return shop.latest[finding["id"]][0]

    def change_configuration(**settings):
        shop.configuration.update(settings)
        shop.write_configuration()
    for name, port in shop.api_ports.items():
        observe("O20", send_request(port, "GET", "/healthz")[0] == send_request(port, "GET", "/readyz")[0] == 200, f"{name} is not healthy and ready")
        observe("O21", b"raceproof_events" in send_request(port, "GET", "/metrics")[1], f"{name} has no event metrics")
        open_paths = [path for path in [shop.directory / name] if path.stat().st_mode & 0o077]
        observe("P9", not open_paths, f"others can read {open_paths}")
    for name in COLLECTORS:
        observe("P2", not any(CARD_NUMBER.encode() in data for data in read_segments(shop.directory / name)), f"a segment of {name} has the card number")
    with socket.create_connection((BIND_HOST, shop.api_ports["c0"] + 10), timeout=5) as connection:
        connection.sendall(struct.pack(">iBB", 2, 1, 250))
        observe("I10", connection.makefile("rb").read(), "an invalid hello got no Rejected frame")
    reports = [finding for finding in list_findings(shop, "confirmed", ("order", "stock", "credit", "balance", "invoice")) if "follow once" not in finding["reason"]]
    for finding in reports:
        status, body = send_request(shop.api_ports["c1"], "GET", f"/api/v1/findings/{finding['id']}?format=text")
        observe("V13 O23", status == 200 and b"Flows.java:" in body and b"Schedule" in body, f"{finding['id']} shows no code line or schedule: {status}")
        observe("P2", CARD_NUMBER.encode() not in body, f"{finding['id']} shows the card number")
    observe("O22", shop.run_command("findings", "--state", "nonsense")[0] == 2, "a bad option does not exit 2")
    if deposits := [finding for finding in reports if get_pattern(finding).startswith("balance")]:
        finding = deposits[0]
        change_configuration(reporting="declared")
        observe("H9 O11", wait_until(lambda: get_state(finding) == "anomaly", 10), f"{finding['id']} is {get_state(finding)} under reporting: declared")
        change_configuration(reporting="proven", suppressions=[dict(keys=get_pattern(finding) + ":*", reason="test")])
        observe("V18", wait_until(lambda: get_state(finding) == "suppressed", 10), f"{finding['id']} is {get_state(finding)} under a suppression")
        change_configuration(suppressions=[])
        observe("V18 H9", wait_until(lambda: get_state(finding) == "confirmed", 10), f"{finding['id']} is {get_state(finding)} after the suppression")
        shop.run_command("decide", finding["id"], "acceptable")
        observe("D3", wait_until(lambda: get_state(finding) == "benign", 5), f"{finding['id']} is {get_state(finding)} after acceptable")
        observe("D4", all(get_state(other) == "confirmed" for other in reports if get_pattern(other).startswith(("balance", "credit")) and other is not finding), "a decision changed another outcome")
        observe("D6", get_pattern(finding) in shop.run_command("decisions")[1], "`decisions` omits a decision")
        shop.run_command("decide", finding["id"], "undecided")
        observe("D3", wait_until(lambda: get_state(finding) == "confirmed", 5), f"{finding['id']} is {get_state(finding)} after undecided")
    rerun_bundles(shop)
    if deposits and (remaining := shop.started + FINAL_DEADLINE - time.time()) > 50 and not shop.has_backlog:
        shop.configuration["services"]["wallet"]["env"]["FIXED"] = "1"
        shop.write_configuration()
        observe("V16", wait_until(lambda: any(get_state(finding) == "fixed" for finding in deposits), min(remaining, 90)), "no lost deposit is fixed on the fixed build")


def run_load(shop, with_faults):
    """Runs the load for `shop.seconds`, and then until the record has no open expectation or SETTLE_DEADLINE."""
    from deep_check import has_open_expectation
    shop.zones = {name: "abc"[index % 3] for index, name in enumerate(COLLECTORS + WORKERS)}
    shop.configuration["webhooks"].append(shop.describe_webhook("second"))
    shop.decision_writes, shop.decision_reads, shop.exports, shop.copy_checks, shop.recoveries, shop.bundles = [], [], [], [], [], {}
    shop.instance_faults, shop.observations, shop.deferred_checks = [], [], []
    shop.start_all(collectors=COLLECTORS, workers=WORKERS, clock_offsets=dict(cart=120, payments=-90) if with_faults else {})
    deadline = time.time() + shop.seconds
    threads = [start_thread(plant_races, shop, deadline, shop.seconds / 36), start_thread(send_decisions, shop, random.Random(shop.seed), deadline + 20)]
    if with_faults:
        threads += [start_thread(inject_faults, shop, inject_node_fault, NODE_FAULTS, shop.seed, deadline, (1, 3)),
                    start_thread(inject_faults, shop, inject_instance_fault, INSTANCE_FAULTS, shop.seed, deadline - 15, (22, 32))]
    start_thread(export_bundles, shop, random.Random(shop.seed))
    for thread in threads:
        thread.join()
    shop.log("the faults have ended")
    record_copies(shop)
    sleep_until(min(shop.races[-1]["end"] + 80, shop.started + SETTLE_DEADLINE))
    while time.time() < shop.started + SETTLE_DEADLINE and has_open_expectation(shop):
        time.sleep(3)
    shop.has_backlog, shop.loading = has_open_expectation(shop), False
    time.sleep(8)
    for check in shop.deferred_checks:
        check()
