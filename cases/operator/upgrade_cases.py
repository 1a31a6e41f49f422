"""Cases of upgrades and of a sandbox's access to files."""
import http.server
import json
import os
import re
import shutil
import signal
import subprocess
import time
import zlib

from common import register_case, send_deposits
from harness import LOOPBACK, decode_bundle, require, start_thread, wait_until


def restart_node(cluster, name, product=None, timeout_seconds=130):
    cluster.stop_node(name)
    cluster.start_node(name, product)
    ready = cluster.await_ready(name, timeout_seconds=timeout_seconds)
    if not ready:
        cluster.add_violation(f"{name} is not ready after {timeout_seconds} s: {cluster.send_request(cluster.ports[name], 'GET', '/readyz')}")
    return ready


def check_new_race(cluster, label, timeout_seconds=45):
    patterns = cluster.plant_races(1)
    if not cluster.await_reports(patterns, timeout_seconds):
        cluster.add_violation(f"{label}: no report in {timeout_seconds} s; finding {cluster.find_finding(patterns[0])}; alerts {(cluster.get_json('/api/v1/status') or {}).get('alerts')}")


@register_case
def run_rolling_survey(cluster, control):
    """Upgrades the nodes in the order $ORDER, and checks a new race and all reports after each."""
    cluster.start_standard(product=cluster.old_product)
    require(cluster.await_reports(cluster.plant_races(2)), "the planted races were not reported")
    cluster.verify_reports("before")
    for name in os.environ.get("ORDER", "c1,c2,c3,s1").split(","):
        restart_node(cluster, name, timeout_seconds=40)
        cluster.log(f"leader {cluster.find_leader()}")
        check_new_race(cluster, f"after {name}", 30)
        cluster.verify_reports(f"after {name}")
        for product in (cluster.product, cluster.old_product):
            cluster.run_command("status", product=product)
    cluster.verify_reports("end", 2)
    cluster.log([(finding["resources"], finding["state"], finding.get("reason")) for finding in cluster.list_findings()])


def send_race(cluster, handler, key_prefix, amounts, key_id=None):
    key_id = key_id or next(cluster.key_ids)
    cluster.call_redis(f"SET {key_prefix}:{key_id} 100")
    for thread in [start_thread(cluster.send_request, cluster.instances["w0"][0], "POST", f"/{handler}/{key_id}", str(amount)) for amount in amounts]:
        thread.join()


def upgrade_all_but_one(cluster):
    """Upgrades the worker and two controllers, one of which then leads. Returns the third controller."""
    leader = cluster.find_leader()
    first, last = [name for name in cluster.controllers if name != leader]
    for name in ("s1", first, leader):
        require(restart_node(cluster, name), f"{name} did not become ready")
    while cluster.find_leader() == last:
        restart_node(cluster, last, cluster.old_product)
    return last


def elect_leader(cluster, name):
    for attempt in range(12):
        if (leader := cluster.find_leader()) == name:
            return
        restart_node(cluster, leader)
    require(False, f"{name} was not elected")


@register_case
def run_upgrade_loses_variant(cluster, control):
    """Sends two variants of a race before the last controller is upgraded, lets it lead, and repeats the second. Control: it is upgraded first."""
    cluster.start_standard(product=cluster.old_product)
    last = upgrade_all_but_one(cluster)
    if control:
        restart_node(cluster, last)
    send_race(cluster, "transfer", "account", (7, 30))
    require(cluster.await_reports(["account"]), "the credit race was not reported")
    report_id = next(iter(cluster.shown))

    def send_debit_race():
        key_id = next(cluster.key_ids)
        send_race(cluster, "transfer", "account", (-7, -30), key_id)
        return cluster.call_redis(f"GET account:{key_id}") in ("92", "69")
    require(wait_until(send_debit_race, 30), "the debits did not overlap")

    def list_variants():
        return [variant["id"] for variant in (cluster.get_json(f"/api/v1/findings/{report_id}") or {}).get("variants", [])]
    # State format 2 replays no further occurrence of a reported race, so only the control must have a variant here.
    expected = wait_until(list_variants, 90 if control else 45) or []
    # After the logs' retention of 105 s, restarted collectors no longer offer the witnesses again.
    time.sleep(130)
    if not control:
        restart_node(cluster, last)
    elect_leader(cluster, last)
    time.sleep(int(os.environ.get("SETTLE_SECONDS", 15)))
    if not set(expected) <= set(list_variants()):
        return cluster.add_violation(f"with {last} as the leader, the variants are {list_variants()} instead of {expected}")
    require(wait_until(send_debit_race, 30), "the debits did not overlap")
    if not wait_until(list_variants, 120):
        cluster.add_violation("after the upgrade, the debit race does not become a variant")
    for variant_id in list_variants():
        if cluster.run_command("export", variant_id, "--output", f"{variant_id}.bundle").returncode:
            cluster.add_violation(f"the variant {variant_id} has no bundle")


