"""Cases of nodes whose disks fail, or that stop answering."""
import collections
import signal
import subprocess
import time
import urllib.request

from common import register_case
from follow_service import FOLLOW_WORDS, install_follow_service
from harness import HERE, LOOPBACK, require, start_thread, wait_until

STATUS_TIMEOUT_SECONDS = 2
ELECTION_SECONDS = 5


def preload_full_disk_library(cluster):
    """The disk of node NAME is then full while NAME.fault exists in the cluster's directory."""
    library = cluster.directory / "full_disk.so"
    subprocess.run(["gcc", "-Wall", "-shared", "-fPIC", "-o", library, HERE / "full_disk.c"], check=True)
    launch_process = cluster.launch_process

    def launch_with_library(name, command, **variables):
        if name in cluster.controllers:
            variables.update(LD_PRELOAD=str(library), FAULT_FILE=f"{cluster.directory}/{name}.fault", FAULT_DIRECTORY=f"{cluster.directory}/{name}/")
        return launch_process(name, command, **variables)

    cluster.launch_process = launch_with_library


@register_case
def run_full_disk_ready(cluster, control):
    """Fills a follower's disk, and stops the other follower if all nodes stay ready. Control: the disk has space."""
    preload_full_disk_library(cluster)
    cluster.start_separate(3, 2)
    require(cluster.await_reports(cluster.plant_races(1)), "no first report")
    leader = cluster.find_leader()
    faulty_follower, healthy_follower = [name for name in cluster.controllers if name != leader]
    fault_file = cluster.directory / f"{faulty_follower}.fault"
    if not control:
        fault_file.touch()
    if not cluster.await_reports(cluster.plant_races(1), 60):
        cluster.add_violation(f"no race is reported while only {faulty_follower} has a full disk")
    if wait_until(lambda: not cluster.is_ready(faulty_follower), 48):
        cluster.log(f"{faulty_follower} is not ready")
    else:
        cluster.stop_node(healthy_follower)
        if not cluster.await_reports(cluster.plant_races(1), 60):
            cluster.add_violation(f"{faulty_follower} was ready, but no race is reported after stopping {healthy_follower}")
        cluster.start_node(healthy_follower)
    fault_file.unlink(missing_ok=True)
    if not cluster.await_ready(*cluster.list_running(), timeout_seconds=60):
        cluster.add_violation("a node is not ready 60 s after the disk has space again")
    cluster.verify_reports("end")


@register_case
def run_status_after_leader_loss(cluster, control):
    """Known bug C9: pauses the leader, whose connections stay open as after a power loss, and polls a follower's status. Control: no pause."""
    cluster.start_separate(3, 2)
    require(cluster.await_reports(cluster.plant_races(1)), "no first report")
    leader = cluster.find_leader()
    follower = next(name for name in cluster.controllers if name != leader)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    if not control:
        cluster.nodes[leader].send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    try:
        while (elapsed_seconds := time.monotonic() - start_time) < 20:
            try:
                opener.open(f"http://{LOOPBACK}:{cluster.ports[follower]}/api/v1/status", timeout=STATUS_TIMEOUT_SECONDS).close()
            except OSError as error:
                report_failure = cluster.add_violation if elapsed_seconds > ELECTION_SECONDS else cluster.log
                report_failure(f"a status request {elapsed_seconds:.1f} s after the leader's loss failed: {error}")
            time.sleep(0.25)
    finally:
        cluster.nodes[leader].send_signal(signal.SIGCONT)


@register_case
def run_readers_after_restart(cluster, control):
    """Restarts all nodes during replays of races that a job repairs within 45 s. Control: the worker starts last.

    The four collectors start 20 s apart.
    """
    restart_during_replays(cluster, control, controller_count=3, start_delays_seconds=dict(k1=20, k2=20, k3=20, k4=20))


@register_case
def run_readers_after_timeout(cluster, control):
    """As readers-after-restart, but three collectors start 130 s after the first. Control: the worker starts last."""
    restart_during_replays(cluster, control, controller_count=1, start_delays_seconds=dict(k1=130))


