"""The cases. Each returns the description of its bug, or an empty value."""
import json
import signal
import socket
import struct
import time

from deep_build import WORDS
from deep_check import check_record, describe_race, format_table, list_changes
from deep_soak import probe_interfaces, run_load
from network import BIND_HOST, CLOCK_PROBE, start_thread
from shop_harness import require, sleep_until, wait_until

CASES = {}


def register_case(function):
    CASES[function.__name__.removeprefix("run_").replace("_", "-")] = function
    return function


@register_case
def run_promises(shop, control):
    """Deep checkouts and decisions under node, instance and clock faults. Prints one line per promise id. Control: no fault."""
    signal.alarm(shop.seconds + 420)  # ends the run within 12 minutes
    run_load(shop, not control)
    observations, counts = check_record(shop)
    shop.log("the record is checked")
    try:
        probe_interfaces(shop)
    finally:
        observations += shop.observations
        print("\n".join(lines := format_table(observations)))
        print("recorded:", json.dumps(counts))
        print("undecided at the end, and not judged:", [evidence for promise_ids, _, evidence in observations if promise_ids == "open"])
        print(f"seed {shop.seed}, {time.time() - shop.started:.0f} s")
    return " ".join(line.split()[0] for line in lines if line.split()[1] == "broken")


def change_leader(shop, is_expected, timeout_seconds):
    """Pauses each leader until another is elected, until `is_expected(leader)`."""
    deadline = time.time() + timeout_seconds
    while not is_expected(leader := shop.find_leader()):
        require(time.time() < deadline, f"the expected leader is elected within {timeout_seconds} s")
        shop.signal_process(leader, signal.SIGSTOP)
        time.sleep(3)
        shop.signal_process(leader, signal.SIGCONT)
        time.sleep(1.5)
    shop.log(f"the leader is {leader}")


@register_case
def run_failover_to_fast_clock(shop, control):
    """promises-1: A controller whose clock is 15 minutes ahead becomes the leader before a duplicate is refunded. Control: its clock is right."""
    shop.start_all(["wallet"], clock_offsets=dict(c1=0 if control else 900))
    change_leader(shop, lambda leader: leader != "c1", 60)
    race = shop.plant_race("pay", "gm")
    require(race["harmed"] and wait_until(lambda: shop.list_posts(race), 35), "the double charge is posted within 35 s")
    change_leader(shop, lambda leader: leader == "c1", race["end"] + 48 - time.time())
    time.sleep(3)
    shop.settle_charges(race)
    return not shop.wait_for_state(race, ["anomaly"], race["end"] + 150 - time.time()) and "refunded in time, but " + describe_race(shop, race)


def list_unreported(shop, races, timeout_seconds):
    require(all(race["harmed"] for race in races), "each race does harm")
    wait_until(lambda: all(shop.get_finding(race).get("state") == "confirmed" for race in races), timeout_seconds)
    return "".join("\n  " + describe_race(shop, race) for race in races if shop.get_finding(race).get("state") != "confirmed")


def record_time_steps(shop, name, steps):
    """Probes the collector as an emitter does, and appends each step of its cluster time to `steps`."""
    previous_error = 0
    while shop.running:
        try:
            with socket.create_connection((BIND_HOST, shop.api_ports[name] + 10), timeout=1) as connection:
                connection.sendall(struct.pack(">iBq", 9, CLOCK_PROBE, 0))
                error = struct.unpack_from(">q", connection.makefile("rb").read(21), 13)[0] / 1e6 - time.time()
            if abs(error - previous_error) > 5:
                steps.append(f"at {time.time() - shop.started:.0f} s the cluster time of {name}, whose clock is right, is {error:+.0f} s from the true time")
                shop.log(steps[-1])
                previous_error = error
        except (OSError, struct.error):
            pass
        time.sleep(0.3)


def check_restart_with_fast_clock(shop, offset_seconds, stops_peer, restart_count):
    """Restarts k0, whose clock is `offset_seconds` ahead, and plants six races once all three collectors have been ready for 30 s."""
    shop.start_all(["wallet"], collectors=["k0", "k1", "k2"], clock_offsets=dict(k0=offset_seconds))
    steps = []
    for name in ("k1", "k2"):
        start_thread(record_time_steps, shop, name, steps)
    require(not list_unreported(shop, [shop.plant_race("deposit", "gm")], 60), "a race before the faults is reported")
    if stops_peer:
        shop.signal_process("k2", signal.SIGKILL)
        time.sleep(5)
    start = time.time()
    for _ in range(restart_count):
        shop.signal_process("k0", signal.SIGKILL)
        shop.start_node("k0")
        wait_until(lambda: shop.is_ready(["k0"]), 6)
        time.sleep(0.5)
    sleep_until(start + 18)
    if stops_peer:
        time.sleep(3)
        shop.start_node("k2")
    require(wait_until(lambda: shop.is_ready(shop.api_ports), 120), "all nodes are ready again")
    time.sleep(30)
    races = [shop.plant_race(kind, word) for word in ("gn", "gp", "gq") for kind in ("deposit", "pay")]
    bug = list_unreported(shop, races, shop.report_timeout_seconds)
    shop.log(f"alerts: {shop.statuses[-1]['alerts']}; events: {shop.statuses[-1]['events']}; windows: {shop.statuses[-1]['windows']}")
    for emitter in list(shop.network.emitters.values()):
        shop.log(f"{emitter['instance']} seals {max(batch['seal'] for batch in list(emitter['batches'].values())) - time.time():+.1f} s from the true time")
    return "".join("\n  " + step for step in steps) + bug


