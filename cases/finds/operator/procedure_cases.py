"""The cases. Their flows and labels are model-labelled."""
import json
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import time

from cases import back_up_running, install_backup, register_case
from harness import HOST, copy_tree, require, start_thread, wait_until
from stubs import start_gateway, start_registry


def run_checked(cluster, *arguments, **options):
    result = cluster.run_command(*arguments, **options)
    require(result.returncode == 0, f"{arguments} exited with {result.returncode}")
    return result


def get_node_states(cluster, names=None):
    return {node["id"]: node["state"] for node in (cluster.get_json("/api/v1/status", names) or {}).get("nodes", [])}


def list_voters(cluster, name):
    return [voter["id"] for voter in (cluster.get_json("/api/v1/controller", [name]) or {}).get("voters", [])]


def log_readiness(cluster):
    for name in cluster.list_running():
        cluster.log(f"{name}: {cluster.send_request(cluster.ports[name], 'GET', '/readyz')}, voters {list_voters(cluster, name)}")


def add_controller(cluster, name, roles="collector,controller"):
    cluster.define_node(name, roles)
    cluster.start_node(name)
    require(wait_until(lambda: get_node_states(cluster, cluster.controllers).get(name) == "up", 90), f"{name} did not register")
    run_checked(cluster, "nodes", "promote", name, api=cluster.controllers)
    cluster.controllers.append(name)


def remove_controller(cluster, name):
    if "collector" in cluster.roles[name]:
        run_checked(cluster, "nodes", "drain", name)
    cluster.stop_nodes(name)
    cluster.controllers.remove(name)
    run_checked(cluster, "nodes", "remove", name)


@register_case
def run_restore_after_replacement(cluster, control):
    """c4 and c5 replace c2 and c3 after a backup. All controllers are restored with the current list. Control: the backup follows the replacement."""
    check_restore(cluster, control, (("c4", "c2"), ("c5", "c3")))


@register_case
def run_restore_after_one_replacement(cluster, control):
    """As restore-after-replacement, but only c2 is replaced."""
    check_restore(cluster, control, (("c4", "c2"),))


def check_restore(cluster, control, replacements):
    cluster.start_standard()
    prefix, = cluster.plant_lost_updates(1)
    report = require(cluster.wait_for_state(prefix, "confirmed"), "no report")
    run_checked(cluster, "decide", report["id"], "bug")
    cluster.stop_nodes("s1")
    backup = None if control else back_up_running(cluster, "c1")
    for added, removed in replacements:
        add_controller(cluster, added)
        remove_controller(cluster, removed)
    backup = backup or back_up_running(cluster, "c1")
    cluster.stop_nodes(*cluster.controllers, signal_number=signal.SIGKILL)
    for name in cluster.controllers:
        install_backup(cluster, name, backup)
    for name in cluster.controllers:
        cluster.start_node(name)
    if not cluster.wait_until_ready(*cluster.controllers):
        log_readiness(cluster)
        for name in cluster.controllers:
            cluster.run_command("nodes", "recover", "--accept-data-loss", api=[name])
        recovered = cluster.wait_until_ready(*cluster.controllers, timeout_seconds=45)
        removal = cluster.run_command("nodes", "remove", "c2", api=["c1"])
        log_readiness(cluster)
        cluster.add_violation(f"the restored controllers are not ready after 120 s; ready after `nodes recover --accept-data-loss`: {recovered}; `nodes remove c2` exits {removal.returncode}")
    elif not cluster.find_report(prefix) or len(cluster.get_json("/api/v1/decisions")) != 1:
        cluster.add_violation("the restored cluster lacks the report or its decision")


def send_upgrade_races(cluster):
    cluster.send_race("depositgp", "balancegp")
    cluster.send_race("buy", "stock", amounts=(70, 80))
    cluster.send_race("seat", "seats")
    cluster.send_race("view", "views")


