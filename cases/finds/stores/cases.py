"""Starts the stores that a list of model-labelled flows needs, sends their traffic, and audits the results."""
import collections
import contextlib
import json
import os
import runpy
import shutil
import socket
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from harness import HOST, require, run_checked, run_command, wait_until

MONGO_PASSWORD = "Mq7vRt2LpXw9"
SETTLE_SECONDS = 80  # Exceeds max_staleness, and so the time for a withdrawal.


OUTSIDE_LOCKS = collections.defaultdict(threading.Lock)


def handle_gateway_call(handler):
    """Serves a blocking lock at /acquire/NAME and /release/NAME. Other paths do nothing."""
    _, action, name = handler.path.split("/")
    handler.rfile.read(int(handler.headers["Content-Length"]))
    if action in ("acquire", "release"):
        getattr(OUTSIDE_LOCKS[name], action)()
    handler.send_response(204)
    handler.end_headers()


harness.MockHandler.do_PUT = handle_gateway_call


def create_schema(flows, binary_type):
    return "".join(
        f"create table {flow} (id bigint primary key, code varchar(80) unique, bin {binary_type} unique, day date, quantity int, price numeric(12,2), version int default 0);\n"
        f"create table {flow}_log (id serial primary key, account bigint, amount int);\n" for flow in flows if "leak" not in flow)


def wait_for_port(port):
    wait_until(lambda: socket.create_connection((HOST, port)).close() is None, f"port {port}")


def start_stores(environment, flows):
    """Returns the service's variables, and the catalog's `databases`."""
    variables, databases = {}, {}
    start_store = environment.product / "bin/lib/start-store"

    def select_flows(prefix):
        return [flow for flow in flows if flow.startswith(prefix) or (prefix in ("rabbit", "kafka") and prefix in flow)]

    if select_flows("rabbit"):
        port, distribution_port, mapper_port = (environment.allocate_port() for _ in range(3))
        environment.start_process("epmd", [start_store, "epmd", mapper_port])
        wait_for_port(mapper_port)
        environment.start_process("rabbitmq", [start_store, "rabbitmq", port, "rabbitmq", distribution_port, mapper_port])
        variables["RABBIT_PORT"] = str(port)
    if select_flows("kafka"):
        port, libraries = environment.allocate_port(), environment.builder.directory / "broker"
        if not libraries.exists():
            shutil.copy(Path(__file__).with_name("broker.xml"), environment.builder.directory)
            run_checked(["mvn", "-q", "-f", environment.builder.directory / "broker.xml", "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies", f"-DoutputDirectory={libraries}"])
        environment.start_process("kafka", [start_store, "kafka", port, "kafka", environment.allocate_port(), f"{libraries}/*", "num.partitions=2"])
        variables["KAFKA_ADDRESS"] = f"{HOST}:{port}"
        wait_for_port(port)
    if select_flows("pg"):
        variables["JDBC_URL"] = environment.start_postgres(create_schema(select_flows("pg"), "bytea") + """create extension pgcrypto; create extension hstore; create table audit (id bigserial primary key, account bigint, action text);
            create table users (id bigserial primary key, login text, password text, api_key text unique, secret bytea, profile jsonb, recovery_codes text[], api_keys text[], settings hstore, document xml, ssn bigint);""")
        databases["shop"] = "schema.sql"
    if select_flows("maria"):
        port = environment.allocate_port()
        environment.start_process("mariadb", [start_store, "mariadb", port, "mariadb"])
        client = ["mariadb", "--no-defaults", "-h", HOST, "-P", port, "-u", "root"]
        wait_until(lambda: run_command([*client, "-e", "create database depot"]).returncode == 0, "MariaDB")
        schema = create_schema(select_flows("maria"), "binary(16)") + "create table users (id bigint auto_increment primary key, login text, password text, api_key varchar(80) unique, secret blob, profile json, ssn bigint);"
        run_checked([*client, "-e", schema, "depot"])
        (environment.directory / "depot.sql").write_text(schema)
        variables["MARIADB_URL"], databases["depot"] = f"jdbc:mariadb://{HOST}:{port}/depot?user=root", "depot.sql"
    if select_flows("mongo"):
        port, key_file = environment.allocate_port(), environment.directory / "mongo.key"
        key_file.write_text(uuid.uuid4().hex)
        key_file.chmod(0o600)
        (environment.directory / "mongo").mkdir()
        environment.start_process("mongo", ["mongod", "--dbpath", "mongo", "--port", port, "--bind_ip", HOST, "--nounixsocket", "--replSet", "shop",
                                            "--oplogSize", 64, "--wiredTigerCacheSizeGB", 0.25, "--keyFile", key_file])
        wait_for_port(port)
        run_checked(["java", "-cp", f"{environment.builder.build_jar()}:{environment.builder.libraries}/*", "shop.MongoSetup", f"{HOST}:{port}", MONGO_PASSWORD])
        variables["MONGO_URL"] = f"mongodb://app:{MONGO_PASSWORD}@{HOST}:{port}/?authSource=admin&replicaSet=shop"
    if "RABBIT_PORT" in variables:
        wait_for_port(int(variables["RABBIT_PORT"]))
    return variables, databases


