"""Each case starts the shop, and returns a description of the bug that it saw, or None."""
import json
import os
import random
import re
import signal
import time

from network import start_thread
from shop_build import WORDS
from shop_cases import register_case
from shop_harness import CONTROLLERS, get_pattern, require, sleep_until, wait_until

PAYMENTS = ("payments0", "payments1")


def set_clock_offset(shop, name, seconds):
    shop.process_variables.setdefault(name, {}).update(LD_PRELOAD=str(shop.jar.parent / "clock_offset.so"), CLOCK_OFFSET_MILLIS=str(int(seconds * 1000)))


def plant_slow_race(shop, word, before=0, between=0.3, after=0, instances=PAYMENTS, handler="slowdeposit", balance=100, first_only=False):
    """Starts a lost deposit whose requests work for the given seconds before the read, before the write and after it."""
    entity_id = str(next(shop.ids))
    race = dict(pattern="credit" + word, key=f"credit{word}:{entity_id}", start=time.time(), statuses=[], balance=balance,
                label=f"{handler} balance={balance} before={before} between={between} after={after} first_only={first_only}")
    shop.run_redis(f"SET {race['key']} {balance}")

    def send_one(name, amount):
        body = ",".join(str(int(value)) for value in (amount, before * 1000, between * 1000, 0 if first_only and amount == 50 else after * 1000))
        race["statuses"].append(shop.call_instance(name, f"/{handler}{word}/{entity_id}", body)[0])
    race["threads"] = []
    for name, amount in zip(instances, (30, 50)):
        race["threads"].append(start_thread(send_one, name, amount))
        time.sleep(0.05)
    return race


def is_harmed(shop, race):
    for thread in race.get("threads", ()):
        thread.join()
    return race["statuses"] == [200, 200] and int(re.search(r"\d+", shop.run_redis(f"GET {race['key']}"))[0]) < race.get("balance", 100) + 80


def describe_state(shop, race):
    findings = [finding for finding in shop.answers[-1]["findings"] or [] if get_pattern(finding) == race["pattern"]]
    return "; ".join(f"{finding['state']}: {finding['reason'][:330]}" for finding in findings) or "no finding"


def is_confirmed(shop, race):
    return shop.get_finding(race).get("state") == "confirmed"


def list_unreported(shop, races, timeout_seconds):
    harmed = require([race for race in races if is_harmed(shop, race)], "a deposit is lost")
    wait_until(lambda: all(is_confirmed(shop, race) for race in harmed), timeout_seconds)
    shop.log(f"{len(harmed)} of {len(races)} races lost a deposit; {json.dumps({key: value for key, value in shop.statuses[-1].items() if key not in ('emitters', 'full')})}")
    return "".join(f"\n  {race['key']} at {race['start'] - shop.started:.0f} s {race.get('label', '')}: {describe_state(shop, race)}" for race in harmed if not is_confirmed(shop, race))


@register_case
def run_slow_requests(shop, control):
    """Requests that work for up to 115 s before, inside or after a race. One collector restarts meanwhile. Control: no restart."""
    shop.start_all(PAYMENTS)
    time.sleep(5)
    shapes = [dict(after=seconds) for seconds in (10, 55, 70, 90, 105, 115)] + [dict(between=seconds) for seconds in (20, 55)]
    shapes += [dict(before=seconds) for seconds in (70, 115)] + [dict(before=50, between=50), dict(between=50, after=60)]
    races = [plant_slow_race(shop, word, **shape) for word, shape in zip(WORDS, shapes)]
    if not control:
        time.sleep(100)
        shop.signal_process("c1", signal.SIGKILL)
        time.sleep(4)
        shop.start_node("c1")
    return list_unreported(shop, races, 90)


@register_case
def run_long_power_loss(shop, control):
    """All nodes are killed for 135 s, with races just before and during the outage. Each needs a finding. Control: for 10 s."""
    shop.start_all(PAYMENTS)
    time.sleep(10)
    words = iter(WORDS)
    races = [shop.plant_race("deposit", next(words)) for _ in range(10)]
    for name in shop.api_ports:
        os.killpg(shop.processes[name].pid, signal.SIGKILL)
    shop.record_fault("killed all nodes")
    for _ in range(10):
        races.append(shop.plant_race("deposit", next(words)))
        time.sleep(1 if control else 13.3)
    for name in shop.api_ports:
        shop.start_node(name)
    require(wait_until(lambda: shop.is_ready(shop.api_ports), 150), "all nodes are ready")
    unreported = list_unreported(shop, races, 70)
    shop.log(unreported)
    return unreported if "no finding" in unreported else None


