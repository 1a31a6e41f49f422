"""Cases on a report's life. Each returns a description of the bug that it saw, or None."""
import json
import signal
import time
import uuid

import shop_build
from network import start_thread
from shop_cases import deploy_new_build, describe_standing_report, plant_double_charge, plant_posted_double_charge, register_case
from shop_harness import CONTROLLERS, get_pattern, require, sleep_until, wait_until

# Model-labelled.
shop_build.FLOWS += r"""
  // Bug unless a refund follows. The body is the milliseconds of work before the charge and after it.
  static String slowpay@(Jedis redis, String id, String body) throws Exception {
    String[] fields = body.split(",");
    if (!"pending".equals(redis.get("invoice@:" + id))) return Server.REFUSED;
    Thread.sleep(600);
    redis.set("invoice@:" + id, "paid");
    Thread.sleep(Long.parseLong(fields[0]));
    Server.callService("GATEWAY_PORT", "/v1/charges", "{\"invoice\":\"" + id + "\",\"amount\":2500}");
    Thread.sleep(Long.parseLong(fields[1]));
    return "paid";
  }

  // Correct: captures the charge that the provider's notice names.
  static String collect@(Jedis redis, String id, String body) throws Exception {
    Server.callService("GATEWAY_PORT", "/v1/captures", "{\"charge\":\"" + body + "\"}");
    return "captured";
  }
"""


def plant_charges(shop, handler, key_prefix, word, instances=("payments0", "payments1"), body="1"):
    """Sends one overlapping request to each of `instances` for a new invoice."""
    entity_id = str(next(shop.ids))
    race = dict(kind=handler, id=entity_id, pattern=key_prefix + word, key=f"{key_prefix}{word}:{entity_id}")
    shop.run_redis(f"SET {race['key']} pending")
    for name in instances:  # loads the handler's classes, which can take longer than the requests overlap
        shop.call_instance(name, f"/{handler}{word}/0", body)
    race["start"] = time.time()
    for name in instances:
        start_thread(shop.call_instance, name, f"/{handler}{word}/{entity_id}", body)
        time.sleep(0.02)
    race["end"] = time.time()
    return race


def wait_for_charges(shop, race, count, timeout_seconds=15):
    def list_charges():
        return [charge for charge in shop.charges if charge["invoice"] == race["id"]]
    require(wait_until(lambda: len(list_charges()) == count, timeout_seconds), f"{race['key']} is charged {count} times")
    race.update(charges=[charge["id"] for charge in list_charges()], charged_at=list_charges()[-1]["at"])
    shop.log(f"{race['key']} was charged {count} times, {race['charged_at'] - race['start']:.0f} s after the race")


def refund_duplicates(shop, race, charges=None):
    replies = [shop.call_instance("reconciler0", f"/settle/{race['id']}", charge)[1] for charge in charges or race["charges"]]
    require(replies == ["kept"] + ["refunded"] * (len(replies) - 1), f"the reconciler keeps one charge; it answered {replies}")
    race["refunded_at"] = time.time()
    shop.log(f"refunded {len(replies) - 1} of {len(replies)} charges of {race['key']}")


def wait_for_idle_queue(shop, timeout_seconds=120):
    def is_idle():
        queue = (shop.fetch_json("status") or {}).get("replay_queue")
        return queue and not queue["waiting"] and not queue["running"]
    require(wait_until(lambda: is_idle() and not time.sleep(3) and is_idle(), timeout_seconds), "the replay queue is empty")


def join_descriptions(descriptions):
    return "".join(f"\n  {text}" for text in descriptions if text)


@register_case
def run_refunded_triple_charge(shop, control):
    """lifecycle-1, no fault: three overlapping requests charge, and both duplicates are refunded at once. Control: two requests."""
    shop.start_all()
    instances = ("payments0", "payments1", "payments0")[:2 if control else 3]
    races = []
    for index, word in enumerate(("gm", "gn", "gp")):
        races.append(race := plant_charges(shop, "slowpay", "invoice", word, instances, "0,0"))
        wait_for_charges(shop, race, len(instances))
        # The provider's notices arrive in another order for each invoice.
        refund_duplicates(shop, race, race["charges"][index:] + race["charges"][:index])
    require(wait_until(lambda: all(shop.get_finding(race) for race in races), 180), "each race is replayed")
    sleep_until(races[-1]["end"] + 110)
    wait_for_idle_queue(shop)
    return join_descriptions(describe_standing_report(shop, race) for race in races)


