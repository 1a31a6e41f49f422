"""The traffic of each model-labelled flow, and the audit of its production results."""
import json
import os
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Callable

import harness
from harness import require, run_checked

USERS_BY_LOGIN = {"anna": "9001", "bert": "7101"}
SETTLE_SECONDS = 75  # Exceeds max_staleness, and the wait for an automatic writer.


def send_identity(handler):
    reply = json.dumps({"user": USERS_BY_LOGIN[handler.path.rpartition("=")[2]]}).encode()
    handler.send_response(200)
    handler.send_header("Content-Type", "application/json")
    handler.send_header("Content-Length", str(len(reply)))
    handler.end_headers()
    handler.wfile.write(reply)


harness.MockHandler.do_GET = send_identity


def send_orders(environment, flow, entity, count, **fields):
    """Sends `count` overlapping orders, and returns their bodies."""
    bodies = [dict(order=str(uuid.uuid4()), amount=70 + 10 * index, item=f"sku-{5100 + index}", **fields) for index in range(count)]

    def send_delayed(index):
        time.sleep(0.3 + 0.1 * index)
        return environment.post(f"/{flow}/{entity}/order", **bodies[index])[0]

    with ThreadPoolExecutor(count) as pool:
        statuses = list(pool.map(send_delayed, range(count)))
    require(set(statuses) == {200}, f"expected only successes from {flow}, got {statuses}")
    time.sleep(1)
    return bodies


def require_value(environment, key, expected):
    actual = environment.execute_redis("GET", key)
    require(actual == expected, f"expected {key} to be {expected}, got {actual}")


def require_quantity(environment, table, expected):
    url = environment.jdbc_url.removeprefix("jdbc:")
    actual = run_checked(["psql", "-XqAt", "-c", f"select quantity from {table} where id = 7101", url]).strip()
    require(actual == expected, f"expected the quantity in {table} to be {expected}, got {actual}")


def send_deposit(environment, flow, control):
    """Control: only another user deposits."""
    for login, count in (("anna", 1), ("bert", 2)):
        environment.post(f"/{flow}/{USERS_BY_LOGIN[login]}/create")
        send_orders(environment, flow, "me", count, login=login)
        environment.post(f"/{flow}/me/deposit", login="anna" if control else login, amount=5)
    require_value(environment, f"{flow}:wallet:7101", "920" if control else "925")


def send_checkout(environment, flow, control):
    """Control: only another user checks out."""
    for entity, count in (("9001", 1), ("7101", 2)):
        visit = str(uuid.uuid4())
        environment.post(f"/{flow}/{entity}/create", visit=visit)
        environment.get_json(f"/{flow}/{entity}/show")
        send_orders(environment, flow, entity, count)
        if count == 1 or not control:
            environment.post(f"/{flow}/me/checkout", visit=visit)
    require_value(environment, f"{flow}:{'cart' if control else 'purchase'}:7101", '["sku-5101"]')


def send_other_restock(environment, flow, control):
    """Another product is restocked before and after the race. Control: only before it."""
    for entity, count in (("9001", 1), ("7101", 2)):
        environment.post(f"/{flow}/{entity}/create")
        send_orders(environment, flow, entity, count)
        if count == 1 or not control:
            environment.post(f"/{flow}/9001/restock", amount=50)
    require_quantity(environment, flow, "-1")


def send_writeoff(environment, flow, control):
    """Control: only another product is written off."""
    for entity, count in (("9001", 1), ("7101", 2)):
        environment.post(f"/{flow}/{entity}/create")
        send_orders(environment, flow, entity, count)
        environment.post(f"/{flow}/{'9001' if control else entity}/writeoff", amount=3)
    require_quantity(environment, flow, "-1" if control else "-4")


def send_refused_sale(environment, flow, control):
    """Control: the second channel gets no request for the oversold product."""
    environment.post(f"/{flow}/9002/create")
    environment.post(f"/{flow}/9002/adjust")
    for entity, count in (("9001", 1), ("7101", 2)):
        environment.post(f"/{flow}/{entity}/create")
        send_orders(environment, flow, entity, count)
        environment.post(f"/{flow}/{'9001' if control else entity}/adjust")
    require_value(environment, f"{flow}:stock:7101", "-1")


def send_cancellation(environment, flow, control):
    """Control: the cancellation uses INCR."""
    for entity, count in (("9001", 1), ("7101", 2)):
        environment.post(f"/{flow}/{entity}/create")
        bodies = send_orders(environment, flow, entity, count)
        environment.post(f"/{flow}/{entity}/adjust", order=bodies[-1]["order"], control=control)
    require_value(environment, f"{flow}:stock:7101", "0")


def send_recount(environment, flow, control):
    """Control: the recount has a SELECT and an UPDATE instead of one statement."""
    for entity, count in (("9001", 1), ("7101", 2)):
        environment.post(f"/{flow}/{entity}/create")
        send_orders(environment, flow, entity, count)
        environment.post(f"/{flow}/{entity}/recount", control=control)
    require_quantity(environment, flow, "850")


