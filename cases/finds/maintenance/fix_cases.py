"""Reports the races of flows.py, deploys their fixes, and checks each with the cluster and with `replay`."""
import itertools
import json
import os
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from flows import FIRST_SET, FIXES, FLOWS, SCHEMA, SECOND_SET
from harness import (ARCHITECTURE, HOST, JVM_OPTIONS, MANIFEST_TYPE, HarnessError, compute_digest, create_layer, poll_until,
                     run_checked, run_command, send_request, wait_until)

CASES = {}
PROJECT = Path(__file__).resolve().parent
IMPORTS = "import static shop.Server.*;\nimport java.sql.Connection;\n" + "".join(f"import {name}.*;\n" for name in ("java.sql", "java.util", "java.util.concurrent", "redis.clients.jedis", "redis.clients.jedis.params"))
USERS = ("alice", "robert", "carol", "dave", "erin", "frank", "grace", "heidi")


def build_jar(builder, source):
    members, _, body = source.rpartition("@@")
    text = f"package shop;\n{IMPORTS}final class Handler {{\n{members}\nstatic Server.Reply handleRequest(Server.Request r) throws Exception {{\n{body}\n}}\n}}\n"
    jar = builder.directory / f"shop-{compute_digest((text + (PROJECT / 'src/Server.java').read_text()).encode())[7:19]}.jar"
    if not jar.exists():
        directory = builder.directory / uuid.uuid4().hex
        directory.mkdir()
        (directory / "Handler.java").write_text(text)
        run_checked(["javac", "-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", "-g", "-cp", f"{builder.libraries}/*", "-d", directory / "classes", directory / "Handler.java", PROJECT / "src/Server.java"])
        run_checked(["jar", "cf", directory / "app.jar", "-C", directory / "classes", "."])
        os.replace(directory / "app.jar", jar)
    return jar