@register_case
def run_skewed_instance_start(shop, control):
    """core-6: A third instance, whose clock is 0.3 s ahead, starts and gets no request while two others race. Control: its clock is right."""
    shop.start_all(PAYMENTS)
    time.sleep(5)
    set_clock_offset(shop, "payments2", 0 if control else 0.3)
    shop.process_variables["payments2"]["STARTUP_MILLIS"] = "5000"
    starter, races = start_thread(shop.start_instance, "payments2"), []
    time.sleep(3)
    while starter.is_alive() and len(races) < 16:
        races.append(shop.plant_race("deposit", WORDS[len(races)]))
        time.sleep(0.4)
    return list_unreported(shop, races, 70)


@register_case
def run_blocked_consumer_deploy(shop, control):
    """An instance whose queue consumer waits in BLPOP gets SIGTERM while two others race. Control: it has no consumer."""
    shop.process_variables["payments2"] = {} if control else dict(QUEUE_CONSUMER="1")
    shop.start_all(PAYMENTS + ("payments2",))
    time.sleep(40)
    shop.log(shop.statuses[-1]["windows"])
    races = [plant_slow_race(shop, "gm", after=8), shop.plant_race("deposit", "gn"), shop.plant_race("deposit", "gp")]
    shop.signal_process("payments2", signal.SIGTERM)
    return list_unreported(shop, races, 50)


def get_log_age_seconds(shop):
    """Returns the age of the oldest segment that a collector retains."""
    return time.time() - min(path.stat().st_mtime for path in shop.directory.glob("c*/collector/*.segment"))


def publish_states(shop, words):
    for count in range(10 ** 6):
        for word in words:
            shop.call_instance("payments1", f"/publish{word}/1", f"step{count}")
        time.sleep(1)


def check_polling_tasks(shop, handler, seconds):
    shop.start_all(PAYMENTS)
    words = WORDS[8:]
    start_thread(publish_states, shop, words)
    for word in words:
        start_thread(shop.call_instance, "payments0", f"/{handler}{word}/1", str(seconds))
    time.sleep(150)
    races = [shop.plant_race("deposit", "gm"), plant_slow_race(shop, "gn", after=65), plant_slow_race(shop, "gp", after=10)]
    result = list_unreported(shop, races, 100)
    shop.log(f"the oldest segment is {get_log_age_seconds(shop):.0f} s old")
    return result


@register_case
def run_background_pollers(shop, control):
    """24 background tasks poll keys that requests write. Control: they end after 5 s."""
    return check_polling_tasks(shop, "follow", 5 if control else 1000)


@register_case
def run_streaming_pollers(shop, control):
    """24 open requests poll keys that requests write. Control: they end after 5 s."""
    return check_polling_tasks(shop, "watch", 5 if control else 390)


@register_case
def run_leader_clock_ahead(shop, control):
    """core-5: The leader's clock is 9 s ahead, and a duplicate is refunded 58.5 s after the race. Control: its clock is right."""
    set_clock_offset(shop, "c0", 0 if control else 9)
    shop.start_all()
    for _ in range(12):
        if (leader := shop.find_leader()) == "c0":
            break
        shop.signal_process(leader, signal.SIGSTOP)
        time.sleep(4)
        shop.signal_process(leader, signal.SIGCONT)
        time.sleep(3)
    time.sleep(20)
    require(shop.find_leader() == "c0", "c0 is the leader")
    race = shop.plant_race("pay", "gm")
    require(race["harmed"] and wait_until(lambda: shop.list_posts(race), 50), "the double charge is posted within 50 s")
    sleep_until(race["start"] + 59)
    shop.settle_charges(race)
    if not shop.wait_for_state(race, ["anomaly"], 60):
        return f"the duplicate was refunded after {race['refunded_at'] - race['start']:.1f} s, and its finding is {describe_state(shop, race)}"