def send_remote_cancellation(environment, flow, control, fault_signal=signal.SIGSTOP):
    """The cancelling service gets `fault_signal` right after its reply. A pause lasts 90 s. Control: no signal."""
    entry = environment.create_entry("RemoteCancel", port=environment.allocate_port())
    environment.update_configuration(services={**environment.configuration["services"], "backoffice": entry})
    environment.start_service("backoffice")
    for entity, count in (("9001", 1), ("7101", 2)):
        environment.post(f"/{flow}/{entity}/create")
        bodies = send_orders(environment, flow, entity, count)
        time.sleep(2)
        harness.send_request(entry["port"], "POST", f"/{flow}/{entity}/adjust", {"order": bodies[-1]["order"]})
    if not control:
        environment.services["backoffice"].send_signal(fault_signal)
    require_value(environment, f"{flow}:stock:7101", "0")
    if not control and fault_signal == signal.SIGSTOP:
        time.sleep(90)
        environment.log(environment.describe_findings())
        environment.services["backoffice"].send_signal(signal.SIGCONT)


def send_orders_with_two_keys(environment, flow, control):
    """Two instances have the default redaction key of their own home directory. Control: neither has seen an address."""
    entry = environment.create_entry("TwoHomes", port=environment.allocate_port(), RACEPROOF_HOME=str(environment.directory / "second"))
    environment.agent_options = ["-Draceproof.service=shop", f"-Duser.home={environment.directory / 'second'}"]
    environment.start_service("second", entry)
    ports = [environment.port, entry["port"]]

    def send_delayed(index):
        time.sleep(0.3 + 0.1 * index)
        return harness.send_request(ports[index], "POST", f"/{flow}/7101/order", {"order": f"o{4100 + index}"})

    for index, port in enumerate(ports):
        harness.send_request(port, "POST", f"/{flow}/900{index}/adjust", {"email": "none" if control else f"reader{index}@example.com"})
        for action in ("create", "order"):
            harness.send_request(port, "POST", f"/{flow}/900{index}/{action}", {"order": f"o{3100 + index}"})
    environment.post(f"/{flow}/7101/create")
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(send_delayed, range(2)))
    require_value(environment, f"{flow}:stock:7101", "-1")


def send_many_restocks(environment, flow, control):
    """The oversold product gets 32 deliveries of 50. Control: 30."""
    for entity, count, restock_count in (("9001", 1, 1), ("7101", 2, 30 if control else 32)):
        environment.post(f"/{flow}/{entity}/create")
        send_orders(environment, flow, entity, count)
        for _ in range(restock_count):
            environment.post(f"/{flow}/{entity}/adjust")


def send_returning_orders(environment, flow, control):
    """Control: the RETURNING clause has no subquery."""
    for entity, count in ((9001 + control, 1), (7101 + control, 2)):
        environment.post(f"/{flow}/{entity}/create")
        send_orders(environment, flow, entity, count)


@dataclass
class Case:
    class_name: str
    expects_report: bool
    send_traffic: Callable
    uses_sql: bool = False


CASES = {
    "later-deposit": Case("LaterDeposit", True, send_deposit),
    "later-checkout": Case("LaterCheckout", True, send_checkout),
    "other-restock": Case("OtherRestock", True, send_other_restock, True),
    "later-writeoff": Case("LaterWriteoff", True, send_writeoff, True),
    "returned-subquery": Case("ReturnedSubquery", True, send_returning_orders, True),
    "refused-script": Case("RefusedScript", True, send_refused_sale),
    "recounted-cancel": Case("RecountedCancel", False, send_cancellation),
    "late-repair": Case("RemoteCancel", False, send_remote_cancellation),
    "lost-repair": Case("RemoteCancel", False, lambda *arguments: send_remote_cancellation(*arguments, signal.SIGKILL)),
    "busy-key": Case("BusyKey", True, send_many_restocks),
    "two-default-keys": Case("TwoHomes", True, send_orders_with_two_keys),
    "sql-recount": Case("SqlRecount", False, send_recount, True),
}


def run_cases(environment, names, control):
    cases = {name: CASES[name] for name in names}
    schema = "".join(
        f"create table {case.class_name} (id int primary key, sku text unique, quantity int);"
        f"create table {case.class_name}_ledger (id text primary key, account int, amount int);"
        for case in cases.values() if case.uses_sql)
    environment.jdbc_url = schema and environment.start_postgres(schema)
    environment.start_shop(",".join(case.class_name for case in cases.values()), variables={"JDBC_URL": environment.jdbc_url} if schema else {})
    for case in cases.values():
        case.send_traffic(environment, case.class_name.lower(), control)
    deadline = time.monotonic() + SETTLE_SECONDS
    if os.environ.get("RESTART_NODE"):
        time.sleep(8)
        node = environment.processes[-2]
        node.kill()
        node.wait()
        environment.start_node()
    harness.poll_until(environment.list_findings, 40)
    time.sleep(max(0, deadline - time.monotonic()))
    environment.wait_for_idle_queue()
    exit_status = 0
    for name, case in cases.items():
        flow = case.class_name.lower()
        findings = [finding for finding in environment.list_findings() if any(flow in key for key in finding["resources"])]
        states = {finding["state"] for finding in findings}
        status = 2 if "pending" in states and "confirmed" not in states else int(("confirmed" in states) != case.expects_report)
        exit_status = max(exit_status, status)
        post_count = sum(flow in json.dumps(post) for post in environment.posts)
        print(f"{('PASS', 'BUG', 'HARNESS FAILURE')[status]} {name}{' (control)' * control}, {post_count} posts: "
              + "; ".join(f"{finding['state']} {finding.get('severity') or ''} {finding['summary']} ({finding['reason']})" for finding in findings), flush=True)
    return exit_status
