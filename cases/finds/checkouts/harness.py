"""Runs the shop's services with their stores, a payment provider and one node. Extends ../proofs/harness.py."""
import contextlib
import importlib.util
import json
import shutil
import socket
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
PORT_COUNT = 40
JVM_OPTIONS = ["-Xmx200m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]


def load_module(path):
    specification = importlib.util.spec_from_file_location("product_" + path.stem, path)
    module = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(module)
    return module


def create_environment(product, directory, base_port, libraries, is_control):
    harness_directory = SOURCE_DIRECTORY.parent
    base = load_module(harness_directory / "proofs/harness.py")
    base.PORT_COUNT = PORT_COUNT
    start_store = product / "bin/lib/start-store"

    class Environment(base.Environment):
        helpers = base
        refund_count = 0

        def create_gateway_reply(self, path, headers, body):
            if path == "/v1/transactions" and self.count_charges(body["order"]):
                return {**({} if is_control else {"id": "ch_" + uuid.uuid4().hex[:16]}), "status": "gateway_rejected", "reason": "duplicate"}
            reply = super().create_gateway_reply(path, headers, body)
            self.refund_count += path == "/v1/refunds"
            if path == "/v1/charges":
                body["id"] = reply["id"]
            time.sleep(self.provider_delays.pop() if self.provider_delays else 0)
            return reply

        def start_mock_server(self, create_reply):
            url = super().start_mock_server(create_reply)
            self.servers[-1].lock = contextlib.nullcontext()  # A slow reply must not delay another call.
            return url

        def fetch_libraries(self, name, pom):
            if not (libraries / name).exists():
                shutil.copy(pom, directory / "pom.xml")
                base.run_checked(["mvn", "-B", "-q", "dependency:copy-dependencies", f"-DoutputDirectory={libraries / name}"], cwd=directory)
            return f"{libraries / name}/*"

        def compile_sources(self, name, pom):
            jars = self.fetch_libraries(name, SOURCE_DIRECTORY / pom)
            base.run_checked(["javac", "-J-XX:TieredStopAtLevel=1", "-g", "-parameters", "-proc:none", "-cp", jars, "-d", directory / f"{name}-classes",
                              *SOURCE_DIRECTORY.glob(f"src/{name}/*.java")])
            return f"{name}-classes:{jars}"

        def wait_for_port(self, name):
            base.wait_until(lambda: socket.create_connection((base.HOST, self.ports[name])).close() is None, name)

        def start_process(self, name, command, variables=None):
            return super().start_process(name, [*command, "--wal_level=logical"] if name == "postgres" else command, variables)

        def start_service(self, name):
            entry = self.configuration["services"][name]
            agent = [f"-javaagent:{self.agent_jar}", f"-Draceproof.service={name}", f"-Draceproof.collectors={base.HOST}:{self.data_port}"]
            self.start_process(name, ["java", *agent, f"-Djava.io.tmpdir={directory}", *entry["command"][1:]], entry["env"])
            self.wait_for_port(name)

        def start_cases(self, cases, slot_count):
            self.is_control, self.provider_delays = is_control, []
            self.variables["RACEPROOF_SANDBOX_LOG"] = "jobs"
            brokers = {broker for case in cases for broker in case.brokers}
            services = list(dict.fromkeys(service for case in cases for service in case.services))
            self.ports = {name: self.allocate_port() for name in ("kafka", "rabbit", *services)}
            self.ports.update(redis=self.redis_port, provider=int(self.gateway_url.rsplit(":", 1)[1]))
            if "kafka" in brokers:
                jars = self.fetch_libraries("broker", harness_directory / "messaging/broker.xml")
                self.start_process("kafka", [start_store, "kafka", self.ports["kafka"], "kafka", self.allocate_port(), jars])
            if "rabbit" in brokers:
                epmd_port = self.allocate_port()
                self.start_process("epmd", [start_store, "epmd", epmd_port])
                self.start_process("rabbit", [start_store, "rabbitmq", self.ports["rabbit"], "rabbit", self.allocate_port(), epmd_port])
            variables = {f"{name.upper()}_PORT": str(port) for name, port in self.ports.items()} | {"CONTROL": str(is_control)}
            schema = "\n".join(case.schema.replace("@", case.prefix + "_") for case in cases).strip()
            if schema:
                variables["JDBC_URL"] = self.jdbc_url = self.start_postgres(schema)
            commands = {"shop": ["-cp", self.compile_sources("shop", "pom.xml"), "shop.Shop"]}
            if "webflux" in services:
                commands["webflux"] = ["-cp", self.compile_sources("webflux", "src/webflux/pom.xml"), "webflux.Application"]
            entries = {service: {
                "command": ["java", *JVM_OPTIONS, *commands.get(service, commands["shop"])], "port": self.ports[service],
                "env": {**variables, "SERVICE": service, "FLOWS": ",".join(case.flow for case in cases if service in case.services)},
                **({"databases": {"shop": "schema.sql"}} if schema else {})} for service in services}
            unwatched_entry = entries.pop("feed", None)
            self.update_configuration(services=entries, dependencies=[
                {"match": "POST */v1/charges", "kind": "effect", "repeatable": True}, {"match": "POST */v1/query", "kind": "query"},
                {"match": "POST */v1/transactions", "kind": "effect"}])
            self.start_node(slot_count)
            for broker in brokers:
                self.wait_for_port(broker)
            if unwatched_entry:
                self.start_process("feed", unwatched_entry["command"], unwatched_entry["env"])
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(self.start_service, entries))
            time.sleep(8 if brokers else 2)  # Consumers join their groups after the HTTP port opens.

        def execute_sql(self, sql):
            port = self.jdbc_url.split(":")[3].split("/")[0]
            return base.run_checked(["psql", "-XqAt", "-h", base.HOST, "-p", port, "-U", "app", "-c", sql, "shop"]).strip()

        def send_request(self, service, path, body=None):
            status, text = base.send_request(self.ports[service], "GET" if body is None else "POST", path, body)
            base.require(status < 500, f"{path} returned {status}: {text}")
            return status, json.loads(text).get("result")

        def send_staggered(self, service, *requests, delay_seconds=0.08):
            """Each request is (path, body)."""
            with ThreadPoolExecutor(len(requests)) as pool:
                futures = []
                for request in requests:
                    futures.append(pool.submit(self.send_request, service, *request))
                    time.sleep(delay_seconds)
                return [future.result() for future in futures]

        def repeat_in_background(self, period_seconds, action):
            """Returns the event that stops it."""
            stop_event = threading.Event()

            def run_loop():
                while not stop_event.wait(period_seconds):
                    with contextlib.suppress(OSError):
                        action()
            threading.Thread(target=run_loop, daemon=True).start()
            return stop_event

        def read_node_files(self):
            decoding = load_module(harness_directory.parent / "clients/decoding.py")
            return decoding.decompress_frames(decoding.read_decoded(path for path in (directory / "node").rglob("*") if "collector" in str(path)))

    return Environment(directory.name, product, None, directory, base_port)