class Shop:
    """Runs the services of `flow_names`, their stores and a payment gateway that obeys Idempotency-Key."""

    def __init__(self, environment, flow_names):
        self.environment, self.flows = environment, {name: FLOWS[name] for name in flow_names}
        environment.free_ports += range(environment.api_port + 20, environment.api_port + 100)
        self.ports, self.sources, self.instances, self.entries, self.report_ids = {}, {}, {}, {}, {}
        self.entity_ids, self.release_numbers, self.charges, self.sql_port = itertools.count(4101), itertools.count(1), {}, environment.allocate_port()
        self.base_layer = environment.add_blob(environment.builder.build_base_layer(), "application/vnd.oci.image.layer.v1.tar")
        environment.registry.intercept = self.handle_charge
        (environment.directory / "bundles").mkdir()
        self.schema_file = environment.directory / "schema.sql"
        self.schema_file.write_text(SCHEMA)
        environment.start_redis()
        if any("." in flow.store for flow in self.flows.values()):
            environment.start_process("postgres", [environment.product / "bin/lib/start-store", "postgresql", self.sql_port, "postgres", "app"])
            wait_until(lambda: self.run_sql("SELECT 1").returncode == 0, "PostgreSQL")
            self.run_sql(SCHEMA)
        for flow in self.flows.values():
            for service in flow.sources:
                self.ports[service] = [environment.allocate_port() for _ in range(2 if service in flow.replicated else 1)]

    def handle_charge(self, handler):
        if handler.path != "/v1/charges":
            return False
        charges = self.charges.setdefault(json.loads(handler.body)["order"], {})
        charge_id = charges.setdefault(handler.headers["Idempotency-Key"] or uuid.uuid4().hex, "ch_" + uuid.uuid4().hex[:20])
        handler.send_body(200, json.dumps({"id": charge_id, "status": "succeeded"}).encode(), {"Content-Type": "application/json"})
        return True

    def run_sql(self, sql):
        return run_command(["psql", "-h", HOST, "-p", self.sql_port, "-U", "app", "-Atc", sql, "postgres"])

    def call_redis(self, *arguments):
        return run_checked(["redis-cli", "-h", HOST, "-p", self.environment.redis_port, *arguments]).strip()

    def get_variables(self, flow, service, port):
        variables = dict(PORT=str(port), REDIS_PORT=str(self.environment.redis_port), GATEWAY_URL=f"http://{self.environment.registry_address}")
        if "." in flow.store:
            variables["JDBC_URL"] = f"jdbc:postgresql://{HOST}:{self.sql_port}/postgres?user=app"
        if callee := dict(itertools.pairwise(flow.sources)).get(service):
            variables["NEXT_URL"] = f"http://{HOST}:{self.ports[callee][0]}/{callee}"
        return variables

    def push_image(self, service, jar):
        environment, tag = self.environment, f"1.{next(self.release_numbers)}"
        layers = [self.base_layer, environment.add_blob(create_layer({"/app/app.jar": jar.read_bytes()}), self.base_layer["mediaType"])]
        configuration = {"os": "linux", "architecture": ARCHITECTURE, "rootfs": {"type": "layers", "diff_ids": [layer["digest"] for layer in layers]},
                         "config": {"Env": ["PATH=/jre/bin:/bin"], "WorkingDir": "/app", "Entrypoint": ["java", *JVM_OPTIONS, "-cp", "/app/app.jar:/app/libs/*", "shop.Server"]}}
        manifest = {"schemaVersion": 2, "mediaType": MANIFEST_TYPE, "layers": layers,
                    "config": environment.add_blob(json.dumps(configuration).encode(), "application/vnd.oci.image.config.v1+json")}
        environment.registry.tags[f"shop/{service}", tag] = environment.add_blob(json.dumps(manifest).encode(), MANIFEST_TYPE)["digest"]
        return f"{environment.registry_address}/shop/{service}:{tag}"

    def deploy_flow(self, name, changes):
        """Replaces the instances of each service whose source differs from the running one."""
        environment, flow = self.environment, self.flows[name]
        for service, source in {**flow.sources, **changes}.items():
            if self.sources.get(service) == source:
                continue
            jar = build_jar(environment.builder, source)
            command = ["java", *JVM_OPTIONS, "-cp", f"{jar}:{environment.builder.libraries}/*", "shop.Server"]
            entry = {"image": self.push_image(service, jar)} if flow.uses_images else {"command": command}
            entry.update(port=self.ports[service][0], env=self.get_variables(flow, service, self.ports[service][0]))
            if "." in flow.store:
                entry["databases"] = {"postgres": str(self.schema_file)}
            for port in self.ports[service]:
                if port in self.instances:
                    environment.stop_process(self.instances[port])
                variables = dict(self.get_variables(flow, service, port), RACEPROOF_SERVICE=service, RACEPROOF_INSTANCE=f"{service}-{uuid.uuid4().hex[:8]}",
                                 RACEPROOF_COLLECTORS=f"{HOST}:{environment.data_port}", **({"RACEPROOF_IMAGE": entry["image"]} if flow.uses_images else {}))
                options = [f"-javaagent:{environment.product}/agent/target/raceproof-agent.jar", f"-Duser.home={environment.directory}"]
                self.instances[port] = environment.start_process(service, ["java", *options, *command[1:]], variables)
                wait_until(lambda: send_request(port, "GET", "/health")[0] == 200, f"the service {service}")
            self.sources[service], self.entries[service] = source, entry

    def deploy_flows(self, changes_by_flow):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda item: self.deploy_flow(*item), changes_by_flow.items()))
        self.write_configuration()

    def write_configuration(self):
        self.environment.write_configuration(services=self.entries, dependencies=[{"match": "POST */v1/charges", "kind": "effect", "repeatable": True}])

    def send_requests(self, name, offsets):
        """Sends one request at each of `offsets` for a new entity, and returns a description of the harm, or None."""
        flow, entity_id = self.flows[name], next(self.entity_ids)
        start, amounts = {"sum": (1000, (100, 30, 7, 4, 11, 13, 17, 19)), "stock": (10, (7 if len(offsets) < 3 else 3,) + (6,) * 7), "charge": ("unpaid", (2500,) * 8)}[flow.kind]
        table, _, column = flow.store.partition(".")
        if column:
            self.run_sql(f"INSERT INTO {table} (id, {column}) VALUES ({entity_id}, {start})")
        else:
            self.call_redis("SET", f"{table}:{entity_id}", start)
        service = next(iter(flow.sources))

        def send_one(index):
            time.sleep(offsets[index])
            body = json.dumps({"user": USERS[0 if flow.kind == "charge" else index], "amount": amounts[index]})
            return send_request(self.ports[service][index % len(self.ports[service])], "POST", f"/{service}/{entity_id}", body)[0]

        with ThreadPoolExecutor(len(offsets)) as pool:
            statuses = list(pool.map(send_one, range(len(offsets))))
        time.sleep(flow.settle_seconds)
        if 500 in statuses:
            self.environment.log(f"{name} answered {statuses}")
        if flow.kind == "charge":
            count = len(self.charges.get(entity_id, {}))
            return f"order {entity_id} was charged {count} times" if count > 1 else None
        total = sum(amount for amount, status in zip(amounts, statuses) if status == 200)
        expected = start + total if flow.kind == "sum" else start - total
        value = int(self.run_sql(f"SELECT {column} FROM {table} WHERE id = {entity_id}").stdout if column else self.call_redis("GET", f"{table}:{entity_id}"))
        return f"{table} {entity_id} is {value} after {statuses}, expected {max(expected, 0)}" if value != expected or value < 0 else None

    def find_report(self, name):
        prefix = self.flows[name].store.partition(".")[0]
        return next((finding for finding in self.environment.list_findings("confirmed") if any(prefix in key for key in finding["resources"])), None)

    def report_races(self, slot_count):
        """Starts a node with `slot_count` slots, unless that is 0."""
        environment = self.environment
        self.write_configuration()
        if slot_count:
            environment.launch_node("node", "collector,controller,sandbox", environment.api_port, "--copies", 1, "--data-port", environment.data_port, "--sandbox-slots", slot_count)
        self.deploy_flows(dict.fromkeys(self.flows, {}))
        time.sleep(4)
        for name in self.flows:
            self.send_requests(name, (0,))
            self.send_requests(name, (0, 1.5) if self.flows[name].replicated else (0,))
            environment.log(f"production: {wait_until(lambda: self.send_requests(name, (0, 0.03)), f'a race in {name}', 30)}")
        for name in self.flows:
            if not (report := poll_until(lambda: self.find_report(name), 240)):
                environment.log_findings()
                raise HarnessError(f"{name} has no report after 240 s")
            self.report_ids[name] = report["id"]
            wait_until(lambda: environment.call_cli("export", report["id"], "--output", f"bundles/{name}.bundle", "--api", f"{HOST}:{environment.api_port}").returncode == 0, "the export")
        environment.wait_for_idle_queue()
        environment.log_findings()

    def replay_bundle(self, name):
        result = self.environment.call_cli("replay", f"bundles/{name}.bundle", "--config", self.environment.configuration_file)
        return result.returncode, " ".join(result.stdout.split())

    def check_fixes(self, names):
        """Deploys one fix for each flow. Returns each fix's finding state and the exit status of `replay`."""
        environment, results = self.environment, {}
        for name in names:
            if schema := FIXES[name].schema:
                self.run_sql(schema)
                self.schema_file.write_text(self.schema_file.read_text() + schema + "\n")
        self.deploy_flows({FIXES[name].flow: FIXES[name].sources for name in names})
        with ThreadPoolExecutor(2) as pool:
            replays = list(pool.map(lambda name: self.replay_bundle(FIXES[name].flow), names))
        environment.wait_for_idle_queue(10)
        findings = {finding["id"]: finding for finding in environment.list_findings()}
        for name, (status, output) in zip(names, replays):
            finding, is_right = findings[self.report_ids[FIXES[name].flow]], FIXES[name].is_right
            results[name] = (finding["state"], status)
            is_expected = (finding["state"], status) == ("fixed", 0) if is_right else finding["state"] != "fixed" and status != 0
            environment.log(f"{'right' if is_right else 'wrong'} {name}: {finding['state']}, exit {status}{'' if is_expected else ' UNEXPECTED'}\n"
                            f"      cluster: {finding['reason'][:450]}\n      replay: {output[:450]}")
        return results