@register_case
def run_partly_refunded_triple_charge(shop, control):
    """lifecycle-1, no fault: three overlapping requests charge, and only one duplicate is refunded. Control: none is."""
    shop.start_all()
    races = []
    for index, word in enumerate(("gm", "gn", "gp")):
        races.append(race := plant_charges(shop, "slowpay", "invoice", word, ("payments0", "payments1", "payments0"), "0,0"))
        wait_for_charges(shop, race, 3)
        if not control:
            refund_duplicates(shop, race, [race["charges"][index - 1], race["charges"][index]])
    sleep_until(races[-1]["end"] + 130)
    wait_for_idle_queue(shop)
    return join_descriptions(describe_missing_report(shop, race, "keeps at least two charges") for race in races)


@register_case
def run_refund_of_late_charge(shop, control):
    """lifecycle-2, no fault: the charges follow the race by 57 or 65 s, and the refund follows them by 5 s. Control: they follow it by 30 s."""
    shop.start_all()
    races = [plant_charges(shop, "capture", "capture", "gn", body="30000" if control else "57000"),
             plant_charges(shop, "slowpay", "invoice", "gm", body="30000,0" if control else "65000,0")]
    for race in races:
        wait_for_charges(shop, race, 2, 90)
        sleep_until(race["charged_at"] + 5)
        refund_duplicates(shop, race)
    wait_until(lambda: all(shop.get_finding(race) for race in races), 120)
    sleep_until(races[-1]["charged_at"] + 90)
    wait_for_idle_queue(shop)
    return join_descriptions(describe_standing_report(shop, race) for race in races)


def deploy_payments(shop, **variables):
    """Changes the environment of `payments` in the catalog and in production."""
    shop.configuration["services"]["payments"] = shop.describe_service(24, **variables)
    shop.write_configuration()
    for name in ("payments0", "payments1"):
        shop.instance_variables[name] = variables
        shop.signal_process(name, signal.SIGTERM)
        shop.start_instance(name)
    shop.record_fault(f"deployed payments with {variables}")


@register_case
def run_refund_then_rollback(shop, control):
    """lifecycle-3, no fault: a posted duplicate is refunded, a release without the race is deployed, and it is rolled back. Control: it is deployed after the withdrawal."""
    shop.start_all()
    race = plant_double_charge(shop)
    require(wait_until(lambda: shop.list_posts(race), 45), "the double charge is posted within 45 s")
    shop.settle_charges(race)
    if control:
        require(shop.wait_for_state(race, ["anomaly"], 120), "the report is withdrawn")
    deploy_payments(shop, FIXED="1")
    require(shop.wait_for_state(race, ["fixed"], 60), "the finding is fixed")
    require(control or time.time() < race["end"] + 64, "it is fixed before its second replay")
    sleep_until(race["end"] + 80)
    deploy_payments(shop)
    require(shop.wait_for_state(race, ["confirmed", "anomaly"], 90), "the finding is reopened")
    shop.wait_for_state(race, ["anomaly"], 100)
    return describe_standing_report(shop, race)


@register_case
def run_gap_then_leader_restart(shop, control):
    """lifecycle-4: a duplicate is refunded inside a declared gap, and the leader restarts 60 s after the race. Control: a follower does."""
    kill_switch = shop.directory / "kill-switch"
    shop.instance_variables["reconciler0"] = dict(RACEPROOF_KILL_SWITCH=str(kill_switch))
    shop.start_all()
    race = plant_double_charge(shop)
    time.sleep(2)
    kill_switch.touch()
    time.sleep(2)
    shop.settle_charges(race)
    time.sleep(1)
    kill_switch.unlink()
    require(wait_until(lambda: shop.list_posts(race), 50), "the double charge is posted")
    leader = shop.find_leader()
    name = next(other for other in CONTROLLERS if other != leader) if control else leader
    sleep_until(race["end"] + 62)
    shop.signal_process(name, signal.SIGKILL)
    shop.start_node(name)
    shop.wait_for_state(race, ["anomaly"], 100)
    return describe_standing_report(shop, race)


def describe_missing_report(shop, race, text):
    finding = shop.get_finding(race) or next((change for change in shop.changes[::-1] if get_pattern(change) == race["pattern"]), {})
    if finding.get("state") != "confirmed":
        return f"{race['key']} {text}, but the finding is {finding.get('state')} {time.time() - race['end']:.0f} s after the race: {finding.get('reason')}"


@register_case
def run_staggered_captures(shop, control):
    """lifecycle-5, no fault: both charges of a double charge are captured, the second after the first replay. Control: both at once."""
    shop.start_all()
    race = plant_double_charge(shop)
    shop.call_instance("reconciler0", f"/collectgm/{race['id']}", race["charges"][0])
    if not control:
        require(wait_until(lambda: shop.get_finding(race), 50), "the race is replayed within 50 s")
    require(shop.call_instance("reconciler0", f"/collectgm/{race['id']}", race["charges"][1])[1] == "captured", "the second charge is captured")
    shop.log(f"captured the second charge after {time.time() - race['end']:.0f} s")
    sleep_until(race["end"] + 100)
    shop.wait_for_state(race, ["confirmed"], 205)
    return describe_missing_report(shop, race, "was charged and captured twice")