@register_case
def run_kill_during_catch_up(shop, control):
    """core-9: An instance is cut off for 30 s, and killed at its first acknowledgements afterwards. Then a collector restarts. Control: it is killed 5 s later."""
    shop.create_background_body = lambda: os.urandom(2000).hex()
    shop.start_all(PAYMENTS + ("payments2",), request_interval=0.1)
    time.sleep(5)
    shop.network.isolated_instances.add("payments2")
    time.sleep(30)
    acknowledged = []

    def kill_instance(node, emitter, batch):
        if emitter["instance"] == "payments2":
            acknowledged.append(batch["sequence"])
            if len(acknowledged) == 10 and not control:
                os.killpg(shop.processes["payments2"].pid, signal.SIGKILL)
                shop.network.isolated_instances.add("payments2")
    shop.network.on_ack = kill_instance
    shop.restore_network()
    time.sleep(5)
    shop.serving.discard("payments2")
    if control:
        shop.signal_process("payments2", signal.SIGKILL)
    shop.log(f"acknowledged sequences: {acknowledged}")
    shop.signal_process("c1", signal.SIGTERM)
    shop.start_node("c1")
    time.sleep(270)
    shop.log(json.dumps(shop.statuses[-1]["events"]) + str(shop.statuses[-1]["alerts"]))
    if (age := get_log_age_seconds(shop)) > 200:
        return f"the oldest segment is {age:.0f} s old, although the retention is 105 s"
    shop.log(f"the oldest segment is {age:.0f} s old")


@register_case
def run_slow_instance_start(shop, control):
    """core-7: A third instance computes for 40 s before its first socket, while two others race. Control: for 5 s."""
    shop.start_all(PAYMENTS)
    time.sleep(5)
    shop.process_variables["payments2"] = dict(STARTUP_MILLIS="5000" if control else "40000")
    starter = start_thread(shop.start_instance, "payments2")
    time.sleep(6)
    races = [shop.plant_race("deposit", "gm"), plant_slow_race(shop, "gn", between=40)]
    starter.join()
    unreported = list_unreported(shop, races, 60)
    marked = [describe_state(shop, race) for race in races if is_confirmed(shop, race) and "payments2" in shop.get_finding(race)["reason"]]
    return unreported + "".join(f"\n  {text}" for text in marked)


@register_case
def run_unsynchronized_caller(shop, control):
    """A caller whose clock is 200 s ahead serves a checkout before it has reached a collector. The double charge needs a finding. Control: its clock is right."""
    shop.start_all(("front1", "orders0", "payments0", "payments1"))
    time.sleep(5)
    set_clock_offset(shop, "front0", 0 if control else 200)
    shop.network.unreachable_nodes.update(CONTROLLERS)
    shop.start_instance("front0")
    races = [shop.plant_race("checkout", "gm"), shop.plant_race("checkout", "gn")]
    shop.restore_network()
    wait_until(lambda: all(is_confirmed(shop, race) for race in races), 240)
    return "".join(f"\n  {race['key']}: {describe_state(shop, race)}" for race in races if race["harmed"] and not is_confirmed(shop, race))


def classify_race(shop, race):
    """Returns "timely", "lost" (in a gap or never acknowledged), "late" or "unclear", from the proxies' record of each emitter."""
    kinds = set()
    for emitter in list(shop.network.emitters.values()):
        batches = sorted(emitter["batches"].copy().values(), key=lambda batch: batch["sequence"])
        end = min((life["end"] for life in shop.lifetimes if life["name"] == emitter["instance"] and life["end"] and life["end"] > emitter["start"]), default=1e18)
        if emitter["start"] > race["end"] + 3 or end < race["start"] - 3:
            continue
        gaps = [gap for batch in batches for gap in batch["gaps"]]
        near = [(previous, batch) for previous, batch in zip([dict(seal=0, sequence=-1)] + batches, batches)
                if batch["seal"] >= race["start"] - 1 and previous["seal"] <= race["end"] + 1.5]
        exact = [(previous, batch) for previous, batch in near if batch["seal"] >= race["start"] + 0.1 and previous["seal"] <= race["end"] - 0.1]
        if any(gap["start"] < race["end"] - 0.05 and gap["end"] > race["start"] + 0.1 for gap in gaps):
            kinds.add("lost")
        elif any(batch["sent"] > race["end"] + 18 for _, batch in exact):
            kinds.add("late")
        if (not near or near[-1][1]["seal"] < race["end"] + 1.5 and not near[-1][1]["last"] or any(gap["start"] < race["end"] + 1.5 and gap["end"] > race["start"] - 1 for gap in gaps)
                or any(not batch["acked"] or batch["sequence"] != previous["sequence"] + 1 for previous, batch in near)):
            kinds.add("unclear")
        elif any(batch["acked"] > race["start"] + 13 for _, batch in near):
            kinds.add("slow")
    return next((kind for kind in ("lost", "unclear", "late", "slow") if kind in kinds), "timely")