def start_shop(environment, flows):
    variables, databases = start_stores(environment, flows)
    environment.install_jar("shop.jar")
    entry = {**environment.create_entry(",".join(flows), **variables), **({"databases": databases} if databases else {})}
    services, port = {"shop": entry}, environment.port
    for index in range(int(os.environ.get("HOP_COUNT", 0))):  # Hops need a flow on PostgreSQL.
        next_url, port = f"http://{HOST}:{port}", environment.allocate_port()
        services[f"hop{'abcdefgh'[index]}"] = {**entry, "port": port, "env": {**entry["env"], "PORT": str(port), "FLOWS": "none", "NEXT_URL": next_url}}
    environment.order_port = port
    environment.update_configuration(services=services)
    environment.start_node(int(os.environ.get("SLOT_COUNT", 2)))
    environment.agent_options += os.environ.get("AGENT_OPTIONS", "").split()
    for name in services:
        environment.start_service(name)


def get_result(environment, flow, entity):
    return environment.get_json(f"/{flow}/{entity}/show")["result"]


def send_debits(environment, flow, entity):
    """Returns the final balance, which is 850 without a race."""
    def send_order(amount):
        return harness.send_request(environment.order_port, "POST", f"/{flow}/{entity}/order", {"order": str(uuid.uuid4()), "amount": amount})

    require(environment.post(f"/{flow}/{entity}/create")[0] == 200, f"{flow}: create failed")
    time.sleep(1)
    with ThreadPoolExecutor(2) as pool:
        first = pool.submit(send_order, 70)
        time.sleep(0 if "lockstep" in flow else 0.13)
        statuses = [send_order(70 if flow.endswith("equal") else 80)[0], first.result()[0]]
    time.sleep(1.5)
    return get_result(environment, flow, entity) if statuses == [200, 200] else statuses


def send_price_change(environment, flow, entity):
    """Returns the price that a reader gets right after the race: 100 if the cache is stale."""
    require(environment.post(f"/{flow}/{entity}/create")[0] == 200, f"{flow}: create failed")
    time.sleep(1)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(get_result, environment, flow, entity)
        time.sleep(0.15)
        environment.post(f"/{flow}/{entity}/update", amount=150)
    return get_result(environment, flow, entity)


def is_correct(flow):
    return "cache" in flow or "safe" in flow


