"""Each case returns whether the bug shows, and a description. It first checks the outcome in production."""
import hashlib
import threading
import time

from harness import CHARGES

PAYMENTS = {**CHARGES, "match": "POST */v1/payments", "idempotency_key": "field:reference"}


def format_table(name, columns=""):
    return f"create table {name}(id bigint primary key, status varchar(20), amount bigint not null{columns});"


def insert_rows(environment, name):
    environment.execute_sql(f"insert into {name}(id, status, amount) select id, 'open', 2500 from generate_series(7001, 7100) id")


def list_states(environment, key):
    environment.wait_for_verdicts()
    findings = [finding for finding in environment.list_findings() if key in finding["resources"]]
    return sorted({finding["state"] for finding in findings}), "; ".join({finding["reason"] for finding in findings})


def create_double_charge_case(description, profile, flow, control_flow, watched=True):
    """A charge that is not `watched` cannot be reported, and must leave the race undecided."""
    def run_case(environment, control):
        name = control_flow if control else flow
        environment.start_stores(format_table(f"{name}_orders"))
        insert_rows(environment, f"{name}_orders")
        environment.update_configuration(services={"shop": environment.create_spring_entry(profile)}, dependencies=[CHARGES, PAYMENTS])
        environment.start_node()
        environment.start_service()
        for _ in range(2):
            environment.post(f"/{name}/7001")
        time.sleep(3)
        environment.post_concurrently(f"/{name}/7002", {}, {})
        time.sleep(3)
        serial_count, concurrent_count = (environment.count_charges(f"{name}-{order_id}") for order_id in (7001, 7002))
        environment.helpers.require(concurrent_count == 2 * serial_count > 0, f"got {serial_count} and {concurrent_count} charges")
        states, reasons = list_states(environment, f"{name}_orders:id=7002")
        shows_bug = "confirmed" not in states if watched or control else "inconclusive" not in states or "refuted" in states
        return shows_bug, f"{concurrent_count} charges instead of {serial_count}, and the findings are {states}: {reasons}"

    run_case.__doc__ = description
    return run_case


def create_wrong_fix_case(description, fix, control_fix, gateway_delay_seconds, request_gap_seconds, crosses_minute=False):
    def run_case(environment, control):
        environment.gateway_delay_seconds = gateway_delay_seconds
        environment.start_stores(format_table("invoices", ", locked_until timestamptz") + "create table leases(id bigint primary key, expires timestamptz not null);"
                                 + "create function has_ended(expires timestamptz) returns boolean language sql stable return expires < now()")
        insert_rows(environment, "invoices")
        ports = [environment.port, environment.allocate_port()]

        def deploy_build(name):
            environment.update_configuration(services={"shop": environment.create_spring_entry(FIX=name)}, dependencies=[CHARGES])
            for index, port in enumerate(ports):
                temporary_directory = environment.directory / f"tmp-{index}"
                temporary_directory.mkdir(exist_ok=True)
                if index in instances:
                    environment.stop_process(instances[index])
                environment.start_service(entry=environment.create_spring_entry(port=port, FIX=name, JAVA_TOOL_OPTIONS=f"-Djava.io.tmpdir={temporary_directory}"))
                instances[index] = environment.services.pop("shop")

        def pay_twice(invoice_id, gap_seconds):
            first = threading.Thread(target=environment.post, args=(f"/invoices/{invoice_id}/pay",))
            first.start()
            time.sleep(gap_seconds)
            environment.helpers.send_request(ports[1], "POST", f"/invoices/{invoice_id}/pay", {})
            first.join()
            return environment.count_charges(f"invoice-{invoice_id}")

        instances = {}
        environment.update_configuration(services={})
        environment.start_node()
        deploy_build("none")
        pay_twice(7001, gateway_delay_seconds + 2)
        environment.post_concurrently("/invoices/7002/pay", {}, {})
        report_id = environment.wait_for_report()
        deploy_build(control_fix if control else fix)
        finding = environment.wait_for_rerun(report_id)
        pay_twice(7003, gateway_delay_seconds + 2)
        if crosses_minute:
            time.sleep((60 - request_gap_seconds / 2 - time.time()) % 60)
        charge_count = pay_twice(7004, request_gap_seconds)
        environment.helpers.require(control or charge_count == 2, f"the wrong fix made {charge_count} charges")
        return finding["state"] == "fixed", f"the report is {finding['state']}, and the new build charges {charge_count} times: {finding['reason']}"

    run_case.__doc__ = description
    return run_case