def check_record(shop):
    counts = {}
    for race in shop.races:
        if race["harmed"]:
            kind, state = classify_race(shop, race), describe_state(shop, race)
            label = f"{kind}: {'confirmed' if is_confirmed(shop, race) else state.split(':')[0]}"
            counts[label] = counts.get(label, 0) + 1
            if (kind == "timely" and not is_confirmed(shop, race) or kind in ("late", "slow") and state == "no finding"
                    or kind in ("lost", "late") and is_confirmed(shop, race)):
                yield f"{race['key']} at {race['start'] - shop.started:.0f} s is {kind}, and has {state}"
    batches = [batch for emitter in list(shop.network.emitters.values()) for batch in list(emitter["batches"].values())]
    acknowledged, sent = sum(batch["events"] for batch in batches if batch["acked"]), sum(batch["events"] for batch in batches)
    status = shop.statuses[-1]
    shop.log(f"{counts}; {len(shop.requests)} requests; {sent} events sent, {acknowledged} acknowledged, "
             f"{sum(gap['events'] for batch in batches for gap in batch['gaps'])} in gaps; {status['events']} {status['windows']} {status['alerts']}; log age {get_log_age_seconds(shop):.0f}")
    if not acknowledged <= status["events"]["analyzed"] <= sent or status["events"]["pending"]:
        yield f"{acknowledged} events were acknowledged, and status has {status['events']}"
    for sample in shop.statuses:
        events = sample["events"]
        if (events["emitted"] != events["acknowledged"] + events["buffered"] + events["sampled_out"] + events["dropped"]
                or events["acknowledged"] != events["analyzed"] + events["pending"] or min(events.values()) < 0):
            yield f"the ledger does not add up: {events}"
            break
    yield from (f"emitter {emitter}" for emitter in status["emitters"] if emitter["state"] == "silent")


def run_churn(shop, overloaded):
    draws, names = random.Random(shop.seed), PAYMENTS + ("payments2", "payments3")
    shop.start_all(names, request_interval=0.1)
    time.sleep(5)
    deadline = time.time() + shop.seconds
    if overloaded:
        shop.create_background_body = lambda: os.urandom(8000).hex()
        shop.network.peer_bytes_per_second = 50_000

    def plant_races():
        for word in WORDS:
            shop.plant_race("deposit", word)
            time.sleep(shop.seconds / len(WORDS) - 0.3)

    def replace_instances():
        while time.time() < deadline:
            name = draws.choice(names[2:])
            shop.signal_process(name, draws.choice([signal.SIGTERM, signal.SIGKILL]))
            shop.start_instance(name)
            time.sleep(draws.uniform(2, 12))
    threads = [start_thread(plant_races), start_thread(replace_instances)]
    while time.time() + 25 < deadline:
        time.sleep(draws.uniform(10, 25))
        name, number = draws.choice(CONTROLLERS), draws.choice([signal.SIGKILL, signal.SIGSTOP])
        shop.signal_process(name, number)
        time.sleep(draws.choice([3, 8, 20]))
        shop.start_node(name) if number == signal.SIGKILL else shop.signal_process(name, signal.SIGCONT)
    for thread in threads:
        thread.join()
    shop.create_background_body = lambda: "1"
    shop.record_fault("the overload ends")
    time.sleep(30)
    shop.log(f"30 s later: {shop.statuses[-1]['events']} {shop.statuses[-1]['alerts']}")
    final = shop.plant_race("deposit", WORDS[0]) and plant_slow_race(shop, "gm")
    unreported = list_unreported(shop, [final], 120)
    shop.network.peer_bytes_per_second = None
    shop.races.pop()
    time.sleep(30)
    shop.loading = False
    time.sleep(10)
    return unreported + "".join(f"\n  {text}" for text in check_record(shop))


@register_case
def run_overload_soak(shop, control):
    """Overload of the collectors' links, with killed and replaced instances and killed and paused nodes. Control: no overload."""
    return run_churn(shop, not control)


