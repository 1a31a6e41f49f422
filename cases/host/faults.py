"""With and without the agent, a service gives the same answers and leaves the same data while its store has a fault."""

import functools
import threading
import time

from fault_stores import Mariadb, Mysql, Postgresql, Redis
from harness import HarnessError

STORES = {"postgresql": Postgresql, "mariadb": Mariadb, "mysql": Mysql, "redis": Redis}
PHASE_WRITE_COUNT = 6
LOCK_SECONDS = 12
SLOW_SECONDS = 5
# The first exceeds 2 s, and the second the timeout of the agent's own connection.
REPLY_DELAYS_SECONDS = (2.2, 7)
STALL_SECONDS = 20


class Client:
    def __init__(self, service, url):
        self.service, self.url, self.answers, self.counts = service, url, [], []

    def add_visit(self, is_timed=True):
        answer, seconds = self.service.time_call("FaultWorkloads.addVisit", timeout=180, url=self.url, id=len(self.answers))
        self.answers.append(answer + (", slow" if is_timed and seconds > SLOW_SECONDS else ""))

    def add_visits(self):
        for _ in range(PHASE_WRITE_COUNT):
            self.add_visit()
            time.sleep(0.7)

    def count_visits(self):
        self.counts.append(self.service.call("FaultWorkloads.countVisits", url=self.url))

    def renew_connections(self):
        self.service.call("FaultWorkloads.renewConnections", url=self.url)


def stall_store(store, client):
    """The pool replaces its connections while each reply of the primary is late."""
    for delay_seconds in REPLY_DELAYS_SECONDS:
        store.proxy.delay_seconds = delay_seconds
        recovery = threading.Timer(STALL_SECONDS, setattr, (store.proxy, "delay_seconds", 0))
        recovery.start()
        client.renew_connections()
        client.add_visit(is_timed=False)
        recovery.join()
        client.add_visit(is_timed=False)


def fail_over(store, client):
    store.fail_over()
    # The pool validates a connection that has been idle.
    time.sleep(1)
    client.add_visit(is_timed=False)


def lock_table(store, client):
    migration = store.lock_table(LOCK_SECONDS)
    client.add_visits()
    migration.wait()


def refill_pool(store, client):
    """The pool grows from one connection until it needs every slot."""
    for _ in range(3):
        client.renew_connections()
        time.sleep(1.5)
        client.count_visits()
        time.sleep(1.5)
        client.add_visit()


FAULTS = {"stall": stall_store, "failover": fail_over, "table-lock": lock_table, "full-pooler": refill_pool}


@functools.cache
def get_store(environment, store_name):
    return STORES[store_name](environment)


def check_fault(store_name, fault, environment, control):
    store = get_store(environment, store_name)
    results = []
    for with_agent in (False, True):
        store.reset_state()
        with environment.run_service(with_agent) as service:
            client = Client(service, store.format_url(fault))
            client.count_visits()
            time.sleep(1.5)
            client.add_visits()
            if not control:
                FAULTS[fault](store, client)
            client.add_visits()
            if with_agent and not environment.get_ledger(service)["emitted"]:
                raise HarnessError("the agent has recorded nothing")
        results.append((client.answers, client.counts, store.list_ids()))
    (answers, _, ids), recorded = results
    if set(answers) != {"added 1"} or sorted(ids[0] + ids[1]) != list(range(len(answers))) or bool(ids[1]) != (fault == "failover" and not control):
        raise HarnessError(f"without the agent: {results[0]}")
    if recorded != results[0]:
        return True, f"without the agent {results[0]}, with it {recorded}"
    return False, f"{len(answers)} equal answers; {len(ids[0])} rows on the primary and {len(ids[1])} on the second server"


def create_case(store_name, fault):
    case = functools.partial(check_fault, store_name, fault)
    case.__doc__ = f"The agent changes no answer and no data of a service on {store_name} during the fault {fault}."
    return case


FAULT_CASES = {f"{store_name}-during-{fault}": create_case(store_name, fault) for store_name in STORES for fault in FAULTS}
