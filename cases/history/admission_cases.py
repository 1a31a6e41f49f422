"""Cases on which classes the controller admits, and on what it remembers of the others."""
import time
from signal import SIGKILL

from build import COUNTER_WORDS, FLAG_WORDS
from cases import register_case, start_thread, wait_until


def send_counter_load(cluster, words):
    """Runs the correct handlers of `words` on one counter, from 18 clients for 40 s."""
    deadline = time.time() + 40

    def send_counts(instance):
        while time.time() < deadline:
            cluster.call_instance(instance, f"/count{cluster.random.choice(words)}/1", "1", 2)
            time.sleep(cluster.random.uniform(0, 0.1))
    for thread in [start_thread(send_counts, cluster.get_instance(f"w{index % 3}")) for index in range(18)]:
        thread.join()


def check_shed_count(cluster):
    """Only a full overflow sheds a class that its collector still holds."""
    samples = [(round(sample["at"] - cluster.started), *(sample["queue"][name] for name in ("waiting", "deferred", "shed"))) for sample in cluster.statuses]
    cluster.notes["queue_samples"] = samples[::5]
    for seconds, waiting_count, _, shed_count in samples:
        if shed_count and waiting_count < 16000:
            cluster.violations.append(("C13_shed_needs_a_full_overflow", f"{shed_count} classes are shed at {seconds} s, with {waiting_count} queued replays"))
            return


@register_case(quiet_seconds=60)
def run_offer_backlog(cluster, control):
    """No fault. 100 correct handlers share one counter, and 12 one-off oversells on other keys follow. The control has 3 handlers."""
    send_counter_load(cluster, COUNTER_WORDS[:3] if control else COUNTER_WORDS)
    time.sleep(10)
    for _ in range(12):
        cluster.plant_race("behind the backlog", "oversell")
    wait_until(lambda: len(cluster.report_times) == 12, 240)
    check_shed_count(cluster)


@register_case(quiet_seconds=60)
def run_full_queue(cluster, control):
    """100 correct handlers share one counter, which gives over 4,096 classes. One-off races follow, and the leader is killed."""
    send_counter_load(cluster, COUNTER_WORDS)
    for kind in ("lost_update", "oversell", "workflow", "checkout"):
        cluster.plant_race("full queue", kind)
    if not control:
        cluster.signal_node(leader := cluster.find_leader(), SIGKILL)
        cluster.start_node(leader)
        cluster.wait_for_readiness()
    time.sleep(30)
    for kind in ("lost_update", "oversell", "workflow", "checkout"):
        cluster.plant_race("full queue, later", kind)
    time.sleep(70)
    check_shed_count(cluster)


def enable_flags(cluster, word, first_flags, second_flags):
    """Sends two overlapping requests that OR flags into a new key, and returns that key."""
    key_id = next(cluster.key_ids)
    cluster.run_redis(f"SET flags{word}:{key_id} 100")
    for thread in [start_thread(cluster.call_instance, cluster.get_instance(name), f"/enable{word}/{key_id}", str(flags), 2, 1)
                   for name, flags in (("w0", first_flags), ("w1", second_flags))]:
        thread.join()
    return f"flags{word}:{key_id}"


@register_case(quiet_seconds=10)
def run_incomplete_replaced(cluster, control):
    """Three lost updates in late windows, each followed by a harmless overlap at its site, which later recurs in time. The control has only the recurrence."""
    cluster.isolate_instance("w0")
    keys = [enable_flags(cluster, word, 7, 30) for word in FLAG_WORDS]
    time.sleep(2)
    for word in [] if control else FLAG_WORDS:
        enable_flags(cluster, word, 7, 7)
    time.sleep(22)
    cluster.restore_network()
    time.sleep(45)
    for word in FLAG_WORDS:
        enable_flags(cluster, word, 7, 7)

    def get_finding(key):
        return [change for change in cluster.changes if any(resource.startswith(key.split(":")[0] + ":") for resource in change["resources"])][-1]
    time.sleep(15)
    wait_until(lambda: all(get_finding(key)["state"] != "pending" for key in keys), 200)
    time.sleep(40)
    harmed_keys = [key for key in keys if int(cluster.run_redis(f"GET {key}")) != 127]
    if not harmed_keys:
        raise RuntimeError(f"no update of {keys} was lost")
    for key in harmed_keys:
        if (finding := get_finding(key))["state"] != "incomplete":
            cluster.violations.append(("B3_late_candidates_stay_incomplete", f"{key} lost an update, and {finding['id']} is {finding['state']}: {finding['reason']}"))