def check_verdicts(environment, flows):
    """A correct flow must have no report, and any other flow a report."""
    start_shop(environment, flows)
    entities, results = (7101, 7202, 7303), {}

    def send_rounds(flow):
        send_round = send_price_change if "cache" in flow or "stale" in flow else send_debits
        results[flow] = [send_round(environment, flow, entity) for entity in entities]

    def clear_caches():
        with contextlib.suppress(OSError):
            while True:
                time.sleep(15)
                for flow in flows:
                    if "cron" in flow:
                        environment.post(f"/{flow}/0/clear")

    threading.Thread(target=clear_caches, daemon=True).start()
    if any("cache" in flow or "stale" in flow for flow in flows):
        for flow in flows:  # Each job and consumer has run on an entry before the first race.
            if flow.endswith(("stalelimit", "staleselect")):
                environment.post(f"/{flow}/0/fill")
            if "cache" not in flow and "stale" not in flow:
                continue
            environment.post(f"/{flow}/9001/create")
            environment.post(f"/{flow}/9001/update", amount=150)
            get_result(environment, flow, 9001)
        time.sleep(20)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(send_rounds, flows))
    environment.log(results)
    end_time = time.monotonic()
    time.sleep(22)
    for flow in flows:
        if "cache" in flow:
            prices = [get_result(environment, flow, entity) for entity in entities]
            require(prices == [150] * 3 and 100 in results[flow], f"{flow}: expected a stale price and then 150, got {results[flow]} and {prices}")
        elif "stale" in flow:
            prices = [get_result(environment, flow, entity) for entity in entities]
            require(100 in prices, f"{flow}: expected a stale price, got {prices}")
        elif "safe" in flow:
            results[flow] = [get_result(environment, flow, entity) for entity in entities]
            require(results[flow] == [850] * 3, f"{flow}: expected balances of 850, got {results[flow]}")
        elif "sell" not in flow and not {920, 930} & {result for result in results[flow] if not isinstance(result, list)}:
            environment.log(f"{flow} lost no debit")
    if any(map(is_correct, flows)):
        time.sleep(max(0, end_time + SETTLE_SECONDS - time.monotonic()))
    environment.wait_for_idle_queue()
    for flow in flows:
        if "stale" in flow:
            time.sleep(max(0, end_time + SETTLE_SECONDS - time.monotonic()))
            require(get_result(environment, flow, entities[-1]) == 100, f"{flow}: expected the price 100 after max_staleness")
    exit_status = 0
    for flow in flows:
        findings = list_flow_findings(environment, flow)
        states = {finding["state"] for finding in findings}
        post_count = sum(f'"{flow}:' in json.dumps(post) for post in environment.posts)
        has_bug = "confirmed" in states or post_count > 0 if is_correct(flow) else "confirmed" not in states
        if flow.endswith(("stalelimit", "staleselect")):  # No recording shows the job's backlog, so an anomaly is right too.
            has_bug = not states & {"confirmed", "anomaly"}
        exit_status = max(exit_status, 2 if states == {"pending"} else int(has_bug))
        print(f"{'BUG ' if has_bug else 'PASS'} {flow} {results[flow]}, {post_count} posts: "
              + ("; ".join(f"{finding['state']} {finding.get('severity') or ''} {finding['summary']} ({finding['reason']})" for finding in sorted(findings, key=lambda finding: finding["state"])) or "no finding"), flush=True)
    environment.log(f"alerts: {environment.query_api('status').get('alerts')}")
    (environment.directory / "status.json").write_text(json.dumps(environment.query_api("status")))
    return exit_status


def check_secrets(environment, flows):
    """Each flow handles one secret, which no request or response holds. Its result must equal that without the agent."""
    start_shop(environment, flows)
    entry, bare_port = environment.configuration["services"]["shop"], environment.allocate_port()
    environment.start_process("bare", entry["command"], {**entry["env"], "PORT": str(bare_port), "FLOWS": "none"})
    wait_for_port(bare_port)
    secrets, results = {}, {}
    for entity in (7101, 7202):
        for flow in flows:
            for seeded_entity in (entity, entity + 1):
                status, text = harness.send_request(bare_port, "POST", f"/{flow}/{seeded_entity}/create", {})
                require(status == 200, f"{flow}: create answered {text}")
                secrets[flow, seeded_entity] = json.loads(text)["result"]
            results[flow] = environment.post(f"/{flow}/{entity}/run"), harness.send_request(bare_port, "POST", f"/{flow}/{entity + 1}/run", {})
        time.sleep(4)
    time.sleep(12)
    decoding = runpy.run_path(str(environment.product / "cases/guards/decoding.py"))
    content = decoding["read_decoded"](path for path in (environment.directory / "node").rglob("*") if "collector" in str(path))
    exit_status = int(MONGO_PASSWORD.encode() in content)
    for flow in flows:
        require(f"/{flow}/".encode() in content, f"the node's files lack the request of {flow}")
        secret = secrets[flow, 7202].encode()
        has_bug = secret in content or secret.hex().encode() in content or results[flow][0] != results[flow][1]
        exit_status |= has_bug
        index = content.find(secret)
        print(f"{'BUG ' if has_bug else 'PASS'} {flow}: {content.count(secret)} clear copies, results {results[flow]}", content[index - 90:index + 40] if index >= 0 else "", flush=True)
    return exit_status


def list_flow_findings(environment, flow):
    return [finding for finding in environment.list_findings() if any(key.split(":")[0] in (flow, f"{flow}_log") for key in finding["resources"])]