@register_case
def run_refused_refund(shop, control):
    """lifecycle-6: the provider refuses the refund of a posted duplicate with status 402. Control: no refund is tried."""
    accept_call = shop.handle_provider_call
    shop.handle_provider_call = lambda path, headers, body: (
        (402, {}, b'{"error":"insufficient_balance"}') if path == "/v1/refunds" else accept_call(path, headers, body))
    shop.start_all()
    race = plant_posted_double_charge(shop)
    for charge in [] if control else race["charges"]:
        shop.log(f"the reconciler answers {shop.call_instance('reconciler0', '/settle/' + race['id'], charge)}")
    sleep_until(race["end"] + 90)
    wait_for_idle_queue(shop)
    return describe_missing_report(shop, race, f"was charged twice and refunded {len(shop.refunds)} times")


@register_case
def run_preview_then_deploy(shop, control):
    """lifecycle-7: the worker dies at a preview, the duplicate is refunded and `payments` is deployed. Control: no deploy."""
    shop.poll_seconds = 0.05
    shop.start_all()
    race = plant_double_charge(shop)
    require(wait_until(lambda: shop.get_finding(race), 60), "the race is listed")
    shop.signal_process("s0", signal.SIGKILL)
    shop.poll_seconds = 0.6
    time.sleep(1)
    require("follow once" in shop.get_finding(race)["reason"], "the worker died at the preview")
    shop.settle_charges(race)
    if not control:
        deploy_new_build(shop)
    shop.start_node("s0")
    sleep_until(race["end"] + 120)
    wait_for_idle_queue(shop)
    if shop.get_finding(race)["state"] != "confirmed" and shop.list_posts(race) and not shop.list_posts(race, "withdrawn_finding"):
        return f"the report was posted and is now {shop.get_finding(race)['state']}, without a withdrawal post"
    return describe_standing_report(shop, race)


def starve_processes(shop, list_pids, seconds, stopped_seconds, running_seconds):
    """Throttles processes by SIGSTOP and SIGCONT, as a CPU quota does."""
    end = time.time() + seconds
    while time.time() < end:
        pids = list_pids()
        try:
            shop.signal_pids(pids, signal.SIGSTOP)
            time.sleep(stopped_seconds)
        finally:
            shop.signal_pids(pids, signal.SIGCONT)
        time.sleep(running_seconds)


def check_worker_fault(shop, inject_fault, delays):
    """Calls `inject_fault` each of `delays` seconds after the lease of a race that occurs once."""
    shop.start_all(("payments0", "payments1"), request_interval=1)
    require(shop.wait_for_state(shop.plant_race("pay", "gm"), ["confirmed"], 120), "an undisturbed double charge is reported")
    for index, (word, delay) in enumerate(zip(shop_build.WORDS[1:], delays)):
        wait_for_idle_queue(shop)
        race = shop.plant_race("deposit" if index % 2 else "pay", word)
        require(race["harmed"] and shop.wait_for_replay(), "the race is leased")
        time.sleep(delay)
        inject_fault()
        wait_until(lambda: any(get_pattern(change) == race["pattern"] and change["state"] != "pending" for change in list(shop.changes)), 90)
    wait_until(lambda: all(shop.list_posts(race) for race in shop.races), shop.seconds)
    return join_descriptions(describe_missing_report(shop, race, "did harm") for race in shop.races)


@register_case
def run_terminated_worker(shop, control):
    """SIGTERM reaches the worker and all its sandboxes during a replay, as from systemd. Control: only the worker."""
    def restart_worker():
        pids = [] if control else list(shop.list_descendants("s0"))
        shop.signal_pids([shop.processes["s0"].pid, *pids], signal.SIGTERM)
        shop.record_fault(f"SIGTERM s0 and {len(pids)} descendants")
        shop.processes["s0"].wait(60)
        shop.start_node("s0")
    return check_worker_fault(shop, restart_worker, [0.1, 0.3, 0.6, 1.0])


@register_case
def run_killed_sandbox_process(shop, control):
    """The sandboxed service, or the sandbox's Redis, gets SIGKILL during a replay, as from the OOM killer. Control: no signal."""
    names = iter(["redis-server", "redis-server", "shop.jar", "shop.jar", "redis-server", "shop.jar"])

    def kill_process():
        name = next(names)
        pids = [pid for pid, command in shop.list_descendants("s0").items()
                if name in command and ("redis" in command.split()[0] or "-javaagent" in command) and not control]
        shop.signal_pids(pids, signal.SIGKILL)
        shop.record_fault(f"SIGKILL {len(pids)} processes of {name}")
    return check_worker_fault(shop, kill_process, [0.1, 0.5, 0.1, 0.5, 1.0, 1.0])


