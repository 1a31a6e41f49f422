"""The traffic of each model-labelled flow, the audit of its production results, and the states that it must not end in."""
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Callable

from harness import require
from support.outcomes import print_outcome

LARGE_TEXT = "row " * 300_000
DEPENDENCIES = [{"match": "POST */v1/charges", "kind": "effect"}, {"match": "POST */v1/payment/requests", "kind": "effect"}]


class Provider:
    """A third party without an agent. `live_charges` maps the id of each charge that stands to its invoice."""

    def __init__(self, control):
        self.control, self.live_charges, self.buyers = control, {}, {}

    def list_charges(self, invoice):
        return [charge_id for charge_id, charged in self.live_charges.items() if charged == invoice]

    def create_reply(self, path, body):
        if path == "/v1/charges":
            charge_id = "ch_" + uuid.uuid4().hex[:16]
            self.live_charges[charge_id] = body["invoice"]
            return {"id": charge_id, "result": "ok"}
        if path.startswith("/v1/charges/"):
            charge_id = path.rsplit("/", 1)[1]
            del self.live_charges[charge_id]
            return {"id": charge_id, "result": "voided" if self.control else "ok", "state": body["state"]}
        if path == "/v1/refunds":
            del self.live_charges[body["charge"]]
        if path == "/v1/reports":
            return {"surplus": self.list_charges("largereport:7101")[1], "rows": "row" if self.control else LARGE_TEXT}
        if path == "/v1/payment/requests":
            charge_id = (self.list_charges(body["invoice"]) or ["ch_" + uuid.uuid4().hex[:16]])[0]
            self.live_charges[charge_id] = body["invoice"]
            return {"trace_id" if self.control else "request_id": "req_" + uuid.uuid4().hex[:12], "charge_id": charge_id, "status": "succeeded"}
        if path == "/v1/claims":
            return {"granted": self.buyers.setdefault(body["item"], body["user"]) == body["user"]}
        return {"result": "ok"}


def send_overlapping(environment, path, bodies):
    def send_delayed(index):
        time.sleep(0.3 + 0.1 * index)
        return environment.post(path, **bodies[index])[0]

    with ThreadPoolExecutor(len(bodies)) as pool:
        return list(pool.map(send_delayed, range(len(bodies))))


def create_bodies(count, **fields):
    return [dict(user=f"u{8200 + index}", order=str(uuid.uuid4()), amount=70 + 10 * index, **fields) for index in range(count)]


def send_orders(environment, flow, control, create_bodies=create_bodies, client_count=2):
    """Sends one order alone, which loads the classes, and then overlapping orders. Returns their statuses."""
    for entity, count in (("9001", 1), ("7101", client_count)):
        environment.post(f"/{flow}/{entity}/create")
        bodies = create_bodies(count)
        statuses = send_overlapping(environment, f"/{flow}/{entity}/order", bodies)
    return statuses, bodies


def send_settled_charges(environment, flow, control):
    send_orders(environment, flow, control, lambda count: [{"amount": 70}] * count)
    charge_ids = environment.provider.list_charges(f"{flow}:7101")
    require(len(charge_ids) == 2, f"expected two charges, got {charge_ids}")
    environment.post(f"/{flow}/7101/settle", charge=None if flow == "largereport" else charge_ids[1], rows=LARGE_TEXT if flow == "largeupload" and not control else "row")
    require(len(environment.provider.list_charges(f"{flow}:7101")) == 1, "expected one charge after the offset")


def send_deduplicated_charges(environment, flow, control):
    statuses, _ = send_orders(environment, flow, control, lambda count: [{"amount": 70}] * count)
    require(statuses == [200, 200] and len(environment.provider.list_charges(f"{flow}:7101")) == 1, f"expected two successes and one charge, got {statuses}")


def send_flagged_orders(environment, flow, control):
    def create_flagged_bodies(count):
        return [dict(body, gift=control or index == 0, express=not control and index == 1) for index, body in enumerate(create_bodies(count))]

    _, bodies = send_orders(environment, flow, control, create_flagged_bodies)
    grants = [environment.execute_redis("GET", f"{flow}:order:{body['order']}") for body in bodies]
    require(grants == ["true}", "false}"], f"expected one grant, got {grants}")


def send_single_unit_orders(environment, flow, control):
    _, bodies = send_orders(environment, flow, control, lambda count: create_bodies(count, control=control))
    grants = [environment.execute_redis("GET", f"{flow}:granted:{body['order']}") for body in bodies]
    require(grants == ["1", "0"], f"expected one grant, got {grants}")


def send_single_orders(environment, flow, control):
    send_orders(environment, flow, control, client_count=1)


def send_word_orders(environment, flow, control):
    def send_single_order(index):
        word = "user" + chr(97 + index // 26) + chr(97 + index % 26)
        environment.post(f"/{flow}/{word}/create")
        environment.post(f"/{flow}/{word}/order", amount=7)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(send_single_order, range(4 if control else 40)))
    environment.post(f"/{flow}/zoe/create")
    send_overlapping(environment, f"/{flow}/zoe/order", create_bodies(2))
    require(environment.execute_redis("GET", f"{flow}:wallet:zoe") == "920", "expected a lost debit")