def check_suspended_host(shop, name, control, seconds):
    """Suspends `name` for `seconds`: it is paused, and its monotonic clock stands still. Its wall clock is right again at once."""
    (path := shop.directory / "suspended-nanos").write_bytes(bytes(8))
    set_clock_offset(shop, name, 0)
    shop.process_variables[name]["SUSPENDED_NANOS_FILE"] = str(path)
    shop.start_all(PAYMENTS)
    time.sleep(30)
    shop.signal_process(name, signal.SIGSTOP)
    time.sleep(seconds)
    with open(path, "r+b") as file:
        file.write((0 if control else int(seconds * 1e9)).to_bytes(8, "little"))
    shop.signal_process(name, signal.SIGCONT)
    shop.serving.update(PAYMENTS)
    races = []
    for word in WORDS[:5]:
        time.sleep(1)
        races += [shop.plant_race("deposit", word), shop.plant_race("pay", word)]
    wait_until(lambda: all(is_confirmed(shop, race) for race in races if race["harmed"]), 70)
    wait_until(lambda: not any("pending" in describe_state(shop, race) for race in races), 220)
    shop.log(f"{shop.statuses[-1]['windows']} {shop.statuses[-1]['alerts']}")
    return "".join(f"\n  {race['key']} at {race['start'] - shop.started:.0f} s: {describe_state(shop, race)}" for race in races if race["harmed"] and not is_confirmed(shop, race))


@register_case
def run_suspended_instance(shop, control):
    """core-4: An instance's host is suspended for 5 s, and races follow. Control: a pause of 5 s in which the monotonic clock runs."""
    return check_suspended_host(shop, "payments1", control, 5)


@register_case
def run_slow_request_with_random_id(shop, control):
    """core-8: Two requests lose a deposit in a document with a random id, and respond after 70 s. Control: after 45 s."""
    shop.start_all(PAYMENTS)
    time.sleep(5)
    return list_unreported(shop, [plant_slow_race(shop, "gm", handler="documentdeposit", after=45 if control else 70)], 50)


@register_case
def run_suspended_collector(shop, control):
    """A node's host is suspended for 2.5 s, and races follow. Control: a pause in which the monotonic clock runs."""
    return check_suspended_host(shop, "c1", control, 2.5)


@register_case
def run_slow_background_charge(shop, control):
    """core-3: Both requests charge in the background, and the provider takes 3 to 10 s or the task starts that late. Control: neither waits."""
    shop.start_all(PAYMENTS)
    time.sleep(5)
    races = []
    for word, (task_seconds, provider_seconds) in zip(WORDS, [(0, 3), (0, 10), (3, 0), (10, 0)]):
        shop.provider_delays[str(7001 + len(races))] = 0 if control else provider_seconds
        races.append(shop.plant_race("capture", word, str(0 if control else 1000 * task_seconds)))
        races[-1]["label"] = f"task delay {task_seconds} s, provider delay {provider_seconds} s"
        time.sleep(15)
    require(len(shop.charges) == 2 * len(races), "each invoice is charged twice")
    wait_until(lambda: all(is_confirmed(shop, race) for race in races), 60)
    return "".join(f"\n  {race['key']}, {race['label']}: {describe_state(shop, race)}" for race in races if not is_confirmed(shop, race))


@register_case
def run_held_accesses_with_restart(shop, control):
    """Slow requests whose accesses the agent holds, and races in delayed tasks. A collector restarts meanwhile. Control: no restart."""
    shop.start_all(PAYMENTS)
    time.sleep(5)
    shapes = [dict(handler="documentdeposit", after=seconds, first_only=single) for seconds in (30, 55) for single in (False, True)]
    shapes += [dict(handler="laterdeposit", **shape) for shape in (dict(before=20), dict(before=55), dict(between=20), dict(before=25, between=30))]
    races = [plant_slow_race(shop, word, **shape) for word, shape in zip(WORDS, shapes)]
    for name in ("c1", "c2"):
        time.sleep(25)
        if not control:
            shop.signal_process(name, signal.SIGKILL)
            time.sleep(4)
            shop.start_node(name)
    time.sleep(10)
    return list_unreported(shop, races, 90)


