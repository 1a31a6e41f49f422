"""Cases of restored controllers, wrong clocks and reopened reports."""
import glob
import os
import shutil
import signal
import subprocess
import time

from common import copy_tree, register_case
from harness import require, wait_until
from upgrade_cases import elect_leader, restart_node, send_race


def restore_after_promotion(cluster, control, restores_all):
    cluster.start_standard()
    require(cluster.await_reports(cluster.plant_races(1)), "the planted race was not reported")
    time.sleep(3)
    backup = cluster.directory / "backup"
    backup.mkdir()
    for part in ("blobs", "raft", "blobs"):
        subprocess.run(["cp", "-au", cluster.directory / "c1/controller" / part, backup], check=True)
    cluster.define_node("c4", "collector,controller")
    cluster.start_node("c4")
    require(wait_until(lambda: cluster.get_node_state("c4"), 60), "c4 did not join")
    require(cluster.run_command("nodes", "promote", "c4").returncode == 0, "promote failed")
    cluster.controllers.append("c4")
    for name in cluster.controllers:
        cluster.stop_node(name)
    for name in cluster.controllers if restores_all else ["c4"]:
        shutil.rmtree(cluster.directory / name / "controller")
        copy_tree(backup, cluster.directory / name / "controller")
    for name in reversed(cluster.controllers) if control else cluster.controllers:
        cluster.start_node(name)
        require(wait_until(lambda: cluster.get_json("/api/v1/controller", [name]), 60), f"{name} did not start")

    def list_statuses():
        return [status for name in cluster.controllers if (status := cluster.get_json("/api/v1/controller", [name]))]

    def has_leader():
        return any(status["leader"] for status in list_statuses())
    if wait_until(has_leader, 125, 1):
        cluster.await_ready(*cluster.controllers, timeout_seconds=30)
        if not wait_until(lambda: any(status["leader"] and len(status["voters"]) == 4 for status in list_statuses()), 60, 1):
            cluster.add_violation("c4 has no vote after the restore")
        return cluster.verify_reports("after the restore")
    cluster.add_violation(f"no leader 125 s after all controllers started: {[(status['id'], status['recovered'], status['term']) for status in list_statuses()]}")
    for name in cluster.controllers:
        cluster.run_command("nodes", "recover", "--accept-data-loss", api=[name])
    if not wait_until(has_leader, 20, 1):
        cluster.add_violation("no leader after `nodes recover --accept-data-loss` on each controller")


@register_case
def run_restore_one(cluster, control):
    """Restarts all controllers, c4 last and on a backup from before its promotion. Control: c4 starts first."""
    restore_after_promotion(cluster, control, False)


@register_case
def run_restore_all(cluster, control):
    """Restores all controllers from a backup from before c4's promotion, and starts c4 last. Control: c4 starts first."""
    restore_after_promotion(cluster, control, True)


@register_case
def run_crash_after_start(cluster, control):
    """Restarts all controllers, and kills the last one as soon as the others have recovered. Control: it is killed before it starts to answer."""
    cluster.start_standard()
    time.sleep(3)
    for name in cluster.controllers:
        cluster.stop_node(name, signal.SIGKILL)
    for name in ("c1", "c2"):
        cluster.start_node(name)
    require(wait_until(lambda: all(cluster.get_json("/api/v1/controller", [name]) for name in ("c1", "c2")), 60), "c1 or c2 did not start")
    cluster.start_node("c3")

    def list_statuses():
        return [cluster.get_json("/api/v1/controller", [name]) for name in ("c1", "c2")]
    require(control or wait_until(lambda: any(status["recovered"] for status in list_statuses()), 60, 0.005), "neither c1 nor c2 recovered")
    cluster.stop_node("c3", signal.SIGKILL)
    for name in ("c1", "c2"):
        cluster.run_command("nodes", "recover", "--accept-data-loss", api=[name])
    if not wait_until(lambda: any(status["leader"] for status in list_statuses()), 60, 1):
        return cluster.add_violation(f"no leader 60 s after `nodes recover`: {[(status['id'], status['recovered'], status['term']) for status in list_statuses()]}")
    require(cluster.run_command("nodes", "remove", "c3").returncode == 0, "remove failed")


@register_case
def run_restore_blob_files(cluster, control):
    """Follows the alert about a lost proof by copying the blob files back. Control: the controllers are also restarted."""
    cluster.start_standard()
    require(cluster.await_reports(cluster.plant_races(1)), "the planted race was not reported")
    report_id = next(iter(cluster.shown))
    time.sleep(5)
    copy_tree(cluster.directory / "c1/controller/blobs", cluster.directory / "backup")
    for name in cluster.controllers:
        for path in (cluster.directory / name / "controller/blobs").iterdir():
            path.unlink()
    def list_alerts():
        return [alert for alert in (cluster.get_json("/api/v1/status") or {}).get("alerts", []) if "proof" in alert]
    cluster.log(require(wait_until(list_alerts, 30), "no alert"))
    for name in cluster.controllers:
        shutil.copytree(cluster.directory / "backup", cluster.directory / name / "controller/blobs", dirs_exist_ok=True)
    # No collector restarts, because that would offer the witness again.
    if control:
        restart_node(cluster, cluster.find_leader())
    wait_until(lambda: not list_alerts(), 60)
    if cluster.run_command("export", report_id, "--output", "report.bundle").returncode or list_alerts():
        cluster.add_violation(f"60 s after the files were restored, the report has no bundle; alerts {list_alerts()}")