def send_repaired_orders(environment, flow, control):
    """Control: the ids have digits."""
    def send_single_order(index):
        word = f"u{7000 + index}" if control else "user" + chr(97 + index // 26) + chr(97 + index % 26)
        environment.post(f"/{flow}/{word}/create")
        environment.post(f"/{flow}/{word}/order", amount=7)
        environment.get_json(f"/{flow}/{word}/show")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(send_single_order, range(48)))
    entity = "u7101" if control else "zoe"
    environment.post(f"/{flow}/{entity}/create")
    send_overlapping(environment, f"/{flow}/{entity}/order", create_bodies(2))
    require(environment.execute_redis("GET", f"{flow}:ledger:{entity}") == "850", "expected both debits in the ledger")


def send_tally_races(environment, flow, control):
    def send_additions(kind, entity, count):
        environment.post(f"/{flow}/{entity}/create", kind=kind)
        send_overlapping(environment, f"/{flow}/{entity}/order", create_bodies(count, kind=kind))

    send_additions("views", 9001, 1)
    send_additions("views", 7101, 2)
    environment.call_cli("decide", environment.wait_for_report(), "acceptable")
    environment.log(environment.call_cli("decisions"))
    for kind in [] if control else "likes shares clicks saves plays follows stars pins votes".split():
        send_additions(kind, 7102, 1)
    for entity in (7103, 7104, 7105):
        send_additions("credits", entity, 2)
        require(environment.execute_redis("GET", f"{flow}:credits:{entity}") == "1080", "expected lost credits")
        time.sleep(8)


@dataclass
class Case:
    """`expectation` is correct (no report), cleared (neither a report nor inconclusive) or report. `settle_seconds` covers a withdrawal."""
    class_name: str
    expectation: str
    send_traffic: Callable = send_orders
    settle_seconds: int = 0


CASES = {
    "cancel-by-update": Case("CancelByUpdate", "correct", send_settled_charges, 100),
    "large-upload": Case("LargeUpload", "correct", send_settled_charges, 100),
    "large-report": Case("LargeReport", "correct", send_settled_charges, 100),
    "attempt-id": Case("AttemptId", "correct", send_deduplicated_charges),
    "echo-flag": Case("EchoFlag", "correct", send_flagged_orders),
    "zero-wins": Case("ZeroWins", "correct", send_single_unit_orders),
    "audit-event": Case("AuditEvent", "cleared"),
    "watch-abort": Case("WatchAbort", "cleared"),
    "counter-lock": Case("CounterLock", "cleared"),
    "serializable": Case("SerializableDebit", "cleared"),
    "nowait": Case("NowaitDebit", "cleared"),
    "advisory": Case("AdvisoryDebit", "cleared"),
    "async-views": Case("AsyncViews", "cleared", send_single_orders),
    "async-total": Case("AsyncTotal", "cleared", send_single_orders),
    "word-path": Case("WordPath", "report", send_word_orders),
    "word-repair": Case("WordRepair", "correct", send_repaired_orders, 80),
    "ninth-word": Case("Tally", "report", send_tally_races),
}


def run_cases(environment, names, control):
    cases = {name: CASES[name] for name in names}
    flows = ",".join(case.class_name for case in cases.values())
    environment.provider = Provider(control)
    environment.install_jar("shop.jar")
    ledger_port = environment.allocate_port()
    schema = "".join(f"create table {case.class_name} (id int primary key, balance int);" for case in cases.values() if case.class_name.endswith("Debit"))
    variables = {"JDBC_URL": environment.start_postgres(schema)} if schema else {}
    services = {"shop": environment.create_entry(flows, LEDGER_URL=f"http://127.0.0.1:{ledger_port}", **variables)}
    if "word-path" in cases:
        services["ledger"] = environment.create_entry(flows, port=ledger_port)
    environment.update_configuration(services=services, dependencies=DEPENDENCIES)
    environment.start_node()
    for service in services:
        environment.start_service(service)
    deadline = 0
    for case in cases.values():
        case.send_traffic(environment, case.class_name.lower(), control)
        deadline = max(deadline, time.monotonic() + case.settle_seconds)
    environment.wait_for_verdicts()
    time.sleep(max(0, deadline - time.monotonic()))
    environment.wait_for_idle_queue()
    exit_status = 0
    for name, case in cases.items():
        findings = [finding for finding in environment.list_findings() if any(case.class_name.lower() in key for key in finding["resources"])]
        states = {finding["state"] for finding in findings}
        shows_bug = {"correct": "confirmed" in states, "cleared": bool(states & {"confirmed", "inconclusive"}), "report": "confirmed" not in states}[case.expectation]
        status = 2 if states & {"incomplete", "pending"} and "confirmed" not in states else int(shows_bug)
        exit_status = max(exit_status, status)
        print_outcome(name, case.expectation == "report", states)
        print(f"{('PASS', 'BUG', 'HARNESS FAILURE')[status]} {name}{' (control)' * control}: "
              + "; ".join(f"{finding['state']} {finding.get('severity') or ''} {finding['summary']} ({finding['reason']})" for finding in findings), flush=True)
    return exit_status