def restart_during_replays(cluster, control, controller_count, start_delays_seconds):
    """`start_delays_seconds` maps a node's name to the delay between its start and that of the next node."""
    install_follow_service(cluster)
    cluster.polling = False
    start_instance, cluster.start_instance = cluster.start_instance, lambda *arguments: None
    cluster.start_separate(controller_count, 4)
    for word in FOLLOW_WORDS:
        for command in (f"SADD shops{word} 1001", f"SADD members{word}:1001 owner", f"SET count{word}:1001 1"):
            cluster.call_redis(command)
    start_instance("w0")
    time.sleep(58)
    words, port, histories = iter(FOLLOW_WORDS), cluster.instances["w0"][0], {}

    def plant_races(count):
        for word in [next(words) for _ in range(count)]:
            shop_id = (1001, 2002)[FOLLOW_WORDS.index(word) % 2]
            cluster.call_redis(f"SADD shops{word} {shop_id}")
            start_thread(cluster.send_request, port, "POST", f"/follow{word}/{shop_id}", "slow")
            time.sleep(0.06)
            cluster.send_request(port, "POST", f"/follow{word}/{shop_id}", "fast")

    def record_states():
        while cluster.running:
            for finding in cluster.list_findings() or []:
                history = histories.setdefault(finding["id"], [])
                if history[-1:] != [finding["state"]]:
                    history.append(finding["state"])
                    if "confirmed" in history:
                        cluster.log(f"{finding['id']} {finding['state']} {finding.get('severity')} {finding['summary']} {finding.get('reason')}")
            time.sleep(0.1)

    def is_idle():
        queue = (cluster.get_json("/api/v1/status") or {}).get("replay_queue")
        return queue and not queue["waiting"] + queue["running"]
    start_thread(record_states)
    plant_races(8)
    time.sleep(6)
    wait_until(is_idle, 90, 1)
    cluster.log(f"before any restart: {sorted(history[-1] for history in histories.values())}")
    require(histories and not any("confirmed" in history for history in histories.values()), "the flow is reported without a restart")
    plant_races(72)
    require(wait_until(lambda: cluster.count_queued() >= 20, 10), "too few replays wait")
    cluster.log(f"{cluster.count_queued()} replays wait")
    names = cluster.list_running()
    for thread in [start_thread(cluster.stop_node, name) for name in names]:
        thread.join()
    for name in sorted(names, key=lambda name: name.startswith("k")):
        if not (control and name == "s1"):
            cluster.start_node(name)
            time.sleep(start_delays_seconds.get(name, 0))
    cluster.await_ready(*cluster.list_running())
    if control:
        time.sleep(2)
        cluster.start_node("s1")
    wait_until(is_idle, 60, 1)
    time.sleep(45)
    cluster.log(f"final states: {collections.Counter(finding['state'] for finding in cluster.list_findings())}")
    stale_keys = [f"count{word}:{shop_id}" for index, word in enumerate(FOLLOW_WORDS) for shop_id in [(1001, 2002)[index % 2]]
                  if cluster.call_redis(f"SCARD members{word}:{shop_id}") != ":" + cluster.call_redis(f"GET count{word}:{shop_id}")]
    require(not stale_keys, f"production did not repair {stale_keys}")
    if reports := {finding_id: history for finding_id, history in histories.items() if "confirmed" in history}:
        cluster.add_violation(f"{len(reports)} of 80 self-healing flows were reported: {reports}")


@register_case
def run_absent_collectors(cluster, control):
    """Drains and stops two of five collectors, then restarts a third every minute. Control: no restarts."""
    cluster.start_separate(1, 5)
    require(cluster.await_reports(cluster.plant_races(1)), "the first race was not reported")
    for name in ("k4", "k5"):
        require(cluster.run_command("nodes", "drain", name).returncode == 0, f"{name} was not drained")
        cluster.stop_node(name)

    def restart_collector():
        while cluster.running:
            cluster.stop_node("k3")
            time.sleep(30)
            if cluster.running:
                cluster.start_node("k3")
            time.sleep(30)
    time.sleep(10)
    if not control:
        start_thread(restart_collector)
    time.sleep(15)
    deadline = time.time() + 300
    patterns = cluster.plant_races(3)
    while time.time() < deadline and not cluster.await_reports(patterns, 15):
        cluster.plant_races(1)
    if not cluster.await_reports(patterns, 1):
        cluster.add_violation(f"the races on {patterns} have no report after 300 s")


@register_case
def run_drained_collectors(cluster, control):
    """Drains and stops two of four collectors, and plants a race 100 s later. Control: also removes them."""
    cluster.start_separate(1, 4)
    for name in ("k3", "k4"):
        require(cluster.run_command("nodes", "drain", name).returncode == 0, f"{name} was not drained")
        cluster.stop_node(name)
        if control:
            require(wait_until(lambda: cluster.run_command("nodes", "remove", name).returncode == 0, 40, 2), f"{name} was not removed")
    time.sleep(100)
    if not cluster.await_reports(cluster.plant_races(1), 90):
        cluster.add_violation("the race has no report after 90 s, although the absent collectors hold no examples")