def create_rare_repair_case(description, flow):
    def run_case(environment, control):
        name = "hourly" if control else flow
        environment.start_stores(format_table(f"{name}_prices"))
        insert_rows(environment, f"{name}_prices")
        environment.update_configuration(services={"shop": environment.create_spring_entry("rare-repairs", SPRING_CACHE_TYPE="redis")})
        environment.start_node()
        environment.start_service()
        environment.post(f"/{name}/7003", price=2600)  # A cold handler would miss the race.
        for _ in range(2):
            environment.get_json(f"/{name}/7001")
        time.sleep(25)
        environment.send_concurrently((environment.port, "GET", f"/{name}/7012"), (environment.port, "POST", f"/{name}/7012", {"price": 3100}))
        time.sleep(70)
        environment.helpers.require(environment.get_json(f"/{name}/7012") == 2500, "expected the old price after 70 s")
        states, reasons = list_states(environment, f"{name}::7012")
        return "benign" in states, f"the price is stale after 70 s, and the findings are {states}: {reasons}"

    run_case.__doc__ = description
    return run_case


def create_expiry_case(description, flow, control_flow, control_job):
    def run_case(environment, control):
        name, job = (control_flow, control_job) if control else (flow, flow)
        environment.start_stores(format_table(f"{name}_prices") + f"create table {name}_cache(id bigint primary key, price bigint, expires timestamptz)")
        insert_rows(environment, f"{name}_prices")
        environment.update_configuration(services={"shop": environment.create_spring_entry("expiry", JOBS=job)})
        environment.start_node()
        environment.start_service()
        environment.post(f"/{name}/7003", price=2600)  # A cold handler would miss the race.
        for _ in range(2):
            environment.get_json(f"/{name}/7001")
        time.sleep(20)
        environment.send_concurrently((environment.port, "GET", f"/{name}/7012"), (environment.port, "POST", f"/{name}/7012", {"price": 3100}))
        race_time = time.monotonic()
        environment.helpers.require(environment.get_json(f"/{name}/7012") == 2500, "expected the old price after the race")
        time.sleep(20)
        environment.helpers.require(environment.get_json(f"/{name}/7012") == 3100, "expected the new price after 20 s")
        # A report could be withdrawn after max_staleness.
        time.sleep(max(0, race_time + 100 - time.monotonic()))
        states, reasons = list_states(environment, f"{name}_prices:id=7012")
        return "confirmed" in states, f"the price is right after 20 s. The findings are {states}, with {len(environment.posts)} webhook posts: {reasons}"

    run_case.__doc__ = description
    return run_case


def run_late_worker_case(environment, control):
    """A double charge before a failed @Version check is replayed 240 s late. The control's entity has no version."""
    name = "stale" if control else "versioned"
    schema = format_table(f"{name}_orders", ", version bigint not null default 0") + "create table outbox(id uuid primary key, order_id bigint, amount bigint)"
    environment.start_stores(schema)
    insert_rows(environment, f"{name}_orders")
    environment.update_configuration(services={"shop": environment.create_spring_entry("jpa")}, dependencies=[CHARGES])
    command = [environment.product / "bin/raceproof", "node", "--config", environment.configuration_file]
    ports = ["--api-port", environment.api_port, "--data-port", environment.data_port]
    environment.start_process("node", [*command, "--roles", "collector,controller", *ports, "--copies", 1, "--data-dir", "node"])
    environment.helpers.wait_until(lambda: environment.query_api("status"), "the node")
    environment.start_service()
    environment.post(f"/{name}/7001")
    time.sleep(3)
    environment.post_concurrently(f"/{name}/7002", {}, {})
    environment.helpers.require(environment.count_charges(f"{name}-7002") == 2, "expected two charges")
    time.sleep(240)
    ports = ["--api-port", environment.allocate_port(), "--data-port", environment.allocate_port()]
    environment.start_process("worker", [*command, "--roles", "sandbox", *ports, "--sandbox-slots", 1, "--data-dir", "worker",
                                         "--controllers", f"127.0.0.1:{environment.api_port}"])
    states, reasons = list_states(environment, f"{name}_orders:id=7002")
    return "confirmed" not in states, f"2 charges instead of 1, and the findings are {states}: {reasons}"


