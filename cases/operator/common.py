"""The registry of cases, and the steps that several cases share."""
import subprocess

from harness import require, start_thread, wait_until

CASES = {}


def register_case(function):
    CASES[function.__name__.removeprefix("run_").replace("_", "-")] = function
    return function


def store_candidates(cluster, blob_count):
    """Stores about `blob_count` candidates of a service without a catalog entry, as a fleet does during its adoption."""
    cluster.start_instance("u0", service="stock")
    cluster.send_conflicts("u0", 20)
    require(wait_until(lambda: len(cluster.list_blobs("c1")) >= blob_count, 150), f"c1 stored fewer than {blob_count} blobs")


def copy_tree(source, target):
    subprocess.run(["cp", "-a", source, target], check=True)


def send_deposits(cluster, names):
    """Sends two concurrent deposits to the instances `names`, and returns the balance."""
    key_id = next(cluster.key_ids)
    cluster.call_redis(f"SET balancegg:{key_id} 100")
    for thread in [start_thread(cluster.send_request, cluster.instances[name][0], "POST", f"/depositgg/{key_id}", amount) for name, amount in zip(names, ("7", "30"))]:
        thread.join()
    return cluster.call_redis(f"GET balancegg:{key_id}")