@register_case
def run_restart_with_fast_clock(shop, control):
    """promises-2: One of three collectors is 15 minutes ahead, and restarts while another is down for 26 s. Control: its clock is right."""
    return check_restart_with_fast_clock(shop, 0 if control else 900, True, 1)


@register_case
def run_crash_loop_with_fast_clock(shop, control):
    """promises-2: One of three collectors is 15 minutes ahead, and restarts three times in a row while both others run. Control: its clock is right."""
    return check_restart_with_fast_clock(shop, 0 if control else 900, False, 3)


@register_case
def run_silent_reader_of_shared_key(shop, control):
    """promises-3: A wallet instance is cut off while deep checkouts race. It shares only prices:*, which nothing writes. Control: wallet never reads prices:*."""
    shop.wallet_handlers = ["hit"] if control else ["price", "hit"]
    shop.start_all()
    time.sleep(12)
    shop.network.isolated_instances.add(shop.list_instances("wallet")[0])
    shop.record_fault("cut off one wallet instance")
    time.sleep(2)
    races = [shop.plant_race(kind, "gm") for kind in ("buy", "topup", "checkout")]
    time.sleep(25)
    shop.restore_network()
    return list_unreported(shop, races, shop.report_timeout_seconds)


@register_case
def run_withdrawal_behind_backlog(shop, control):
    """promises-4: Three posted duplicates are refunded, and then correct deep flows conflict. Control: those flows are not sent."""
    shop.start_all()
    races = [shop.plant_race("pay", word) for word in WORDS[:3]]
    require(all(race["harmed"] for race in races) and wait_until(lambda: all(map(shop.list_posts, races)), 52), "the double charges are posted within 52 s")
    for race in races:
        shop.settle_charges(race)
    for word in [] if control else WORDS:
        shop.plant_race("safebuy", word)
        shop.plant_race("locked", word)
    due_at = races[-1]["end"] + 70  # max_staleness, the delivery delay and 5 s
    wait_until(lambda: all(shop.get_finding(race)["state"] == "anomaly" for race in races), due_at + 240 - time.time())
    withdrawn_at = min((change["at"] for race in races for change in list_changes(shop, race) if change["state"] == "anomaly"), default=time.time())
    refuted_count = len({change["id"] for change in shop.changes if change["state"] == "refuted" and due_at < change["at"] < withdrawn_at})
    return (refuted_count >= 15 or withdrawn_at > due_at + 230) and f"no report was withdrawn for {withdrawn_at - due_at:.0f} s after that was due, while {refuted_count} harmless signatures were replayed"


def restart_fast_collector_beside_absent_peer(shop):
    shop.signal_process("k2", signal.SIGKILL)
    time.sleep(5)
    shop.signal_process("k0", signal.SIGKILL)
    shop.start_node("k0")
    time.sleep(14)


@register_case
def run_refund_beside_fast_collector(shop, control):
    """check-23: k0 is 15 minutes ahead and restarts while k2 is down. The duplicate is refunded after that. Control: its clock is right."""
    shop.start_all(["wallet"], collectors=["k0", "k1", "k2"], clock_offsets=dict(k0=0 if control else 900))
    start_thread(record_time_steps, shop, "k0", [])
    race = shop.plant_race("pay", "gm")
    require(race["harmed"] and wait_until(lambda: shop.list_posts(race), 28), "the double charge is posted within 28 s")
    restart_fast_collector_beside_absent_peer(shop)
    shop.start_node("k2")
    sleep_until(race["end"] + 50)
    shop.settle_charges(race)
    return not shop.wait_for_state(race, ["anomaly"], race["end"] + 150 - time.time()) and "refunded in time, but " + describe_race(shop, race)


@register_case
def run_deploy_beside_fast_collector(shop, control):
    """check-24: k0 is 15 minutes ahead and restarts while k2 is down, and wallet's instances are replaced then. Control: its clock is right."""
    shop.start_all(["wallet"], collectors=["k0", "k1", "k2"], clock_offsets=dict(k0=0 if control else 900))
    start_thread(record_time_steps, shop, "k0", [])
    restart_fast_collector_beside_absent_peer(shop)
    shop.deploy_service("wallet", new_release=False)
    time.sleep(3)
    shop.start_node("k2")
    require(wait_until(lambda: shop.is_ready(shop.api_ports), 120), "all nodes are ready again")
    time.sleep(20)
    races = [shop.plant_race(kind, "gn") for kind in ("deposit", "pay")]
    bug = list_unreported(shop, races, shop.report_timeout_seconds)
    shop.log(f"alerts: {shop.statuses[-1]['alerts']}; windows: {shop.statuses[-1]['windows']}")
    for emitter in list(shop.network.emitters.values()):
        shop.log(f"{emitter['instance']} seals {max(batch['seal'] for batch in list(emitter['batches'].values())) - time.time():+.1f} s from the true time")
    return bug
