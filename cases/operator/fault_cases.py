"""Cases of a controller whose disk is full, or that stops answering."""
import signal
import subprocess
import time
import urllib.request

from common import register_case
from harness import HERE, LOOPBACK, require, wait_until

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