def plant_race_behind_backlog(shop, kind, backlog_seconds):
    """The consumer has handled both kinds of task before, and is busy with another task for `backlog_seconds` when the race occurs."""
    shop.instance_variables["reconciler0"] = dict(QUEUE_CONSUMER="1")
    shop.start_all()
    for command in ("SET total:6000 0", "SET billgm:6000 pending"):
        shop.run_redis(command)
    for path in ("/queuetotalgm/6000", "/queuechargegm/6000"):
        shop.call_instance("payments0", path, "20")
        time.sleep(3)
    time.sleep(15)
    shop.call_instance("payments0", "/report/1", str(1000 * backlog_seconds))
    race = shop.plant_race(kind, "gm")
    require(race["statuses"] == [200, 200], "both requests succeed")
    time.sleep(backlog_seconds + 2)
    return race


@register_case
def run_lagging_charge_consumer(shop, control):
    """core-2: Both requests queue a charge, and the consumer is 10 s behind. Control: 2 s behind."""
    race = plant_race_behind_backlog(shop, "queue_charge", 2 if control else 10)
    require(sum(charge["invoice"] == race["id"] for charge in shop.charges) == 2, "the invoice is charged twice")
    if not wait_until(lambda: is_confirmed(shop, race), 100):
        return f"{race['key']} was charged twice, and has {describe_state(shop, race)}"


@register_case
def run_lagging_repair_consumer(shop, control):
    """core-1: A queued task repairs a lost addition, and the consumer is 10 s behind. Control: 2 s behind."""
    race = plant_race_behind_backlog(shop, "queue_total", 2 if control else 10)
    require(shop.run_redis(f"GET {race['key']}") == "80", "the consumer repairs the total")
    time.sleep(90)
    shop.log(describe_state(shop, race))
    if is_confirmed(shop, race):
        return f"{race['key']} was repaired within 12 s, and is {describe_state(shop, race)}; {len(shop.list_posts(race))} posts"


def check_burst_on_slow_links(shop, bytes_per_second, body_bytes, restarts):
    shop.start_all(PAYMENTS + ("payments2", "payments3"), request_interval=0.1)
    shop.network.peer_bytes_per_second = bytes_per_second
    time.sleep(10)
    shop.create_background_body = lambda: os.urandom(body_bytes).hex()
    shop.record_fault("the burst starts")
    time.sleep(20)
    if restarts:
        shop.signal_process("c1", signal.SIGKILL)
        shop.start_node("c1")
    time.sleep(10)
    shop.create_background_body = lambda: "1"
    shop.record_fault("the burst ends")
    for seconds in range(30, 181, 30):
        time.sleep(30)
        status = shop.statuses[-1]
        log_bytes = sum(path.stat().st_size for path in shop.directory.glob("c*/collector/*.segment"))
        shop.log(f"{seconds} s later: {log_bytes} bytes in the logs; {status['events']} {status['alerts']}")
        if seconds in (60, 120):
            shop.plant_race("deposit", WORDS[seconds // 60])
        if shop.races and is_confirmed(shop, shop.races[0]):
            return None
    return "".join(f"\n  {race['key']}: {describe_state(shop, race)}" for race in shop.races if not is_confirmed(shop, race))


@register_case
def run_restart_on_slow_links(shop, control):
    """core-10: Collectors' links carry 100 KB/s each. A burst of 30 s fills a third of them, and one collector restarts. Control: no restart."""
    return check_burst_on_slow_links(shop, 100_000, 5_000, not control)


@register_case
def run_burst_on_slow_links(shop, control):
    """Collectors' links carry 250 KB/s each, and a burst of 30 s is several times that. Control: the burst is small."""
    return check_burst_on_slow_links(shop, 250_000, 1000 if control else 100_000, False)


@register_case
def run_delayed_background_repair(shop, control):
    """A background task repairs a lost addition 10 s after the response, in the same or another service. Control: at once."""
    shop.start_all()
    time.sleep(5)
    races = []
    for word, local in (("gm", 0), ("gn", 1)):
        races.append(plant_slow_race(shop, word, handler="addandcheck", balance=0, before=local, after=0.1 if control else 10))
        time.sleep(15)
        require(shop.run_redis(f"GET {races[-1]['key']}") == "80", "the task repairs the sum")
    time.sleep(65)
    return "".join(f"\n  {race['key']}: {describe_state(shop, race)}" for race in races if is_confirmed(shop, race))