@register_case
def run_short_worker_pauses(shop, control):
    """During each replay, the worker and its sandboxes are paused for 2.5 s at a time, below the pause detector's 3 s. Control: for 0.1 s."""
    def pause_repeatedly():
        starve_processes(shop, lambda: [shop.processes["s0"].pid, *shop.list_descendants("s0")], 45, 0.1 if control else 2.5, 0.15)
    return check_worker_fault(shop, pause_repeatedly, [0, 0.2, 0.5, 0.1])


@register_case
def run_starved_leader(shop, control):
    """The leader runs for 10 ms in each 400 ms for 200 s, while races, refunds and decisions go on. Control: it is not throttled."""
    shop.start_all()
    leader = shop.find_leader()
    shop.record_fault(f"starve {leader}")
    thread = start_thread(starve_processes, shop, lambda: [] if control else [shop.processes[leader].pid], 200, 0.39, 0.01)
    for index, word in enumerate(shop_build.WORDS[:10]):
        time.sleep(10)
        race = plant_double_charge(shop, word)
        if index % 2:
            time.sleep(8)
            shop.settle_charges(race)
        shop.log(f"the leader is {shop.find_leader()}")
    thread.join()
    time.sleep(80)
    return join_descriptions(describe_standing_report(shop, race) if race.get("refunded_at") else describe_missing_report(shop, race, "was charged twice")
                             for race in shop.races)


def check_slow_double_charges(shop, response_seconds):
    """Each double charge occurs at the start of two requests that respond after one of `response_seconds`."""
    shop.start_all()
    races = [plant_charges(shop, "slowpay", "invoice", word, body=f"0,{1000 * delay}") for word, delay in zip(shop_build.WORDS, response_seconds)]
    for race in races:
        wait_for_charges(shop, race, 2)
    wait_until(lambda: all(shop.get_finding(race) for race in races), 280)
    sleep_until(races[-1]["end"] + 100)
    wait_for_idle_queue(shop)
    gaps = [gap for emitter in list(shop.network.emitters.values()) for batch in list(emitter["batches"].values()) for gap in batch["gaps"]]
    shop.log(f"the emitters declared the gaps {gaps}; status has {shop.fetch_json('status')['events']}")
    return join_descriptions(describe_missing_report(shop, race, "was charged twice") for race in races)


@register_case
def run_slow_double_charge(shop, control):
    """lifecycle-8, no fault: two requests charge at once, and respond after 110 s. Control: after 50 s."""
    return check_slow_double_charges(shop, [50 if control else 110])


@register_case
def run_slow_caller_hides_double_charge(shop, control):
    """lifecycle-8, no fault: one request for another invoice calls the provider and responds after 70 s, beside a double charge. Control: after 50 s."""
    shop.start_all()
    time.sleep(10)
    shop.run_redis("SET invoicegn:1 pending")
    start_thread(shop.call_instance, "payments0", "/slowpaygn/1", "0,50000" if control else "0,70000")
    time.sleep(5)
    race = plant_charges(shop, "slowpay", "invoice", "gm", body="0,0")
    wait_for_charges(shop, race, 2)
    require(shop.wait_for_state(race, ["confirmed"], 55), "the double charge is reported within 55 s")
    shop.wait_for_state(race, ["anomaly"], race["end"] + 210 - time.time())
    failure_count = sum(path.read_text().count("OperationQuery.ofCall") for path in shop.directory.glob("c?.log"))
    shop.log(f"the collectors logged {failure_count} exceptions from OperationQuery.ofCall")
    return describe_missing_report(shop, race, "was charged twice")


@register_case
def run_refund_with_many_reply_ids(shop, control):
    """lifecycle-9, no fault: the provider's reply has three other ids before the charge's `id`, which the refund names at once. Control: after it."""
    accept_call = shop.handle_provider_call

    def add_ids(path, headers, body):
        status, reply_headers, reply = accept_call(path, headers, body)
        other_ids = {name: prefix + uuid.uuid4().hex[:20] for name, prefix in
                     (("authorization_id", "auth_"), ("balance_transaction_id", "txn_"), ("correlation_id", "req_"))}
        return status, reply_headers, json.dumps(json.loads(reply) | other_ids if control else other_ids | json.loads(reply)).encode()
    shop.handle_provider_call = add_ids
    shop.start_all()
    race = plant_charges(shop, "slowpay", "invoice", "gm", body="0,0")
    wait_for_charges(shop, race, 2)
    refund_duplicates(shop, race)
    require(wait_until(lambda: shop.get_finding(race), 120), "the race is replayed")
    shop.wait_for_state(race, ["anomaly"], race["end"] + 110 - time.time())
    wait_for_idle_queue(shop)
    return describe_standing_report(shop, race)