def set_clock_offsets(cluster, offsets):
    """`offsets` maps a node's name to seconds. It applies at that node's next start."""
    launch = cluster.launch_process

    def launch_process(name, command, **environment):
        if offsets.get(name):
            environment.update(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME=f"{offsets[name]:+d}",
                               FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
        return launch(name, command, **environment)
    cluster.launch_process = launch_process


def get_state(cluster, pattern):
    return (cluster.find_finding(pattern) or {}).get("state")


@register_case
def run_delete_clock_ahead(cluster, control):
    """Deletes a report while the leader's clock is $OFFSET s ahead, then repeats the race. Control: a follower has that clock."""
    offsets = dict(c1=int(os.environ.get("OFFSET", 600)))
    set_clock_offsets(cluster, offsets)
    cluster.start_standard()
    cluster.polling = False
    if not control:
        elect_leader(cluster, "c1")
    while control and cluster.find_leader() == "c1":
        restart_node(cluster, "c1")
    time.sleep(5)
    cluster.plant_races(1, words=["gg"])
    require(wait_until(lambda: get_state(cluster, "balancegg") == "confirmed", 90), "the first race was not reported")
    require(cluster.run_command("delete", cluster.find_finding("balancegg")["id"]).returncode == 0, "delete failed")
    offsets.clear()
    restart_node(cluster, "c1")
    time.sleep(5)
    for index in range(3):
        cluster.plant_races(2, words=["gg", "gh"])
        time.sleep(5)
    require(wait_until(lambda: get_state(cluster, "balancegh") == "confirmed", 90), "the race in another handler was not reported")
    if not wait_until(lambda: get_state(cluster, "balancegg") == "confirmed", int(os.environ.get("WAIT_SECONDS", 60)), 1):
        cluster.add_violation(f"three recurrences have no report: {cluster.list_findings()}; alerts {cluster.get_json('/api/v1/status')['alerts']}")


@register_case
def run_recurrence_after_delete(cluster, control):
    """Repeats a reported race just before its deletion and once just after it. Control: only after it."""
    cluster.start_standard()
    cluster.polling = False
    for word in ("gg", "gh", "gj", "gk"):
        pattern, = cluster.plant_races(1, words=[word])
        require(wait_until(lambda: get_state(cluster, pattern) == "confirmed", 120), "the first race was not reported")
        finding_id = cluster.find_finding(pattern)["id"]
        for index in range(0 if control else 3):
            cluster.plant_races(1, words=[word])
        require(cluster.send_request(cluster.ports["c1"], "DELETE", f"/api/v1/findings/{finding_id}", timeout=30)[0] == 204, "delete failed")
        cluster.plant_races(1, words=[word])
        if not wait_until(lambda: get_state(cluster, pattern) == "confirmed", 120):
            return cluster.add_violation(f"the recurrence on {pattern} has no report")


@register_case
def run_reopened_stays_low(cluster, control):
    """Declares a low report's keys `business` after a fix and a rollback. Control: the build never changes."""
    cluster.start_separate(1, 2)
    cluster.polling = False

    def await_state(state):
        require(wait_until(lambda: get_state(cluster, "account") == state, 120), f"the report is not {state}")

    def get_severity():
        return cluster.find_finding("account")["severity"]
    send_race(cluster, "transfer", "account", (7, 30))
    await_state("confirmed")
    require(get_severity() == "low", "the report is not low")
    if not control:
        cluster.write_configuration(LOCKED="1")
        await_state("fixed")
        cluster.write_configuration()
        await_state("confirmed")
    cluster.extra_configuration["resources"] = [dict(keys="account:*", kind="business")]
    cluster.write_configuration()
    if not wait_until(lambda: get_severity() == "high", 60, 1):
        return cluster.add_violation(f"60 s after the declaration, the findings are {cluster.list_findings()}")
    cluster.run_command("export", cluster.find_finding("account")["id"], "--output", "report.bundle")
    if cluster.run_command("replay", "report.bundle", "--config", cluster.configuration).returncode != 1:
        cluster.add_violation("the bundle of the raised report does not reproduce")


@register_case
def run_demoted_controller(cluster, control):
    """Keeps a removed controller as a collector, then pauses the leader for 4 s. Control: the removed node stays stopped."""
    cluster.start_standard(5)
    while cluster.find_leader() == "c1":
        restart_node(cluster, "c1")
    cluster.stop_node("c1")
    require(cluster.run_command("nodes", "remove", "c1").returncode == 0, "remove failed")
    cluster.controllers.remove("c1")
    if not control:
        cluster.roles["c1"] = "collector"
        cluster.start_node("c1")
    require(cluster.await_ready(*cluster.list_running()), "the nodes are not ready")
    former_leader = cluster.find_leader()
    cluster.nodes[former_leader].send_signal(signal.SIGSTOP)
    time.sleep(4)
    cluster.nodes[former_leader].send_signal(signal.SIGCONT)
    time.sleep(15)
    if not wait_until(lambda: cluster.list_findings([former_leader]) is not None and cluster.is_ready(former_leader), 60, 2):
        cluster.add_violation(f"the former leader {former_leader} does not answer")


@register_case
def run_failed_worker(cluster, control):
    """One of two workers cannot start a sandbox after a deploy. Control: both can."""
    cluster.start_standard()
    cluster.define_node("s2", "sandbox")
    cluster.start_node("s2")
    require(cluster.await_ready("s2"), "s2 is not ready")
    if not control:
        archive_directory = cluster.directory / "s1/class-archives"
        shutil.rmtree(archive_directory)
        archive_directory.touch()
    cluster.write_configuration(RELEASE="2")
    time.sleep(10)
    if not cluster.await_reports(cluster.plant_races(8)):
        cluster.add_violation("not all races were reported, although one worker is healthy")