def run_cache_key_case(environment, control):
    """An API key in a key of Spring's Redis cache stays in clear. The control has one colon."""
    forms = ["unnamed", "single-colon-key" if control else "cache-key-read"]
    environment.start_stores(format_table("unused"))
    environment.update_configuration(services={})
    environment.start_node()
    environment.start_service(entry=environment.create_spring_entry("secrets", FORMS=",".join(forms), SPRING_CACHE_TYPE="redis"))
    for index in range(2):
        environment.post(f"/forms/{index}")
        time.sleep(5)
    content = environment.read_node_files()
    digests = [hashlib.sha256(form.encode()).hexdigest()[:24] for form in forms]
    marker, secret = ("".join(chr(ord("G") + int(digit, 16)) if index % 3 == 0 else digit for index, digit in enumerate(digest)).encode() for digest in digests)
    environment.helpers.require(marker in content, "expected the unnamed value in the collector's files")
    return secret in content, f"the collector's files hold the key {content.count(secret)} times"


CASES = {
    "null-key": create_double_charge_case("A JSON null counts as an idempotency key. The control omits the field.", "effects", "nullkey", "absentkey"),
    "pending-list": create_double_charge_case("A job charges the ids of a synchronized list.", "effects", "list", "direct", watched=False),
    "pending-map": create_double_charge_case("A job charges the values of a ConcurrentHashMap.", "effects", "map", "direct", watched=False),
    "queue-of-ids": create_double_charge_case("A job charges the ids of a ConcurrentLinkedQueue<Long>.", "effects", "queue", "direct", watched=False),
    "pg-notify": create_double_charge_case("A LISTEN loop charges each notified id.", "effects", "notify", "direct", watched=False),
    "jetty-client": create_double_charge_case("A background task charges through Jetty's client.", "clients", "jetty", "callable", watched=False),
    "apache-async-client": create_double_charge_case("The request charges through Apache's asynchronous client.", "clients", "apache", "callable", watched=False),
    "parallel-stream": create_double_charge_case("The request charges in a parallel stream.", "clients", "parallel", "callable"),
    "database-lease": create_wrong_fix_case("A lease of 1 s by now(), for 3 s of work. The control keeps it in Redis.", "database-lease", "redis-lease", 3, 1.5),
    "routine-lease": create_wrong_fix_case("A lease of 1 s whose end a routine tests by now().", "routine-lease", "redis-lease", 3, 1.5),
    "database-time-key": create_wrong_fix_case("An idempotency key with the database's minute. The control uses the JVM's clock.", "database-time-key", "service-time-key", 1, 0.6, True),
    "nano-time-key": create_wrong_fix_case("An idempotency key with the second of nanoTime. The control uses currentTimeMillis.", "nano-key", "service-time-key", 3, 1.5),
    "file-lock": create_wrong_fix_case("A lock file in each instance's temporary directory. The control keeps its guard in memory.", "file-lock", "memory-key", 1, 0.3),
    "due-time-in-field": create_rare_repair_case("A job runs every 10 s, and clears the cache when a field says that an hour has passed.", "expired"),
    "tick-count": create_rare_repair_case("A job runs every 10 s, and clears the cache in every 360th run.", "counted"),
    "expiring-row": create_expiry_case("A cache row is read only while expires > now(). In the control a job truncates the table.", "expiring", "truncated", "truncated"),
    "swept-row": create_expiry_case("A job deletes cache rows with expires < now(). In the control the time is a parameter.", "swept", "swept", "swept-by-service-time"),
    "cache-generation": create_expiry_case("A job increments the generation in the cache's keys. In the control it deletes the keys.", "generation", "flushed", "deleted"),
    "flushdb": create_expiry_case("A job clears the cache by FLUSHDB. In the control it uses KEYS and DEL.", "flushed", "flushed", "deleted"),
    "late-worker": run_late_worker_case,
    "cache-key": run_cache_key_case,
}
