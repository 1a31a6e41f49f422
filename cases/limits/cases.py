"""Each case starts its cluster, and yields the violations that it finds."""
import random
import time

from harness import wait_until

CASES = {}
SMALL_DISK_CASES = {"shared-disk"}
COMBINED_ROLES = dict(n0="collector,controller", n1="collector,controller", n2="collector,controller", s0="sandbox")
REPORT_TIMEOUT_SECONDS = 300


def register_case(function):
    CASES[function.__name__.removeprefix("run_").replace("_", "-")] = function
    return function


def check_reports(cluster, races):
    """B5: waits until each of `races` is reported or five minutes old."""
    deadline = max(race["planted_at"] for race in races) + REPORT_TIMEOUT_SECONDS
    wait_until(lambda: all(race["report_seconds"] is not None for race in races), deadline - time.time())
    for race in races:
        if race["report_seconds"] is None or race["report_seconds"] > REPORT_TIMEOUT_SECONDS:
            yield f"{race['pattern']} ({race['label']}) was not reported within {REPORT_TIMEOUT_SECONDS} s; its state is {race['state']}"


@register_case
def run_hot_row(cluster, control, caller_count=200, rate=2500, seconds=140, delay_millis=10):
    """No fault. One row takes 5,000 accesses/s from 200 endpoints of correct code. The control has 4 endpoints."""
    cluster.start_all(COMBINED_ROLES, 3072)
    cluster.start_load("count", rate, 30, 4, 1, delay_millis).wait()  # warms up the JVMs
    before = cluster.statuses[-1]
    load = cluster.start_load("count", rate, seconds, 4 if control else caller_count, 1, delay_millis)
    for _ in range(seconds // 20 - 1):
        cluster.log(f"busy threads: {[cluster.measure_thread_cpu(name, 6) for name in cluster.list_nodes('collector')]}")
        time.sleep(2)
        cluster.plant_race("on another key")
    load.wait()
    wait_until(lambda: cluster.statuses[-1]["at"] > time.time() - 5 and cluster.statuses[-1]["events"]["pending"] == 0
               and all(race["state"] in ("confirmed", "incomplete") for race in cluster.races), 90)
    after = cluster.statuses[-1]
    emitted_count, sampled_count = (after["events"][name] - before["events"][name] for name in ("emitted", "sampled_out"))
    cluster.log(f"{emitted_count} events, of which {sampled_count} were sampled out")
    if sampled_count > emitted_count / 10:
        yield f"{sampled_count} of {emitted_count} events were sampled out, at {emitted_count // seconds} events/s"
        yield from (f"{race['pattern']} is {race['state'] or 'without a finding'}" for race in cluster.races if race["report_seconds"] is None)
    else:
        yield from check_reports(cluster, cluster.races)


@register_case
def run_race_on_hot_row(cluster, control, caller_count=200, rate=2500, seconds=140, delay_millis=10):
    """No fault. A lost update and a double payment occur once each, on the row of `hot-row`. The control has 4 endpoints."""
    cluster.start_all(COMBINED_ROLES, 3072)
    cluster.start_load("count", rate, 30, 4, 1, delay_millis).wait()  # warms up the JVMs
    load = cluster.start_load("count", rate, seconds, 4 if control else caller_count, 1, delay_millis)
    time.sleep(seconds / 2)
    cluster.plant_on_hot_row("restate", 1, ["confirmed"])
    time.sleep(10)
    cluster.plant_on_hot_row("bonus", 2, ["confirmed", "anomaly"])  # no proof shows that a second bonus is unintended
    if cluster.run_redis("GET", "bonus:1") != "200":
        raise RuntimeError("the bonus was not paid twice")
    yield from check_reports(cluster, cluster.races)
    load.wait()
    handlers = [race["handler"] for race in cluster.races]
    for finding in cluster.fetch_json("/api/v1/findings?state=all", 60):
        if finding["state"] == "confirmed" and not any(handler in finding["summary"].lower() for handler in handlers):
            yield f"correct code was reported: {finding['summary']}"


@register_case
def run_many_callers(cluster, control, heap_mib=512, caller_count=400, rate=400, seconds=240, delay_millis=25):
    """No fault. One row takes 800 accesses/s from 400 endpoints of correct code, on heaps of 512 MiB. The control has 4 endpoints."""
    cluster.start_all(COMBINED_ROLES, heap_mib)
    cluster.start_load("count", rate, 20, 4, 1, delay_millis).wait()  # warms up the JVMs
    load = cluster.start_load("count", rate, seconds, 4 if control else caller_count, 1, delay_millis)
    wait_until(lambda: load.poll() is not None or cluster.list_exited_nodes(), seconds + 30)
    for name in cluster.list_nodes("collector"):
        sizes = cluster.list_live_heap_mib(name)
        if cluster.count_log_lines(name, "OutOfMemoryError"):
            yield f"{name} exited with an OutOfMemoryError"
        elif len(sizes) >= 10 and sizes[-1] > 0.85 * heap_mib:
            yield f"{name} had {len(sizes)} full garbage collections, and {sizes[-1]} of {heap_mib} MiB were live after the last"
    if ejection_count := sum(cluster.count_log_lines(name, "Ejected collector") for name in cluster.list_nodes("controller")):
        yield f"collectors were ejected {ejection_count} times without a fault"


@register_case
def run_shared_disk(cluster, control, disk_mib=900, caller_count=40, rate=40, seconds=90, document_kib=300, id_count=6, delay_millis=900):
    """No fault. For 90 s, requests that read 300 KiB overlap through 40 endpoints, on disks of 900 MiB. The control has 4 endpoints."""
    cluster.start_all(COMBINED_ROLES, 1024, disk_mib=disk_mib)
    # Words of consonants and vowels compress poorly, and no redaction rule takes them for secrets.
    draws = random.Random(1)
    words = ("".join(draws.choice("bcdfghjklmnpqrstvwxyz") + draws.choice("aeiouy") for _ in range(2)) for _ in range(document_kib * 1024 // 5))
    cluster.run_redis("SET", "catalog:1", " ".join(words))
    cluster.start_load("catalog", rate, seconds, 4 if control else caller_count, id_count, delay_millis, 40).wait()
    cluster.log("the load has ended")
    time.sleep(60)
    yield from check_reports(cluster, [cluster.plant_race("60 s after the load")])
