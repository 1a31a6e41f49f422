"""The cases of merged backups and revisions. Their flows and labels are model-labelled."""
import json
import shutil
import signal
import time

from cases import back_up_running, install_backup, register_case, restart_on_empty_disks
from harness import require, wait_until
from procedure_cases import describe_findings, run_checked
from stubs import start_gateway


def check_two_backups(cluster, control, run_later_commands):
    """Accepts two reports, backs c1 up, passes both to `run_later_commands` and backs c2 up. After an empty start, c1 and then c2 return on their own backups."""
    cluster.start_standard()
    reports = [require(cluster.wait_for_state(prefix, "confirmed"), "no report") for prefix in cluster.plant_lost_updates(2)]
    for report in reports:
        run_checked(cluster, "decide", report["id"], "acceptable")
    time.sleep(2)
    backups = {} if control else dict(c1=back_up_running(cluster, "c1"))
    run_later_commands(*reports)
    time.sleep(5)
    expected = cluster.summarize_findings()
    backups |= {name: back_up_running(cluster, name) for name in ("c1", "c2") if name not in backups}
    restart_on_empty_disks(cluster)
    for name, backup in backups.items():
        cluster.stop_nodes(name)
        install_backup(cluster, name, backup)
        cluster.start_node(name)
        require(cluster.wait_until_ready(name), f"{name} is not ready")
    time.sleep(3)
    if (actual := cluster.summarize_findings()) != expected:
        cluster.add_violation(f"after both merges the findings are {actual}, and c2's backup has {expected}")


@register_case
def run_merge_older_decision(cluster, control):
    """Two backups are merged after an empty start. The first predates a changed and an undone decision. Control: it is as new as the second."""
    def change_decisions(changed, undone):
        run_checked(cluster, "decide", changed["outcome_id"], "bug")
        run_checked(cluster, "decide", undone["outcome_id"], "undecided")

    check_two_backups(cluster, control, change_decisions)


@register_case
def run_merge_older_deletion(cluster, control):
    """Two backups are merged after an empty start. The first predates a `delete`. Control: it is as new as the second."""
    check_two_backups(cluster, control, lambda deleted, unused: run_checked(cluster, "delete", deleted["id"]))


@register_case
def run_decisions_after_pause(cluster, control):
    """A node resumes from a 1.5 s pause. One client then sends it three decisions in turn, without `revision`. Control: no pause."""
    cluster.start_standard(controller_count=1)
    report = require(cluster.wait_for_state(cluster.plant_lost_updates(1)[0], "confirmed"), "no report")
    if not control:
        cluster.nodes["s1"].send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        cluster.nodes["s1"].send_signal(signal.SIGCONT)
    path = f"/api/v1/decisions/{report['outcome_id']}"
    statuses = [cluster.send_request(cluster.ports["s1"], "PUT", path, json.dumps(dict(decision=decision)))[0] for decision in ("acceptable", "undecided", "bug")]
    if statuses != [204] * 3:
        cluster.add_violation(f"three sequential decisions of the only client got the statuses {statuses}")


@register_case
def run_restore_without_refund(cluster, control):
    """A refunded double charge is queued when the only node loses its disk. Its controller is restored beside an empty log. Control: the log survives."""
    gateway = start_gateway(cluster)
    cluster.write_configuration(dependencies=[dict(match="POST */v1/charges", kind="effect")], webhook=dict(url=cluster.webhook.get_url("/all")))
    cluster.start_standard(controller_count=1)
    cluster.stop_nodes("s1")
    invoice_id = cluster.send_race("pay", "invoice", amounts=(2500, 2500))
    require(len(gateway.calls) == 2, "the invoice was not charged twice")
    require(cluster.send_request(cluster.service_port, "POST", f"/refund/{invoice_id}", "0")[0] == 200, "/refund failed")
    time.sleep(30)
    backup = back_up_running(cluster, "c1")
    cluster.stop_nodes("c1", signal_number=signal.SIGKILL)
    if not control:
        shutil.rmtree(cluster.directory / "c1")
    install_backup(cluster, "c1", backup)
    for name in ("c1", "s1"):
        cluster.start_node(name)
    require(cluster.wait_until_ready("c1", "s1"), "the cluster did not restart")
    require(wait_until(lambda: cluster.find_report("invoice"), 90), "the race was not reproduced")
    time.sleep(30)
    cluster.log(describe_findings(cluster))
    if (report := cluster.find_report("invoice"))["state"] == "confirmed":
        cluster.add_violation(f"the refunded double charge is confirmed, {report['severity']}, with {len(cluster.webhook.posts)} posts: {report['reason']}")