@register_case
def run_upgrade_suppresses_report(cluster, control):
    """Proves a race on a suppressed and an unsuppressed key before the last controller is upgraded. Control: it is upgraded first."""
    cluster.extra_configuration = dict(suppressions=[dict(keys="account:9*", reason="test accounts")])
    cluster.write_configuration()
    cluster.start_standard(product=cluster.old_product)
    last = upgrade_all_but_one(cluster)
    if control:
        restart_node(cluster, last)
    send_race(cluster, "transfer", "account", (7, 30), 9001)
    require(wait_until(lambda: any(finding["state"] == "suppressed" for finding in cluster.list_findings() or []), 60), "no suppressed report")
    send_race(cluster, "transfer", "account", (7, 30), 1001)
    require(cluster.await_reports(["account"]), "the race on the unsuppressed key was not reported")
    # After the logs' retention of 105 s, restarted collectors no longer offer the witnesses again.
    time.sleep(130)
    if not control:
        restart_node(cluster, last)
    elect_leader(cluster, last)
    time.sleep(15)
    cluster.log([(finding["id"], finding["state"]) for finding in cluster.list_findings()])


@register_case
def run_old_report_one_instance(cluster, control):
    """Reruns a report of the old release on a build with only an in-process lock, while two instances run. Control: this build makes the report."""
    cluster.start_standard(product=None if control else cluster.old_product)
    cluster.start_instance("w1")
    require(cluster.await_reports(cluster.plant_races(1)), "the planted race was not reported")
    for name in list(cluster.ports):
        restart_node(cluster, name)
    report_id = next(iter(cluster.shown))
    cluster.run_command("export", report_id, "--output", "report.bundle")
    cluster.log(f"replicated_services: {decode_bundle((cluster.directory / 'report.bundle').read_bytes()).get('replicated_services')}")
    configuration = json.loads(cluster.configuration.read_text())
    configuration["services"]["wallet"]["env"]["LOCKED"] = "1"
    (cluster.directory / "locked.json").write_text(json.dumps(configuration))
    result = cluster.run_command("replay", "report.bundle", "--config", "locked.json")
    if result.returncode == 0:
        cluster.add_violation("replay exits with 0 on a build whose lock is in memory, although the service has two instances")


def start_configuration_server(cluster, replies):
    class ConfigurationHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(replies[-1])))
            self.end_headers()
            self.wfile.write(replies[-1].encode())
    server = http.server.ThreadingHTTPServer((LOOPBACK, cluster.base_port + 40), ConfigurationHandler)
    start_thread(server.serve_forever)
    cluster.write_configuration(CONFIGURATION_URL=f"http://{LOOPBACK}:{cluster.base_port + 40}/wallet/production")


def list_startup_times(cluster):
    """Returns, for each running collector, the start times of its stored start-up calls in seconds since the case began."""
    times = {}
    for name in cluster.list_running():
        for path in (cluster.directory / name).rglob("*.example"):
            for example in json.loads(zlib.decompress(path.read_bytes(), 31))["examples"]:
                if example["site"]["store"] == "startup":
                    times.setdefault(name, []).append(round(example["start_micros"] / 1e6 - cluster.started_at))
    return times


@register_case
def run_stale_startup_reply(cluster, control):
    """Restarts a service with a new configuration reply, then replaces the disks of that reply's holders in turn. Control: they keep their disks."""
    replies = ["purse"]
    start_configuration_server(cluster, replies)
    cluster.start_separate(1, 3)

    def restart_instance():
        cluster.instances["w0"][1].terminate()
        cluster.instances["w0"][1].wait()
        cluster.start_instance("w0")
        time.sleep(4)
        cluster.log(f"start-up calls: {list_startup_times(cluster)}")
    for attempt in range(8):
        if len(list_startup_times(cluster)) < 3:
            restart_instance()
    replies.append("ledger")
    restart_instance()
    # The batch with the start-up call leaves the logs after their retention of 105 s.
    time.sleep(150)
    times = list_startup_times(cluster)
    for name in sorted(times, key=lambda name: (times[name], name), reverse=True):
        cluster.stop_node(name)
        if not control:
            shutil.rmtree(cluster.directory / name)
        cluster.start_node(name)
        require(cluster.await_ready(name), f"{name} did not become ready")
        time.sleep(5)
        cluster.log(f"start-up calls: {list_startup_times(cluster)}")
    restart_node(cluster, "s1")
    send_race(cluster, "configured", "ledger", (7, 30))
    finding = require(cluster.await_verdict("ledger"), "the race has no finding")
    if finding["state"] != "confirmed":
        cluster.add_violation(f"after the disks were replaced, a race is {finding['state']}: {' '.join(finding['reason'].split())[:500]}")


