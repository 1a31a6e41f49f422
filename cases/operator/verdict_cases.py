"""Verdicts that a declaration on another key, or a deploy, must not change."""
import time

from account_service import start_mariadb, use_account_server
from common import register_case, send_deposits
from harness import require, start_thread, wait_until
from upgrade_cases import send_race


def log_status(cluster, label):
    status = cluster.get_json("/api/v1/status") or {}
    cluster.log(f"{label}: alerts {status.get('alerts')} events {status.get('events')} emitters {cluster.list_emitter_states()}")
    cluster.log([(finding["id"], finding["resources"][:1], finding["state"], finding.get("severity"), finding["reason"][:300]) for finding in cluster.list_findings() or []])


def stop_instance(cluster, name):
    cluster.instances[name][1].terminate()
    cluster.instances[name][1].wait()


def get_report(cluster):
    return next((finding for finding in cluster.list_findings() or [] if finding["id"].startswith("rp-")), {})


def send_lost_update(cluster, key_id):
    def send_once():
        send_race(cluster, "transfer", "account", (7, 30), key_id)
        return cluster.call_redis(f"GET account:{key_id}") != "137"
    require(wait_until(send_once, 20), "the requests did not overlap")


def prove_two_keys(cluster, key_ids):
    cluster.start_separate(1, 2)
    cluster.polling = False
    send_lost_update(cluster, key_ids[0])
    require(wait_until(lambda: get_report(cluster), 150), "no report")
    for key_id in key_ids[1:]:
        completed_count = cluster.get_json("/api/v1/status")["replay_queue"]["completed"]
        send_lost_update(cluster, key_id)
        require(wait_until(lambda: cluster.get_json("/api/v1/status")["replay_queue"]["completed"] > completed_count, 100, 1), "the second occurrence was not replayed")
    time.sleep(20)
    log_status(cluster, "before the declaration")


@register_case
def run_bookkeeping_other_key(cluster, control):
    """Proves a race on account:1001, then on account:9001, and declares account:9* bookkeeping. Control: no race on account:9001."""
    prove_two_keys(cluster, [1001] if control else [1001, 9001])
    check_test_account_declaration(cluster)


@register_case
def run_bookkeeping_middle_key(cluster, control):
    """As bookkeeping-other-key, with races on accounts 9001, 1001 and 9002. Control: no race on account:9002."""
    prove_two_keys(cluster, [9001, 1001] if control else [9001, 1001, 9002])
    check_test_account_declaration(cluster)


def check_test_account_declaration(cluster):
    cluster.extra_configuration["resources"] = [dict(keys="account:9*", kind="bookkeeping")]
    cluster.write_configuration()
    wait_until(lambda: get_report(cluster)["state"] != "confirmed", 40)
    time.sleep(30)
    log_status(cluster, "after the declaration")
    if (report := get_report(cluster))["state"] != "confirmed":
        cluster.run_command("export", report["id"], "--output", "report.bundle")
        result = cluster.run_command("replay", "report.bundle", "--config", cluster.configuration)
        cluster.run_command("retry", report["id"])
        time.sleep(25)
        cluster.add_violation(f"the report on {report['resources']} is {report['state']}, and {get_report(cluster)['state']} after retry; its rerun exits with {result.returncode}")


@register_case
def run_business_shown_key(cluster, control):
    """Proves a race on account:1001, then on account:9001, and declares account:1* business. Control: no race on account:9001."""
    prove_two_keys(cluster, [1001] if control else [1001, 9001])
    cluster.extra_configuration["resources"] = [dict(keys="account:1*", kind="business")]
    cluster.write_configuration()
    if not wait_until(lambda: get_report(cluster)["severity"] == "high", 60):
        cluster.run_command("retry", get_report(cluster)["id"])
        time.sleep(30)
        cluster.add_violation(f"the report on {get_report(cluster)['resources']} is low after the declaration, and {get_report(cluster)['severity']} after retry")
    log_status(cluster, "end")


@register_case
def run_local_lock_during_deploy(cluster, control):
    """Deploys an in-process lock to two instances, and changes the catalog while one restarts. Control: before it stops."""
    cluster.start_separate(1, 2)
    cluster.start_instance("w1")
    send_deposits(cluster, ("w0", "w0"))
    require(cluster.await_reports(["balancegg"]), "no report")
    cluster.polling = False
    time.sleep(10)
    cluster.write_configuration(LOCKED="1")
    if control:
        time.sleep(30)
    for name in ("w1", "w0"):
        stop_instance(cluster, name)
        time.sleep(10)  # The start-up time of an ordinary service.
        cluster.start_instance(name)
    time.sleep(30)
    log_status(cluster, "after the deploy")
    state = get_report(cluster)["state"]
    balance = send_deposits(cluster, ("w0", "w1"))
    if state == "fixed":
        cluster.add_violation(f"the report is fixed, but the new build's balance is {balance} instead of 137")


@register_case
def run_replaced_writer(cluster, control):
    """Redeploys a busy SQL writer 3 s after a predicted race. Control: no redeployment."""
    row_count = 2000
    use_account_server(cluster)
    start_mariadb(cluster, "mariadb", row_count)
    cluster.start_separate(1, 2)

    def send_writes():
        for row_id in range(10, row_count):
            cluster.send_request(cluster.service_port, "POST", f"/sql/{row_id}", "1")
            time.sleep(0.2)
    start_thread(send_writes)
    time.sleep(20)
    # 31 is AccountServer.DELAYED_AMOUNT, so the requests overlap and their accesses do not interleave.
    for thread in [start_thread(cluster.send_request, cluster.service_port, "POST", "/sql/1", amount) for amount in ("7", "31")]:
        thread.join()
    time.sleep(3)
    if not control:
        cluster.instances["w0"][1].terminate()
        cluster.instances["w0"][1].wait()
        cluster.start_instance("w0")
    finding = require(wait_until(lambda: next((item for item in cluster.list_findings() or [] if item["state"] != "pending"), None), 160, 1), "the race has no verdict")
    if finding["state"] != "confirmed":
        cluster.add_violation(f"the race is {finding['state']}: {finding['reason']}")