def judge_states(environment, flows, is_racy):
    """Returns 1 if a racy flow has no report, or a correct flow has one."""
    environment.wait_for_idle_queue()
    environment.log(environment.describe_findings())
    exit_status = 0
    for flow in flows:
        states = {finding["state"] for finding in list_flow_findings(environment, flow)}
        require(states - {"pending"}, f"{flow}: expected a verdict, got {states}")
        has_bug = ("confirmed" in states) != is_racy
        exit_status |= has_bug
        print(f"{'BUG ' if has_bug else 'PASS'} {flow}: {', '.join(sorted(states))}", flush=True)
    return exit_status


def check_acceptance(environment, flows):
    """One race has two harms. After the stock's oversell is accepted, the other harm must have a report."""
    start_shop(environment, flows)
    for flow in flows:
        environment.log(send_debits(environment, flow, 7101))
    time.sleep(15)
    environment.wait_for_idle_queue()
    environment.log(environment.describe_findings())
    for flow in flows:
        reports = [finding for finding in list_flow_findings(environment, flow) if finding["state"] == "confirmed"]
        require(reports, f"{flow}: expected a report before the decision")
        report_id = min(reports, key=lambda finding: "stock" not in finding["resources"][0])["id"]
        environment.call_cli("decide", report_id, "acceptable")
        environment.call_cli("retry", report_id)
    for entity in (7202, 7303, 7404, 7505):
        for flow in flows:
            send_debits(environment, flow, entity)
        time.sleep(6)
    return judge_states(environment, flows, is_racy=True)


def check_bypass(environment, flows):
    """The reader never returns its stale copy, so no flow may have a report."""
    start_shop(environment, flows)
    for entity in (7101, 7202):
        for flow in flows:
            result = send_price_change(environment, flow, entity)
            require(result in (150, "premium"), f"{flow}: expected the new price or its tier, got {result}")
    time.sleep(12)
    return judge_states(environment, flows, is_racy=False)


def check_flows(environment, flows):
    if flows[0].startswith("bypass"):
        return check_bypass(environment, flows)
    if flows[0].startswith("accept"):
        return check_acceptance(environment, flows)
    return (check_secrets if "leak" in flows[0] else check_verdicts)(environment, flows)


# The name of a case, and its flow with and without the trigger.
CASES = {
    "mongo-delete-all": ("mongocachedelete", "mongocacheeach"),
    "mongo-delete-old": ("mongocacheaged", "mongocacheeach"),
    "mongo-update-all": ("mongocacheupdate", "mongocacheeach"),
    "expire-job": ("cacheexpire", "cachedelete"),
    "expire-hash-job": ("cachehashexpire", "cachehashdelete"),
    "expire-consumer": ("rabbitcacheexpire", "rabbitcachedelay"),
    "requested-flush": ("croncacheflush", "croncachedelete"),
    "requested-script": ("croncachescript", "croncachedelete"),
    "requested-truncate": ("pgcroncachetruncate", "pgcroncachedelete"),
    "truncate-list": ("pgcachetruncatetwo", "pgcachetruncateone"),
    "table-swap": ("pgcacheswap", "pgcachedelete"),
    "table-rename": ("mariacacheswap", "mariacachedelete"),
    "limited-job": ("pgstalelimit", "pgstalefilter"),
    "limited-job-mariadb": ("mariastalelimit", "pgstalefilter"),
    "unrelated-script": ("cronstalescript", "staleplain"),
    "ignored-guard": ("pgsellignored", "pgsellplain"),
    "increment-beside-write": ("pgversion", "pgplain"),
    "natural-key": ("pgcode", "pgplain"),
    "get-or-create": ("mongomodify", "mongoensure"),
    "check-in-filter": ("pgsellfilter", "pgsellplain"),
    "two-columns": ("pgselltwokeys", "pgsellplain"),
    "leak-hash-tag": ("redisleakhashtag", "redisleaksegment"),
    "leak-hash-field": ("redisleakfield", "redisleakmember"),
    "leak-hstore": ("pgleakhstoreread", "pgleakjsonread"),
    "leak-unnest": ("pgleakunnest", "pgleakarray"),
    "leak-cte-parameter": ("pgleakwith", "pgleakreversed"),
    "leak-cipher-key": ("pgleakcipherkey", "pgleakcrypt"),
    "leak-json-contains": ("marialeakjson", "marialeakstrcmp"),
    "leak-array-filter": ("mongoleakarrayfilter", "mongoleakindex"),
}