@register_case
def run_drain_many_keys(cluster, control):
    """Drains each collector after requests that read up to 80 named keys at one site. Control: up to 20."""
    cluster.start_separate(1, 3)
    for index in range(20):
        cluster.send_request(cluster.instances["w0"][0], "POST", "/settings/1", str(20 if control else 80 - index * 2))
        time.sleep(1)
    for name in ("k1", "k2", "k3"):
        try:
            cluster.run_command("nodes", "drain", name, timeout_seconds=60)
        except subprocess.TimeoutExpired:
            return cluster.add_violation(f"{name} is {cluster.get_node_state(name)} after 60 s")
        cluster.run_command("nodes", "undrain", name)
        time.sleep(4)


@register_case
def run_doctor_exposes_credentials(cluster, control):
    """Runs `doctor --credentials` on a service that reads admin.token. Control: RACEPROOF_CREDENTIALS names the directory too."""
    directory = cluster.directory / "credentials"
    cluster.run_command("credentials", "create", "--output", directory, "--hosts", LOOPBACK)
    cluster.credentials = directory
    cluster.define_node("c1", "controller")
    if control:
        cluster.environment["RACEPROOF_CREDENTIALS"] = str(directory)
    cluster.write_configuration(READ_PATHS=",".join(str(directory / name) for name in ("admin.token", "ca.p12")))
    result = cluster.run_command("doctor", "--config", cluster.configuration, api=["c1"])
    lines = require(re.findall(r"file \d (?:is hidden|has \d+ readable bytes)", result.stdout), "the service did not run")
    if any("readable" in line for line in lines):
        cluster.add_violation(f"the sandboxed service read admin.token and ca.p12: {lines}")


@register_case
def run_old_client_unknown_state(cluster, control):
    """Runs the old release's `status` right after a leader's restart. Control: this build's `status`."""
    cluster.start_standard()
    for attempt in range(3):
        leader = cluster.find_leader()
        cluster.stop_node(leader, signal.SIGKILL)
        cluster.find_leader()
        result = cluster.run_command("status", product=None if control else cluster.old_product)
        if "Cannot deserialize" in result.stderr or "unknown" in result.stderr:
            return cluster.add_violation(f"status exits with {result.returncode}: {result.stderr[:300]}")
        cluster.start_node(leader)
        cluster.await_ready(leader)


@register_case
def run_replay_exposes_data(cluster, control):
    """Runs `replay` beside a node on a build that reads that node's blob. Control: RACEPROOF_CREDENTIALS hides the node's directory."""
    cluster.start_standard()
    require(cluster.await_reports(cluster.plant_races(1)), "the planted race was not reported")
    cluster.run_command("export", next(iter(cluster.shown)), "--output", "report.bundle")
    configuration = json.loads(cluster.configuration.read_text())
    configuration["services"]["wallet"]["env"]["READ_PATHS"] = str(cluster.directory / "c1/controller/blobs" / min(cluster.list_blobs("c1")))
    (cluster.directory / "reading.json").write_text(json.dumps(configuration))
    if control:
        cluster.environment["RACEPROOF_CREDENTIALS"] = str(cluster.directory / "c1")
    result = cluster.run_command("replay", "report.bundle", "--config", "reading.json")
    if "readable bytes" in " ".join((result.stdout + result.stderr).split()):
        cluster.add_violation("the sandboxed service read a controller's blob")


