"""Upgrades from 16e159c7, and decisions on a run with two harms. Flows and labels are model-labelled."""
import itertools
import json
import random
import signal
import time

from cases import register_case
from harness import require, start_thread, wait_until
from stubs import start_gateway

EFFECTS = [dict(match="POST */v1/charges", kind="effect")]


def log_findings(cluster):
    for finding in cluster.list_findings() or []:
        cluster.log(f"  {finding['id']} {finding['state']} {finding['severity']} {finding['resources'][:1]} {finding.get('outcome_id')} {finding['reason'][:250]}")


def restart_instance(cluster, product=None):
    cluster.instances["w0"][1].terminate()
    cluster.instances["w0"][1].wait()
    cluster.start_instance("w0", product=product)


def send_races(cluster):
    cluster.send_race("depositgp", "balancegp")
    cluster.send_race("buy", "stock", amounts=(70, 80))
    cluster.send_race("seat", "seats")
    cluster.send_race("view", "views")
    cluster.send_race("pay", "invoice", amounts=(2500, 2500))


@register_case
def run_upgrade_with_decisions(cluster, control):
    """Five decided findings and their bundles pass through an upgrade with one rollback, and a new race at each step. Control: no rollback."""
    previous = cluster.previous_product
    start_gateway(cluster)
    sections = dict(dependencies=EFFECTS, webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.write_configuration(**sections)
    cluster.start_standard(previous)
    send_races(cluster)
    prefixes = ("balancegp", "stock", "seats", "views", "invoice")
    next(cluster.words)
    reports = {prefix: require(cluster.wait_for_state(prefix, "confirmed", "anomaly"), "no finding") for prefix in prefixes}
    (cluster.directory / "bundles").mkdir()
    for prefix, report in reports.items():
        cluster.run_command("export", report["id"], "--output", f"bundles/{prefix}.bundle", product=previous)
        cluster.run_command("decide", report["id"], "bug" if prefix in ("seats", "views") else "acceptable", product=previous)
    log_findings(cluster)
    expected = {prefix: cluster.find_report(prefix)["state"] for prefix in prefixes}
    planted = []
    steps = [("s1", None), ("c1", None), ("c2", None)]
    if not control:
        steps += [("c2", previous), ("c1", previous), ("c1", None), ("c2", None)]
    for name, product in [*steps, ("c3", None)]:
        planted += cluster.plant_lost_updates(1)
        if not cluster.restart_node(name, product):
            cluster.add_violation(f"{name} is not ready on {product}")
        cluster.log(f"leader {cluster.find_leader()}, alerts {cluster.list_alerts()}")
    old_agent_id = cluster.send_race("buy", "stock", amounts=(70, 80))
    time.sleep(5)
    restart_instance(cluster)
    for prefix in planted:
        if not cluster.wait_for_state(prefix, "confirmed", timeout_seconds=90):
            cluster.add_violation(f"{prefix} has no report")
    time.sleep(10)
    post_count = len(cluster.webhook.posts)
    for _ in range(4):
        send_races(cluster)
        time.sleep(10)
    cluster.service_environment["RELEASE"] = "2"
    cluster.write_configuration(**sections)
    time.sleep(60)
    log_findings(cluster)
    for prefix in prefixes:
        if (state := cluster.find_report(prefix)["state"]) != expected[prefix]:
            cluster.add_violation(f"{prefix} was {expected[prefix]} and is {state}")
    if posts := [post["delivery"] for post in cluster.webhook.posts[post_count:]]:
        cluster.add_violation(f"known reports were posted again: {posts}")
    for prefix, report in reports.items():
        cluster.run_command("decide", report["id"], "undecided")
    log_findings(cluster)
    for prefix, report in reports.items():
        if (state := cluster.find_report(prefix)["state"]) != report["state"]:
            cluster.add_violation(f"without its decision, {prefix} was {report['state']} and is {state}")
    cluster.stop_nodes(*cluster.ports)
    result = cluster.run_command("replay", "bundles", "--config", cluster.configuration, "--json")
    for rerun in json.loads(result.stdout):
        if rerun["result"] != "reproduced":
            cluster.add_violation(f"an old bundle on the unchanged build: {rerun['id']} {rerun['result']} {rerun['reason']}")


@register_case
def run_refund_before_upgrade(cluster, control):
    """A refunded duplicate is an anomaly on 16e159c7. After its events have left the log, the node is upgraded and the anomaly retried. Control: this release throughout."""
    previous = None if control else cluster.previous_product
    gateway = start_gateway(cluster)
    cluster.write_configuration(dependencies=EFFECTS, webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard(previous, controller_count=1)
    invoice_id = cluster.send_race("pay", "invoice", amounts=(2500, 2500))
    require(cluster.send_request(cluster.service_port, "POST", f"/refund/{invoice_id}", "0")[0] == 200, "/refund failed")
    anomaly = require(cluster.wait_for_state("invoice", "anomaly"), "no anomaly")
    time.sleep(170)
    for name in ("s1", "c1"):
        require(cluster.restart_node(name), f"{name} is not ready")
        cluster.run_command("retry", anomaly["id"])
        time.sleep(30)
        log_findings(cluster)
        if cluster.webhook.posts:
            cluster.add_violation(f"the refunded duplicate was posted after the upgrade of {name}; gateway calls {gateway.calls}")
            return


def send_top_ups(cluster):
    key_id = cluster.send_race("topup", "unused")
    balance = cluster.call_redis(f"GET wallet:{key_id}")
    require(balance != "37", "production lost no update")
    cluster.log(f"production: wallet:{key_id} has {balance}, expected 37")


@register_case
def run_accepted_bonus_hides_loss(cluster, control):
    """A top-up loses money and grants a bonus twice. The owner accepts the duplicate bonus. Control: later top-ups are of existing wallets, and get no bonus."""
    start_gateway(cluster)
    cluster.write_configuration(dependencies=EFFECTS, webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard(controller_count=1)
    send_top_ups(cluster)
    report = require(cluster.wait_for_state("wallet", "confirmed"), "no report")
    require(report["harm"] == "duplicate_effect", "the report is not the duplicate bonus")
    cluster.run_command("decide", report["id"], "acceptable", "--reason", "A second bonus is cheap")
    for _ in range(6):
        cluster.send_race("topup", "wallet") if control else send_top_ups(cluster)
        time.sleep(15)
    if not wait_until(lambda: any(finding["state"] in ("confirmed", "anomaly") for finding in cluster.list_findings()), 215):
        cluster.add_violation("seven lost top-ups have no report and no anomaly after five minutes")
    log_findings(cluster)


@register_case
def run_accepted_bonus_fixes_loss(cluster, control):
    """A lost top-up is reported. The bonus is then declared as an effect, its duplicate is accepted, and a variable changes. Control: it is not accepted."""
    start_gateway(cluster)
    sections = dict(webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.write_configuration(**sections)
    cluster.start_standard(controller_count=1)
    send_top_ups(cluster)
    report = require(cluster.wait_for_state("wallet", "confirmed", "anomaly"), "no report")
    require(report["harm"] == "lost_update", "the report is not the lost update")
    cluster.write_configuration(dependencies=EFFECTS, **sections)
    duplicate = require(wait_until(lambda: next((finding for finding in cluster.list_findings() if finding["harm"] == "duplicate_effect" and "minimized" not in finding["reason"]), None), 120), "no duplicate")
    if not control:
        cluster.run_command("decide", duplicate["outcome_id"], "acceptable", "--reason", "A second bonus is cheap")
    cluster.service_environment["RELEASE"] = "2"
    cluster.write_configuration(dependencies=EFFECTS, **sections)
    wait_until(lambda: all(finding["state"] != "confirmed" for finding in cluster.list_findings()), 75)
    log_findings(cluster)
    cluster.log("\n".join(line for line in cluster.run_command("show", report["id"]).stdout.splitlines() if line.startswith("rp-")))
    if (state := cluster.find_report("wallet")["state"]) != "confirmed":
        cluster.add_violation(f"nobody accepted the lost update and the jar is unchanged, but the finding is {state}")
    send_top_ups(cluster)


def check_mixed_releases(cluster, node_product, agent_products):
    start_gateway(cluster)
    cluster.write_configuration(dependencies=EFFECTS)
    cluster.start_standard(node_product, controller_count=1, instance=False)
    for name, product in zip(("w0", "w1"), agent_products):
        cluster.start_instance(name, product=product)
    expected = dict(balancegp="confirmed", stock="confirmed", seats="anomaly", views="anomaly", invoice="confirmed")
    for (prefix, state), handler, amounts in zip(expected.items(), ("depositgp", "buy", "seat", "view", "pay"), ((7, 30), (70, 80), (1, 1), (1, 1), (25, 25))):
        cluster.send_race(handler, prefix, amounts=amounts, instances=("w0", "w1"))
    for prefix, state in expected.items():
        if not cluster.wait_for_state(prefix, state, timeout_seconds=60):
            cluster.add_violation(f"{prefix} is not {state}")
    log_findings(cluster)
    cluster.log(cluster.list_alerts())


@register_case
def run_mixed_agents(cluster, control):
    """Races between an old and a new agent, on upgraded nodes. Control: two new agents."""
    check_mixed_releases(cluster, None, (None if control else cluster.previous_product, None))


@register_case
def run_new_agents_after_downgrade(cluster, control):
    """Races between new agents, on nodes of 16e159c7. Control: old agents."""
    check_mixed_releases(cluster, cluster.previous_product, (cluster.previous_product if control else None,) * 2)


def check_decisions(cluster, outcome_id, counts):
    """Writes a decision at one node and reads it at another. A write that was not acknowledged may apply later."""
    acknowledged, unacknowledged = None, set()
    for number in itertools.count():
        if counts["stopped"]:
            return
        names, reason = cluster.list_running(), f"number {number}"
        if cluster.send_request(cluster.ports[random.choice(names)], "PUT", f"/api/v1/decisions/{outcome_id}", json.dumps(dict(decision="bug", reason=reason)), timeout=4)[0] // 100 == 2:
            acknowledged = reason
            counts["writes"] += 1
        else:
            unacknowledged.add(reason)
        status, reply = cluster.send_request(cluster.ports[random.choice(names)], "GET", "/api/v1/decisions", timeout=4)
        if status == 200 and acknowledged:
            counts["reads"] += 1
            shown = next((decision["reason"] for decision in json.loads(reply)), None)
            if shown != acknowledged and shown not in unacknowledged:
                cluster.add_violation(f"the decision is {shown}, and {acknowledged} was acknowledged")
        time.sleep(0.2)


@register_case
def run_five_controllers_upgrade(cluster, control):
    """Five controllers are upgraded while leaders are killed, c6 replaces c5, and decisions are written. c2 is then rolled back. Control: no kills."""
    previous = cluster.previous_product
    cluster.write_configuration(webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard(previous, controller_count=5)
    products = dict.fromkeys(cluster.ports, previous)
    planted = cluster.plant_lost_updates(1)
    report = require(cluster.wait_for_state(planted[0], "confirmed"), "no report")
    counts = dict(writes=0, reads=0, stopped=False)
    start_thread(check_decisions, cluster, report["outcome_id"], counts)

    def kill_leader():
        planted.extend(cluster.plant_lost_updates(1))
        time.sleep(1)
        if not control:
            leader = cluster.find_leader()
            cluster.stop_nodes(leader, signal_number=signal.SIGKILL)
            cluster.start_node(leader, products[leader])
            if not cluster.wait_until_ready(leader):
                cluster.add_violation(f"{leader} is not ready after a kill")

    def run_checked(*arguments):
        if cluster.run_command(*arguments).returncode:
            cluster.add_violation(f"{arguments} failed")

    for name in ("s1", "c1", "c2", "c3", "c4"):
        products[name] = None
        planted.extend(cluster.plant_lost_updates(1))
        if not cluster.restart_node(name):
            cluster.add_violation(f"{name} is not ready")
        kill_leader()
    cluster.define_node("c6", "collector,controller")
    products["c6"] = None
    cluster.start_node("c6")
    wait_until(lambda: any(node["id"] == "c6" for node in (cluster.get_json("/api/v1/status") or {}).get("nodes", [])), 60)
    run_checked("nodes", "promote", "c6")
    cluster.controllers.append("c6")
    run_checked("nodes", "drain", "c5")
    cluster.stop_nodes("c5")
    cluster.controllers.remove("c5")
    run_checked("nodes", "remove", "c5")
    kill_leader()
    require(wait_until(lambda: (cluster.get_json("/api/v1/revision") or {}).get("revision") is not None, 60), "format 5 did not start")
    cluster.stop_nodes("c2")
    cluster.start_node("c2", previous)
    time.sleep(20)
    cluster.log(f"rolled back: exit {cluster.nodes['c2'].poll()}, ready {cluster.is_ready('c2')}: {(cluster.directory / 'c2.log').read_text()[-600:]}")
    if cluster.nodes["c2"].poll() is None:
        cluster.stop_nodes("c2")
    cluster.start_node("c2")
    if not cluster.wait_until_ready("c2"):
        cluster.add_violation("c2 is not ready after its rollback was undone")
    kill_leader()
    for prefix in planted:
        if not (found := cluster.wait_for_state(prefix, "confirmed", timeout_seconds=60)) or cluster.send_request(cluster.ports["c6"], "GET", f"/api/v1/findings/{found['id']}/bundle")[0] != 200:
            cluster.add_violation(f"{prefix} has no report or no bundle")
    counts["stopped"] = True
    time.sleep(10)
    cluster.log(f"{counts}; {len(planted)} races, {len({post['delivery'] for post in cluster.webhook.posts})} deliveries; alerts {cluster.list_alerts()}; {cluster.get_json('/api/v1/status').get('events')}")


@register_case
def run_emitter_token_rotation(cluster, control):
    """Nodes restart with a new certificate and emitter token while w0 has the old token and w1 the new one. Control: the token stays."""
    cluster.run_command("credentials", "create", "--output", "credentials", "--hosts", "localhost")
    cluster.credentials = cluster.directory / "credentials"
    cluster.start_standard()
    if not control:
        (cluster.credentials / "emitter.token").unlink()
    cluster.run_command("credentials", "create", "--output", "credentials", "--hosts", "localhost")
    planted = []
    for name in cluster.controllers:
        if name == "c3":
            time.sleep(5)
            cluster.instances["w0"][1].terminate()
        if not cluster.restart_node(name):
            cluster.add_violation(f"{name} is not ready")
        if name == "c1":
            cluster.start_instance("w1")
        for instances in [("w1", "w1")] + ([] if name == "c3" else [("w0", "w0"), ("w0", "w1")]):
            word = next(cluster.words)
            cluster.send_race(f"deposit{word}", f"balance{word}", instances=instances)
            planted.append(f"balance{word}")
        time.sleep(10)
        cluster.log(cluster.list_alerts())
    for prefix in planted:
        if not cluster.wait_for_state(prefix, "confirmed", timeout_seconds=20):
            cluster.add_violation(f"{prefix} has no report")
    log_findings(cluster)
    cluster.log(cluster.get_json("/api/v1/status")["events"])


@register_case
def run_charge_queued_in_upgrade(cluster, control):
    """An unrefunded double charge waits 130 s in the queue of a 16e159c7 controller while the worker is upgraded. Control: the controller runs this release."""
    gateway = start_gateway(cluster)
    cluster.write_configuration(dependencies=EFFECTS, webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard(None if control else cluster.previous_product, controller_count=1)
    cluster.stop_nodes("s1")
    cluster.send_race("pay", "invoice", amounts=(2500, 2500))
    require(len(gateway.calls) == 2, "the invoice was not charged twice")
    time.sleep(130)
    cluster.start_node("s1")
    require(cluster.wait_for_state("invoice", "confirmed", "anomaly"), "no finding")
    require(cluster.restart_node("c1"), "c1 is not ready")
    cluster.run_command("retry", cluster.find_report("invoice")["id"])
    if not wait_until(lambda: cluster.webhook.posts, 60):
        cluster.add_violation("the double charge was never posted")
    log_findings(cluster)