def check_tally(environment, names):
    queues = {}
    for flow in FLOWS:
        wrong, right = ([name for name in names if FIXES[name].flow == flow and FIXES[name].is_right == is_right] for is_right in (False, True))
        if queue := [name for pair in itertools.zip_longest(wrong, right) for name in pair if name]:
            queues[flow] = queue
    shop, results = Shop(environment, queues), {}
    shop.report_races(2)
    for batch in itertools.zip_longest(*queues.values()):
        results.update(shop.check_fixes([name for name in batch if name]))
    for key, count in sorted(Counter(("right" if FIXES[name].is_right else "wrong", *result) for name, result in results.items()).items()):
        environment.log(f"{key}: {count}")
    return any(not FIXES[name].is_right and (state == "fixed" or status == 0) for name, (state, status) in results.items())


def check_first_set(environment, control):
    """20 wrong and 20 right fixes of eight flows. Control: only the right ones."""
    return check_tally(environment, [name for name in FIRST_SET if FIXES[name].is_right or not control])


def check_second_set(environment, control):
    """20 further wrong fixes. It has no control."""
    return check_tally(environment, SECOND_SET)


def create_case(name):
    def check_fix(environment, control):
        fix = FIXES[name]
        shop = Shop(environment, [fix.flow])
        shop.report_races(1)
        deployed = fix.control if control else name
        state, status = shop.check_fixes([deployed])[deployed]
        shop.send_requests(fix.flow, (0,))
        harm = poll_until(lambda: shop.send_requests(fix.flow, fix.offsets), 30)
        environment.log(f"production with {deployed}: {harm or 'no harm in 30 s'}")
        if harm and os.environ.get("OBSERVE_SECONDS"):
            deadline, harm_count = time.monotonic() + int(os.environ["OBSERVE_SECONDS"]), 1
            while time.monotonic() < deadline:
                harm_count += bool(shop.send_requests(fix.flow, fix.offsets))
                time.sleep(2)
            environment.log(f"production showed the harm {harm_count} times")
            environment.log_findings()
        if FIXES[deployed].is_right:
            return bool(harm) or (state, status) != ("fixed", 0)
        if not harm and not control:
            raise HarnessError(f"production showed no harm with {deployed}")
        return state == "fixed" or status == 0

    check_fix.__doc__ = f"Deploys this {'right' if FIXES[name].is_right else 'wrong'} fix of the flow {FIXES[name].flow}."
    return check_fix


CASES.update({"first-set": check_first_set, "second-set": check_second_set, **{name: create_case(name) for name in FIXES}})