@register_case
def run_local_lock_is_fixed(cluster, control):
    """Deploys an in-process lock to two instances after a race within one. Control: the reported race spans both instances."""
    cluster.start_separate(1, 2)
    cluster.start_instance("w1")
    send_deposits(cluster, ("w0", "w1" if control else "w0"))
    require(cluster.await_reports(["balancegg"]), "the planted race was not reported")
    cluster.polling = False
    cluster.log(f"roster: {cluster.list_emitter_states()}")
    cluster.run_command("export", next(iter(cluster.shown)), "--output", "report.bundle")
    cluster.write_configuration(LOCKED="1")
    result = cluster.run_command("replay", "report.bundle", "--config", cluster.configuration)
    fixed = wait_until(lambda: any(finding["state"] == "fixed" for finding in cluster.list_findings() or []), 40)
    for name in ("w0", "w1"):
        cluster.instances[name][1].terminate()
        cluster.instances[name][1].wait()
        cluster.start_instance(name)
    balance = send_deposits(cluster, ("w0", "w1"))
    require(balance != "137", "the new build lost no update")
    if fixed or result.returncode == 0:
        cluster.add_violation(f"fixed={fixed} and replay exits with {result.returncode}, but the new build's balance is {balance} instead of 137")


@register_case
def run_upgrade_with_lost_blob(cluster, control):
    """Upgrades a cluster in which no controller holds one report's blobs. The first upgraded node becomes the leader. Control: no blob is lost."""
    cluster.start_standard(product=cluster.old_product)
    require(cluster.await_reports(cluster.plant_races(1)), "the planted race was not reported")
    time.sleep(3)
    for name in [] if control else cluster.controllers:
        for path in (cluster.directory / name / "controller/blobs").iterdir():
            path.unlink()
    first = next(name for name in cluster.controllers if name != cluster.find_leader())
    restart_node(cluster, first, timeout_seconds=40)
    while (leader := cluster.find_leader()) != first and not cluster.violations:
        restart_node(cluster, leader, cluster.old_product, 40)
    time.sleep(5)
    check_new_race(cluster, "with one new controller", 20)
    for name in cluster.controllers:
        if name != first and not restart_node(cluster, name, timeout_seconds=int(os.environ.get("READY_SECONDS", 125))):
            break


@register_case
def run_status_after_election(cluster, control):
    """Polls `status` across a leader's stop, 30 s after traffic began. Control: a follower stops."""
    cluster.start_standard()
    time.sleep(30)
    leader = cluster.find_leader()
    cluster.stop_node(next(name for name in cluster.controllers if (name == leader) != control))
    if status := wait_until(lambda: "no_events" in json.dumps(status := cluster.get_json("/api/v1/status")) and status, 12, 0.1):
        cluster.add_violation(f"status reports {status['alerts']}")


def check_unsuppressed_key(cluster, key_count, interval_seconds, control):
    cluster.extra_configuration = dict(suppressions=[dict(keys="account:9*", reason="test accounts")])
    cluster.write_configuration()
    cluster.start_separate(1, 2)
    sending = True

    def send_suppressed_races():
        for index in range(100_000):
            if not sending or not cluster.running:
                return
            key_id = 9000 + index % key_count
            cluster.call_redis(f"SETNX account:{key_id} 100")
            for thread in [start_thread(cluster.send_request, cluster.instances["w0"][0], "POST", f"/transfer/{key_id}", amount) for amount in ("7", "30")]:
                thread.join()
            time.sleep(interval_seconds)

    def send_lost_update():
        send_race(cluster, "transfer", "account", (7, 30), 1001)
        return cluster.call_redis("GET account:1001") != "137"
    start_thread(send_suppressed_races)
    require(wait_until(lambda: any(finding["state"] == "suppressed" for finding in cluster.list_findings() or []), 150), "no suppressed report")
    time.sleep(60)
    sending = not control
    time.sleep(3)
    require(wait_until(send_lost_update, 20), "the requests did not overlap")
    if not wait_until(lambda: cluster.shown, 300, 1):
        cluster.add_violation("300 s after a lost update on an unsuppressed key, the only report is suppressed")


@register_case
def run_hot_suppressed_key(cluster, control):
    """Races once on an unsuppressed key while a suppressed one races five times a second. Control: that traffic has ended."""
    check_unsuppressed_key(cluster, 1, 0.05, control)


@register_case
def run_several_suppressed_keys(cluster, control):
    """Races once on an unsuppressed key while five suppressed ones race once a second each. Control: that traffic has ended."""
    check_unsuppressed_key(cluster, 5, 0.05, control)


@register_case
def run_many_suppressed_keys(cluster, control):
    """Races once on an unsuppressed key while another suppressed key races each second. Control: that traffic has ended."""
    check_unsuppressed_key(cluster, 900, 1, control)