def upgrade_with_reports(cluster, previous):
    """Gets four findings on `previous`, and upgrades the nodes and the agent. Returns the findings by key prefix, and a backup from before."""
    cluster.write_configuration(webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard(previous)
    send_upgrade_races(cluster)
    reports = {prefix: require(cluster.wait_for_state(prefix, "confirmed", "anomaly"), "no finding") for prefix in ("balancegp", "stock", "seats", "views")}
    time.sleep(5)
    backup = back_up_running(cluster, "c1")
    for name in ("s1", "c1", "c2", "c3"):
        require(cluster.restart_node(name), f"{name} is not ready")
    cluster.instances["w0"][1].terminate()
    cluster.instances["w0"][1].wait()
    cluster.start_instance("w0")
    return reports, backup


def get_previous_product(cluster):
    return require(cluster.previous_product, "--previous-product is required")


@register_case
def run_upgrade_then_decision(cluster, control):
    """After an upgrade from 3e4ec1ee, an owner accepts two of its reports, whose races then recur. Control: this release made the reports."""
    reports, _ = upgrade_with_reports(cluster, None if control else get_previous_product(cluster))
    for prefix in ("balancegp", "stock"):
        run_checked(cluster, "decide", reports[prefix]["id"], "acceptable")
    post_count = len(cluster.webhook.posts)
    for _ in range(5):
        send_upgrade_races(cluster)
        time.sleep(10)
    for prefix in ("balancegp", "stock"):
        if (finding := cluster.find_report(prefix))["state"] != "benign":
            posts = [post["delivery"] for post in cluster.webhook.posts[post_count:] if post["body"]["id"] == finding["id"]]
            cluster.add_violation(f"{finding['id']} was decided acceptable and is {finding['state']} again, with the new posts {posts}")


@register_case
def run_upgrade_then_deploy(cluster, control):
    """Held. After an upgrade from 3e4ec1ee, the service's environment changes, and its reports are retried. Control: neither happens."""
    reports, _ = upgrade_with_reports(cluster, get_previous_product(cluster))
    post_count = len(cluster.webhook.posts)
    if not control:
        cluster.service_environment["RELEASE"] = "2"
        cluster.write_configuration(webhook=dict(url=cluster.webhook.get_url("/all")))
    time.sleep(50)
    cluster.log(describe_findings(cluster))
    for report in [] if control else reports.values():
        cluster.run_command("retry", report["id"])
    send_upgrade_races(cluster)
    time.sleep(50)
    cluster.log(describe_findings(cluster))
    for prefix in reports:
        if (finding := cluster.find_report(prefix))["state"] != "confirmed":
            cluster.add_violation(f"the earlier release's report on {prefix} is {finding['state']}: {finding['reason']}")
    if posts := [post["delivery"] for post in cluster.webhook.posts[post_count:]]:
        cluster.add_violation(f"known reports were posted again: {posts}")


@register_case
def run_downgrade_with_backup(cluster, control):
    """Held. After an upgrade, all nodes return to 3e4ec1ee, the controllers on the backup. Control: the collectors' directories are erased too."""
    previous = get_previous_product(cluster)
    reports, backup = upgrade_with_reports(cluster, previous)
    require(cluster.wait_for_state(cluster.plant_lost_updates(1)[0], "confirmed"), "no report after the upgrade")
    cluster.instances["w0"][1].terminate()
    cluster.instances["w0"][1].wait()
    cluster.stop_nodes(*cluster.ports)
    for name in cluster.controllers:
        install_backup(cluster, name, backup)
        if control:
            shutil.rmtree(cluster.directory / name / "collector")
    for name in cluster.ports:
        cluster.start_node(name, previous)
    if not cluster.wait_until_ready(*cluster.ports):
        log_readiness(cluster)
        return cluster.add_violation(f"the downgraded nodes are not ready; running: {cluster.list_running()}; " + (cluster.directory / "c1.log").read_text()[-400:])
    cluster.start_instance("w0", product=previous)
    for prefix in [*reports, *cluster.plant_lost_updates(1)]:
        if not cluster.wait_for_state(prefix, "confirmed", timeout_seconds=90):
            cluster.add_violation(f"{prefix} has no report: {describe_findings(cluster)}; {cluster.list_alerts()}")


@register_case
def run_repeated_drain(cluster, control):
    """A follower is paused while it has a `nodes drain` request, and resumes after a later `undrain`. Control: it is killed instead."""
    cluster.controllers = ["c1", "c2", "c3"]
    for name in cluster.controllers:
        cluster.define_node(name, "controller")
    for name in ("k1", "k2", "k3"):
        cluster.define_node(name, "collector")
    cluster.start_defined(instance=False)
    leader = cluster.find_leader()
    follower = next(name for name in cluster.controllers if name != leader)
    cluster.nodes[follower].send_signal(signal.SIGSTOP)
    cluster.log(cluster.send_request(cluster.ports[follower], "POST", "/api/v1/nodes/k1/drain", "", timeout=5))
    run_checked(cluster, "nodes", "drain", "k1", api=[leader])
    run_checked(cluster, "nodes", "undrain", "k1", api=[leader])
    require(wait_until(lambda: get_node_states(cluster, [leader]).get("k1") == "up", 20), "k1 is not in service")
    cluster.nodes[follower].send_signal(signal.SIGKILL if control else signal.SIGCONT)
    if wait_until(lambda: get_node_states(cluster, [leader]).get("k1") == "drained", 20):
        cluster.add_violation("k1 is drained again after the acknowledged undrain")


def check_double_charge(cluster, handler):
    """Plants a double charge, and then calls `handler`, if any, for its invoice."""
    gateway = start_gateway(cluster)
    cluster.write_configuration(dependencies=[dict(match="POST */v1/charges", kind="effect")], webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard(controller_count=1)
    invoice_id = cluster.send_race("pay", "invoice", amounts=(2500, 2500))
    require(len(gateway.calls) == 2, "the invoice was not charged twice")
    if handler:
        require(cluster.send_request(cluster.service_port, "POST", f"/{handler}/{invoice_id}", "0")[0] == 200, f"/{handler} failed")
    wait_until(lambda: cluster.webhook.list_accepted("/all"), 100)
    time.sleep(max(0, cluster.started_at + 100 - time.time()))
    findings = [finding for finding in cluster.list_findings() if finding["id"].startswith("rp-")]
    cluster.log(f"gateway calls: {gateway.calls}; findings: {[(finding['id'], finding['state'], finding['reason']) for finding in findings]}")
    require(findings, "the race was not reproduced")
    if not any(finding["state"] == "confirmed" for finding in findings):
        cluster.add_violation(f"the unrefunded double charge is {findings[0]['state']}: {findings[0]['reason']}")


@register_case
def run_charge_then_receipt(cluster, control):
    """Held. After a double charge, the receipt page reads the stored charge with a GET. Control: nobody opens it."""
    check_double_charge(cluster, None if control else "receipt")


@register_case
def run_charge_then_description(cluster, control):
    """After a double charge, the service sets the stored charge's description. Control: it does not."""
    check_double_charge(cluster, None if control else "annotate")


@register_case
def run_race_after_many_words(cluster, control):
    """An endpoint has served 40 users whose ids are words, and then loses a deposit. Control: it has served 4."""
    cluster.start_standard(controller_count=1)
    word = next(cluster.words)
    for index in range(4 if control else 40):
        cluster.send_race(f"deposit{word}", f"balance{word}", amounts=(7,), key_id="user" + chr(97 + index // 26) + chr(97 + index % 26))
    cluster.send_race(f"deposit{word}", f"balance{word}", key_id="zoe")
    if not cluster.wait_for_state(f"balance{word}", "confirmed", timeout_seconds=60):
        cluster.add_violation(f"no report: {[(finding['state'], finding['reason']) for finding in cluster.list_findings()]}")


def check_other_service(cluster, registry, image_race_count):
    """Plants races in `wallet`, which has an image, and then one in `refunds`, which has a command and needs no registry."""
    cluster.write_configuration(services=dict(wallet=registry.entry, refunds=cluster.create_entry()))
    cluster.start_standard(controller_count=1)
    cluster.start_instance("r0", service="refunds")
    cluster.plant_lost_updates(image_race_count)
    time.sleep(10)
    cluster.send_race("buy", "stock", amounts=(70, 80), instances=("r0", "r0"))
    if not cluster.wait_for_state("stock", "confirmed", timeout_seconds=320):
        status = cluster.get_json("/api/v1/status")
        cluster.add_violation(f"the oversell in `refunds` has no report after 320 s; queue {status['replay_queue']}; alerts {status['alerts']}")
    cluster.log([(finding["state"], finding["resources"][:1], finding["reason"][:150]) for finding in cluster.list_findings()])
    cluster.log(cluster.list_alerts())


@register_case
def run_silent_registry(cluster, control):
    """Held. One service's registry accepts connections and never answers. Another service has a race. Control: the registry answers."""
    registry = start_registry(cluster)
    registry.intercept_connection = lambda: not control and not time.sleep(900)
    check_other_service(cluster, registry, 4)


@register_case
def run_slow_layer(cluster, control):
    """The first download of a layer gets 20 KiB/s, and any later one is fast. Another service has a race. Control: all are fast."""
    registry, downloads = start_registry(cluster), []

    def send_slowly(handler, content):
        downloads.append(time.time())
        cluster.log(f"layer download {len(downloads)} of {len(content)} bytes")
        if control or len(downloads) > 1:
            return False
        handler.send_headers(200, len(content), "application/octet-stream")
        for offset in range(0, len(content), 20480):
            handler.wfile.write(content[offset:offset + 20480])
            time.sleep(1)
        return True
    registry.intercept_layer = send_slowly
    check_other_service(cluster, registry, 4)


@register_case
def run_truncated_layer(cluster, control):
    """Held: the registry closes each layer download halfway, until a race has a verdict or 90 s have passed. Control: it does not."""
    registry, failing = start_registry(cluster), not control

    def send_half(handler, content):
        if not failing:
            return False
        handler.send_headers(200, len(content), "application/octet-stream")
        handler.wfile.write(content[:len(content) // 2])
        handler.close_connection = True
        cluster.log("closed a layer download halfway")
        return True
    registry.intercept_layer = send_half
    cluster.write_configuration(services=dict(wallet=registry.entry))
    cluster.start_standard(controller_count=1)
    prefix, = cluster.plant_lost_updates(1)
    wait_until(lambda: any(finding["state"] in ("inconclusive", "confirmed") for finding in cluster.list_findings() or []), 90)
    failing = False
    if not cluster.wait_for_state(prefix, "confirmed", timeout_seconds=120):
        cluster.add_violation(f"120 s after the registry's recovery: {[(finding['state'], finding['reason']) for finding in cluster.list_findings()]}")


def start_separate_roles(cluster, controller_count=1):
    cluster.controllers = [f"c{number}" for number in range(1, controller_count + 1)]
    for name, role in (dict.fromkeys(cluster.controllers, "controller") | dict(k1="collector", k2="collector", s1="sandbox")).items():
        cluster.define_node(name, role)
    cluster.start_defined()


def restore_controllers(cluster, backup):
    """Kills all controllers, and starts them on `backup`, or on their own disks if it is None."""
    cluster.stop_nodes(*cluster.controllers, signal_number=signal.SIGKILL)
    for name in cluster.controllers:
        if backup:
            install_backup(cluster, name, backup)
        cluster.start_node(name)
    require(cluster.wait_until_ready(*cluster.controllers), "the controllers are not ready")


def describe_findings(cluster):
    return [(finding["id"], finding["state"], finding["resources"], finding["reason"][:100]) for finding in cluster.list_findings() or []]


@register_case
def run_restore_during_replay(cluster, control):
    """Held. All controllers are restored while a worker replays a lost view count. An oversell follows. Control: the worker restarts at the restore."""
    entry = cluster.create_entry()
    entry["env"]["STARTUP_SECONDS"] = "15"
    cluster.write_configuration(services=dict(wallet=entry), webhook=dict(url=cluster.webhook.get_url("/all")))
    start_separate_roles(cluster)
    backup = back_up_running(cluster, "c1")
    cluster.send_race("view", "views")
    require(wait_until(lambda: cluster.get_json("/api/v1/status")["replay_queue"]["running"], 60), "no replay started")
    cluster.log(describe_findings(cluster))
    if control:
        cluster.stop_nodes("s1")
        cluster.start_node("s1")
    restore_controllers(cluster, backup)
    cluster.send_race("buy", "stock", amounts=(70, 80))
    require(cluster.call_redis("GET stock:1001") == "-50", "the stock was not oversold")
    previous, deadline = None, time.time() + 305
    while time.time() < deadline and not cluster.webhook.list_accepted("/all"):
        if (current := describe_findings(cluster)) != previous:
            cluster.log(previous := current)
        time.sleep(1)
    if not any(post["body"]["resources"][0].startswith("stock") for post in cluster.webhook.list_accepted("/all")):
        cluster.add_violation(f"the oversell after the restore has no report after 305 s: {previous}; queue {cluster.get_json('/api/v1/status')['replay_queue']}; alerts {cluster.list_alerts()}")


def check_decisions(cluster, outcome_id, counts):
    """Writes numbered decisions. A read must show the last acknowledged one, or one without an acknowledgement."""
    unacknowledged, acknowledged = set(), None
    for number in itertools.count():
        if not cluster.running:
            return
        names = cluster.list_running()
        body = json.dumps(dict(decision="bug", reason=f"number {number}"))
        if cluster.send_request(cluster.ports[random.choice(names)], "PUT", f"/api/v1/decisions/{outcome_id}", body, timeout=3)[0] // 100 == 2:
            acknowledged = f"number {number}"
            counts["writes"] += 1
        else:
            unacknowledged.add(f"number {number}")
        status, reply = cluster.send_request(cluster.ports[random.choice(names)], "GET", "/api/v1/decisions", timeout=3)
        if status == 200 and acknowledged:
            counts["reads"] += 1
            shown = next((decision["reason"] for decision in json.loads(reply)), None)
            if shown != acknowledged and shown not in unacknowledged:
                cluster.add_violation(f"the decision is {shown}, and {acknowledged} was acknowledged")
        time.sleep(0.1)


@register_case
def run_voter_soak(cluster, control):
    """Held: five controllers under kills, pauses, empty disks, old backups, and changes of voters with a failing leader. SEED and SECONDS_OF_FAULTS select the run."""
    generator, counts = random.Random(int(os.environ.get("SEED", 1))), dict(writes=0, reads=0, faults=0)
    cluster.start_standard(controller_count=5)
    prefixes = cluster.plant_lost_updates(2)
    report = require(cluster.wait_for_state(prefixes[0], "confirmed"), "no report")
    require(cluster.wait_for_state(prefixes[1], "confirmed"), "no report")
    start_thread(check_decisions, cluster, report["outcome_id"], counts)
    backups, deleted = [back_up_running(cluster, "c1")], []
    numbers, deadline = itertools.count(6), time.time() + int(os.environ.get("SECONDS_OF_FAULTS", 420))

    def kill_and_restart(*names, prepare=lambda name: None):
        cluster.stop_nodes(*names, signal_number=signal.SIGKILL)
        for name in names:
            prepare(name)
            cluster.start_node(name)

    def run_under_fault(*arguments):
        leader, results = cluster.find_leader(), []
        thread = start_thread(lambda: results.append(cluster.run_command(*arguments)))
        time.sleep(generator.uniform(0.3, 2))
        kill_and_restart(leader)
        thread.join()
        if results[0].returncode and not wait_until(lambda: (result := cluster.run_command(*arguments)).returncode == 0 or "no node has" in result.stderr or "no finding has" in result.stderr, 90, 3):
            cluster.add_violation(f"{arguments} keeps failing")

    while time.time() < deadline and not cluster.violations:
        kind = generator.choice(["kill", "pause", "empty", "backup", "backup", "voter", "voter", "voter", "delete"])
        names = list({cluster.find_leader() if generator.random() < 0.6 else generator.choice(cluster.controllers), generator.choice(cluster.controllers)})
        cluster.log(f"FAULT {kind} {names}, {counts}")
        counts["faults"] += 1
        prefixes += cluster.plant_lost_updates(1)
        if kind == "kill":
            kill_and_restart(*names)
        elif kind == "pause":
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for name in names:
                    cluster.nodes[name].send_signal(signal_number)
                time.sleep(7)
        elif kind == "empty":
            kill_and_restart(*names, prepare=lambda name: shutil.rmtree(cluster.directory / name / "controller"))
        elif kind == "backup":
            kill_and_restart(*names, prepare=lambda name: install_backup(cluster, name, generator.choice(backups)))
        elif kind == "delete":
            if len(prefixes) > 4 and (found := cluster.find_report(prefixes[1])):
                run_under_fault("delete", found["id"])
                deleted.append(prefixes.pop(1))
        elif len(cluster.controllers) == 5:
            name = names[0]
            run_under_fault("nodes", "drain", name)
            cluster.wait_until_ready(*cluster.controllers)
            backups.append(back_up_running(cluster, name))
            cluster.stop_nodes(name)
            cluster.controllers.remove(name)
            run_checked(cluster, "nodes", "remove", name)
        elif len(cluster.ports) < 14:
            name = f"c{next(numbers)}"
            cluster.define_node(name, "collector,controller")
            cluster.start_node(name)
            wait_until(lambda: get_node_states(cluster).get(name) == "up", 90)
            run_under_fault("nodes", "promote", name)
            cluster.controllers.append(name)
        if not cluster.wait_until_ready(*cluster.controllers, timeout_seconds=150):
            log_readiness(cluster)
            cluster.add_violation(f"not ready 150 s after {kind} of {names}")
        elif sorted(voters := list_voters(cluster, cluster.find_leader())) != sorted(cluster.controllers):
            cluster.add_violation(f"the voters are {voters}, and the list is {cluster.controllers}")
    for prefix in [] if cluster.violations else prefixes:
        found = cluster.wait_for_state(prefix, "confirmed", timeout_seconds=60)
        if not found or cluster.send_request(cluster.ports[cluster.controllers[0]], "GET", f"/api/v1/findings/{found['id']}/bundle")[0] != 200:
            cluster.add_violation(f"{prefix} has no report with a bundle: {[entry for entry in describe_findings(cluster) if prefix in str(entry)]}")
    for prefix in filter(cluster.find_report, deleted):
        cluster.add_violation(f"the deleted report on {prefix} has returned")
    cluster.log(f"{counts}, {len(prefixes)} races, {len(deleted)} deletions, alerts {cluster.list_alerts()}")


@register_case
def run_drain_without_peer(cluster, control):
    """Of three collectors, k3 is down when k1 is drained. A race follows. Control: k3 is up."""
    cluster.controllers = ["c1"]
    for name, role in dict(c1="controller", k1="collector", k2="collector", k3="collector", s1="sandbox").items():
        cluster.define_node(name, role)
    cluster.start_defined()
    if not control:
        cluster.stop_nodes("k3", signal_number=signal.SIGKILL)
        time.sleep(6)
    result = cluster.run_command("nodes", "drain", "k1", "--timeout-seconds", 25)
    if result.returncode == 0 and not control:
        cluster.add_violation("k1 is drained, and only k2 holds its batches")
    cluster.send_race("buy", "stock", amounts=(70, 80))
    if not cluster.wait_for_state("stock", "confirmed", timeout_seconds=60):
        cluster.add_violation(f"no report with two running collectors: {describe_findings(cluster)}")
    cluster.log(cluster.run_command("status").stdout)


@register_case
def run_crash_beside_drained(cluster, control):
    """Of three collectors, k1 is drained and still runs when k3 is killed. A race follows. Control: k1 is not drained."""
    cluster.controllers = ["c1"]
    for name, role in dict(c1="controller", k1="collector", k2="collector", k3="collector", s1="sandbox").items():
        cluster.define_node(name, role)
    cluster.start_defined()
    if not control:
        run_checked(cluster, "nodes", "drain", "k1")
    cluster.stop_nodes("k3", signal_number=signal.SIGKILL)
    time.sleep(10)
    cluster.send_race("buy", "stock", amounts=(70, 80))
    if not cluster.wait_for_state("stock", "confirmed", timeout_seconds=90):
        cluster.add_violation(f"no report with two running collectors: {describe_findings(cluster)}; {cluster.list_alerts()}")


@register_case
def run_restore_after_deploy(cluster, control):
    """w1 replaces the instance w0 after a backup. All machines are then lost. The controller is restored, beside collectors with new ids. Control: the backup follows the deploy."""
    start_separate_roles(cluster)
    time.sleep(3)
    backup = None if control else back_up_running(cluster, "c1")
    cluster.start_instance("w1")
    cluster.instances["w0"][1].terminate()
    cluster.instances["w0"][1].wait()
    time.sleep(10)
    backup = backup or back_up_running(cluster, "c1")
    cluster.stop_nodes("k1", "k2", "c1", signal_number=signal.SIGKILL)
    for name in ("k1", "k2"):
        successor = name + "b"
        cluster.ports[successor], cluster.roles[successor], cluster.options[successor] = cluster.ports.pop(name), "collector", ()
        cluster.start_node(successor)
    restore_controllers(cluster, backup)
    time.sleep(30)
    cluster.send_race("buy", "stock", amounts=(70, 80), instances=("w1", "w1"))
    if not cluster.wait_for_state("stock", "confirmed", timeout_seconds=90):
        cluster.add_violation(f"no report: {describe_findings(cluster)}; alerts {cluster.list_alerts()}")
    cluster.run_command("emitters", "list")


@register_case
def run_rejoin_after_removal(cluster, control):
    """Held. c3 is removed, erased and started with the list that includes it. Control: it starts outside the list and is promoted."""
    cluster.start_standard(instance=False)
    cluster.stop_nodes("c3", signal_number=signal.SIGKILL)
    run_checked(cluster, "nodes", "remove", "c3")
    shutil.rmtree(cluster.directory / "c3")
    cluster.start_node("c3", controllers=["c1", "c2"] if control else None)
    ready = not control and cluster.wait_until_ready("c3", timeout_seconds=40)
    log_readiness(cluster)
    cluster.log(f"{get_node_states(cluster, ['c1'])}, alerts {cluster.list_alerts()}")
    if ready and "c3" not in list_voters(cluster, "c1"):
        cluster.add_violation("c3 is ready without a vote")
    wait_until(lambda: get_node_states(cluster).get("c3") == "up", 60)
    if cluster.run_command("nodes", "promote", "c3").returncode or not cluster.wait_until_ready("c3"):
        cluster.add_violation("c3 cannot be promoted")


@register_case
def run_decisions_round_trip(cluster, control):
    """Held: the output of `decisions` is a valid configuration for any reason text."""
    cluster.start_standard(controller_count=1)
    prefix, = cluster.plant_lost_updates(1)
    report = require(cluster.wait_for_state(prefix, "confirmed"), "no report")
    base = "services: " + json.dumps(dict(wallet=cluster.create_entry())) + "\n"
    path, port = f"/api/v1/decisions/{report['outcome_id']}", cluster.ports["c1"]
    for reason in ["", 'a: "b" # c\\', "line\r\nnext\ttab", "caf\u00e9 \U0001f600", "null", "a\u2028b\u0085c", "a\u007fb\u0092c", "${HOME}"]:
        require(cluster.send_request(port, "PUT", path, json.dumps(dict(decision="acceptable", reason=reason)))[0] // 100 == 2, "PUT failed")
        cluster.configuration.write_text(base + cluster.run_command("decisions").stdout)
        status, body = cluster.send_request(port, "POST", "/api/v1/configuration/reload", "")
        shown = [(decision["decision"], decision["reason"]) for decision in cluster.get_json("/api/v1/decisions")]
        if status != 204 or shown != [("acceptable", reason)]:
            cluster.add_violation(f"reason {reason!r}: reload answers {status} {body}, and the decisions are {shown}")
        cluster.configuration.write_text(base)
        cluster.send_request(port, "POST", "/api/v1/configuration/reload", "")


@register_case
def run_credentials_renewal(cluster, control):
    """Held: renews the certificate, replaces the admin and reader tokens, and restarts one node at a time, with a race at each step."""
    cluster.credentials = cluster.directory / "credentials"
    run_checked(cluster, "credentials", "create", "--output", cluster.credentials, "--hosts", HOST)
    cluster.start_standard()
    for name in ("admin.token", "reader.token"):
        (cluster.credentials / name).unlink()
    run_checked(cluster, "credentials", "create", "--output", cluster.credentials, "--hosts", HOST)
    prefixes = []
    for name in cluster.ports:
        prefixes += cluster.plant_lost_updates(1)
        if not cluster.restart_node(name):
            cluster.add_violation(f"{name} is not ready")
    for prefix in prefixes:
        if not cluster.wait_for_state(prefix, "confirmed"):
            cluster.add_violation(f"{prefix} has no report")
    cluster.log(cluster.run_command("status").stdout)


def list_segments(backup):
    """Returns the first and last index of each log segment. The last is None for the open one."""
    matches = [re.fullmatch(r"log_(?:inprogress_)?(\d+)(?:-(\d+))?", path.name) for path in backup.glob("raft/*/current/log_*")]
    return sorted(((int(match[1]), match[2] and int(match[2])) for match in matches), key=lambda segment: segment[0])


@register_case
def run_backup_during_snapshot(cluster, control):
    """The documented loop copies a running controller, and stalls for 4 s as on a slow disk. A `delete` causes a snapshot meanwhile. Control: no `delete`."""
    cluster.start_standard()
    prefix, other_prefix = cluster.plant_lost_updates(2)
    report, other_report = (require(cluster.wait_for_state(each, "confirmed"), "no report") for each in (prefix, other_prefix))
    cluster.stop_nodes("s1")
    leader, source, backup = cluster.find_leader(), cluster.directory / "c1/controller", cluster.directory / "backup"
    body = json.dumps(dict(decision="bug", reason="\u8a18" * 1000))

    def write_decisions():  # stands for a busy cluster's log traffic
        while cluster.running and len(list_segments(source)) < 3:
            cluster.send_request(cluster.ports[leader], "PUT", f"/api/v1/decisions/{report['outcome_id']}", body)
    for thread in [start_thread(write_decisions) for _ in range(12)]:
        thread.join()
    loop = 'for part in blobs raft blobs; do cp -au "$DATA_DIR/controller/$part" "$NEW_BACKUP_DIR/"; done'
    oldest, second = list_segments(source)[:2]
    inodes = [next(source.glob(f"raft/*/current/log_{first}-*")).stat().st_ino for first, _ in (oldest, second)]
    require(inodes[0] < inodes[1], "cp copies by inode number, and the second segment has the lower one; run the case again")
    for attempt in itertools.count():
        require(attempt < 50, "cp does not copy the oldest segment first")
        shutil.rmtree(backup, ignore_errors=True)
        backup.mkdir()
        process = cluster.launch_process("cp", ["bash", "-c", loop], DATA_DIR=str(source.parent), NEW_BACKUP_DIR=str(backup))
        wait_until(lambda: oldest in list_segments(backup), 10, 0.0005)
        os.killpg(process.pid, signal.SIGSTOP)
        time.sleep(0.2)
        if second not in list_segments(backup):
            break
        os.killpg(process.pid, signal.SIGCONT)
        process.wait()
    if not control:
        run_checked(cluster, "delete", other_report["id"])
    time.sleep(4 if control else 2)
    os.killpg(process.pid, signal.SIGCONT)
    process.wait()
    cluster.log((cluster.directory / "cp.log").read_text())
    cluster.log(f"the backup has {sorted(path.name for path in backup.glob('raft/*/*/*'))}")
    cluster.stop_nodes(*cluster.controllers, signal_number=signal.SIGKILL)
    for name in cluster.controllers:
        install_backup(cluster, name, backup)
        cluster.start_node(name)
    wait_until(lambda: not cluster.list_running() or all(map(cluster.is_ready, cluster.controllers)), 120)
    if not cluster.find_report(prefix):
        cluster.add_violation(f"the backup loop exited {process.returncode}; after the restore, the running controllers are {cluster.list_running()}, and no report is listed: "
                              + (cluster.directory / "c1.log").read_text().splitlines()[-1][:600])


@register_case
def run_restart_with_invalid_include(cluster, control):
    """One team's included file gets an unknown key, and the running nodes keep the previous configuration. c1 then crashes and restarts. Control: the file is valid."""
    team_file = cluster.directory / "teams/b.yaml"
    team_file.parent.mkdir()
    team_file.write_text("services: {}\n")
    cluster.write_configuration(include=["teams/*.yaml"])
    cluster.start_standard(instance=False)
    team_file.write_text("services: {}\n" + ("suppressions: []\n" if control else "supressions: []\n"))
    time.sleep(5)
    require(all(map(cluster.is_ready, cluster.ports)), "a node is not ready before the crash")
    cluster.stop_nodes("c1", signal_number=signal.SIGKILL)
    cluster.start_node("c1")
    wait_until(lambda: cluster.nodes["c1"].poll() is not None or cluster.is_ready("c1"), 120)
    if cluster.nodes["c1"].poll() is not None:
        cluster.add_violation(f"c1 exits {cluster.nodes['c1'].returncode}: {(cluster.directory / 'c1.log').read_text().splitlines()[-1]}")


@register_case
def run_charge_after_refunded_charges(cluster, control):
    """For 340 s, each double charge is refunded at once, which is an anomaly. The last is never refunded. Control: for 40 s."""
    gateway = start_gateway(cluster)
    cluster.write_configuration(dependencies=[dict(match="POST */v1/charges", kind="effect")], webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard(controller_count=1)
    deadline = time.time() + (40 if control else 340)
    while time.time() < deadline:
        invoice_id = cluster.send_race("pay", "invoice", amounts=(2500, 2500))
        require(cluster.send_request(cluster.service_port, "POST", f"/refund/{invoice_id}", "0")[0] == 200, "/refund failed")
        time.sleep(8)
    require(cluster.wait_for_state("invoice", "anomaly"), "the refunded duplicates are no anomaly")
    cluster.log(cluster.get_json("/api/v1/status")["replay_queue"])
    gateway.calls.clear()
    cluster.send_race("pay", "invoice", amounts=(2500, 2500))
    require(len(gateway.calls) == 2, "the invoice was not charged twice")
    if not wait_until(lambda: cluster.webhook.list_accepted("/all"), 305):
        cluster.add_violation(f"the unrefunded double charge has no report after 305 s: {describe_findings(cluster)}; queue {cluster.get_json('/api/v1/status')['replay_queue']}; alerts {cluster.list_alerts()}")


@register_case
def run_decision_covers_other_host(cluster, control):
    """An owner accepts a duplicate charge of loyalty points. The same endpoint then charges a card twice at another host. Control: the two hosts' paths differ."""
    gateway, points = start_gateway(cluster), start_gateway(cluster, "POINTS_PORT", 48)
    cluster.service_environment["POINTS_PATH"] = "/v1/debits" if control else "/v1/charges"
    cluster.write_configuration(dependencies=[dict(match=f"POST */v1/{route}", kind="effect") for route in ("charges", "debits")], webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard(controller_count=1)
    cluster.send_race("order", "order", amounts=(20, 20))
    report = require(cluster.wait_for_state("order", "confirmed"), "the duplicate points have no report")
    run_checked(cluster, "decide", report["id"], "acceptable", "--reason", "Points are cheap")
    for _ in range(4):
        cluster.send_race("order", "order", amounts=(2500, 2500))
        time.sleep(15)
    require((len(points.calls), len(gateway.calls)) == (2, 8), "the cards were not charged twice")
    is_reported = lambda: any(finding["state"] == "confirmed" for finding in cluster.list_findings())
    if not wait_until(is_reported, 90):
        cluster.add_violation(f"four double card charges have no report: {describe_findings(cluster)}")
    cluster.log(cluster.get_json("/api/v1/decisions"))
