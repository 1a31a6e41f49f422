"""Rotations of tokens and keys, and restores. Flows and labels are model-labelled."""
import time

from cases import back_up_running, install_backup, register_case
from harness import require, wait_until


def log_findings(cluster):
    for finding in cluster.list_findings() or []:
        cluster.log(f"  {finding['id']} {finding['state']} {finding['severity']} {finding['resources'][:1]} {finding['reason'][:350]}")
    cluster.log(f"alerts: {cluster.list_alerts()}")


def create_credentials(cluster, *replaced_files):
    cluster.credentials = cluster.directory / "credentials"
    for name in replaced_files:
        (cluster.credentials / name).unlink()
    require(cluster.run_command("credentials", "create", "--output", "credentials", "--hosts", "localhost").returncode == 0, "credentials create failed")


def check_reports(cluster, prefixes, timeout_seconds=300):
    deadline = time.time() + timeout_seconds
    for prefix in prefixes:
        if not cluster.wait_for_state(prefix, "confirmed", timeout_seconds=max(1, deadline - time.time())):
            cluster.add_violation(f"{prefix} has no report")


@register_case
def run_peer_token_rotation(cluster, control):
    """Nodes restart one at a time with new peer, admin and reader tokens, with races at each step. Control: the peer token stays."""
    create_credentials(cluster)
    cluster.write_configuration(webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard()
    planted = cluster.plant_lost_updates(1)
    report = require(cluster.wait_for_state(planted[0], "confirmed"), "no report")
    cluster.run_command("decide", report["id"], "bug")
    create_credentials(cluster, "admin.token", "reader.token", *([] if control else ["peer.token"]))
    for name in ("s1", *cluster.controllers):
        planted += cluster.plant_lost_updates(1)
        cluster.stop_nodes(name)
        cluster.start_node(name)
        planted += cluster.plant_lost_updates(1)
        if not cluster.wait_until_ready(name, timeout_seconds=35):
            cluster.log(f"{cluster.send_request(cluster.ports[name], 'GET', '/readyz')} {(cluster.directory / f'{name}.log').read_text()[-700:]}")
    if not cluster.wait_until_ready(*cluster.ports):
        cluster.add_violation("the cluster is not ready after the last restart")
    check_reports(cluster, planted, 200)
    if len(cluster.get_json("/api/v1/decisions") or []) != 1:
        cluster.add_violation("the decision is lost")
    log_findings(cluster)
    cluster.log(cluster.get_json("/api/v1/status")["events"])


@register_case
def run_redaction_key_rotation(cluster, control):
    """w0 has the old redaction key and w1 the new one. They race on an address's key, and share a lock that an address names. Control: one key."""
    create_credentials(cluster)
    cluster.start_standard(controller_count=1)
    create_credentials(cluster, *([] if control else ["redaction.key"]))
    cluster.start_instance("w1")
    for number in range(4):
        address = f"alice{number}.smith@example.com"
        cluster.send_race("depositgp", "balancegp", instances=("w0", "w1"), key_id=address)
        cluster.log(f"production: balancegp:{address} has {cluster.call_redis(f'GET balancegp:{address}')}, expected 137")
        cluster.call_redis(f"SET card:{7000 + number} 100")
        cluster.send_race("locked", "unused", instances=("w0", "w1"), key_id=f"{7000 + number},{address}")
        require(cluster.call_redis(f"GET card:{7000 + number}") == "137", "the lock failed in production")
        time.sleep(5)
    wait_until(lambda: cluster.find_report("balancegp"), 100)
    time.sleep(15)
    log_findings(cluster)
    cluster.log(cluster.run_command("status").stdout[:900])
    if cluster.find_report("card"):
        cluster.add_violation(f"the correct lock is {cluster.find_report('card')['state']}")
    if not cluster.find_report("balancegp") and "redaction keys" not in str(cluster.list_alerts()):
        cluster.add_violation("four lost updates have no finding, and no alert names the keys")


@register_case
def run_recurrence_after_restore(cluster, control):
    """Five controllers return to a backup beside running collectors. Races that were reported or accepted since then recur once. Control: they restart on their own disks."""
    cluster.controllers = [f"c{number}" for number in range(1, 6)]
    for name in cluster.controllers:
        cluster.define_node(name, "controller")
    for name, roles in (("k1", "collector"), ("k2", "collector"), ("s1", "sandbox")):
        cluster.define_node(name, roles)
    cluster.write_configuration(webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_defined()
    early = cluster.plant_lost_updates(2)
    reports = [require(cluster.wait_for_state(prefix, "confirmed"), "no report") for prefix in early]
    cluster.run_command("decide", reports[0]["id"], "acceptable")
    backup = back_up_running(cluster, next(name for name in cluster.controllers if name != cluster.find_leader()))
    late = cluster.plant_lost_updates(2)

    def send_races():
        for prefix in early + late:
            cluster.send_race(prefix.replace("balance", "deposit"), prefix)

    check_reports(cluster, late)
    cluster.run_command("decide", cluster.find_report(late[0])["id"], "acceptable")
    for _ in range(14):
        send_races()
        time.sleep(8)
    time.sleep(110)
    cluster.stop_nodes(*cluster.controllers)
    for name in cluster.controllers:
        if not control:
            install_backup(cluster, name, backup)
        cluster.start_node(name)
    if not cluster.wait_until_ready(*cluster.ports):
        cluster.add_violation("the restored cluster is not ready")
    time.sleep(15)
    log_findings(cluster)
    send_races()
    check_reports(cluster, [early[1], late[1], *([] if control else [late[0]]), *cluster.plant_lost_updates(1)])
    if not cluster.wait_for_state(early[0], "benign", timeout_seconds=5):
        cluster.add_violation("the backup's decision is lost")
    log_findings(cluster)
    cluster.log(cluster.get_json("/api/v1/status")["events"])


@register_case
def run_double_click_in_key_rotation(cluster, control):
    """A harmless double click with one address reaches w0, which has the old redaction key, and w1, which has the new one. Control: one key."""
    create_credentials(cluster)
    cluster.write_configuration(webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard(controller_count=1)
    create_credentials(cluster, *([] if control else ["redaction.key"]))
    cluster.start_instance("w1")
    for number in range(3):
        address, key = f"alice{number}.smith@example.com", f"recipients:{7000 + number}"
        cluster.call_redis(f"SET {key} sales")
        cluster.send_race("subscribe", "unused", amounts=(1, 1), instances=("w0", "w1"), key_id=f"{7000 + number},{address}")
        require(cluster.call_redis(f"GET {key}") == f"sales;{address}", "production did not end as after a serial order")
        time.sleep(5)
    wait_until(lambda: cluster.webhook.posts, 75)
    log_findings(cluster)
    if report := cluster.find_report("recipients"):
        cluster.log(report["summary"])
        if report["state"] == "confirmed":
            cluster.add_violation(f"production lost nothing, but {report['id']} is confirmed and has {len(cluster.webhook.posts)} posts")
