"""A cluster, a fleet, clients and a webhook receiver. Records what clients send and get back."""
import glob
import hashlib
import hmac
import http.client
import http.server
import itertools
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

from build import RESERVATION_WORDS, TWIN_WORDS, WORDS, WORKFLOW_WORDS
from network import BIND_HOST, PROXY_HOST, Network, list_stored_batches, start_thread

CONTROLLERS = ["c0", "c1", "c2"]
WEBHOOK_SECRET = "made-up-webhook-secret"
NEVER = 1e18


def send_request(port, method, path, body=None, timeout=10):
    connection = http.client.HTTPConnection(BIND_HOST, port, timeout=timeout)
    try:
        connection.connect()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # no TIME_WAIT
        connection.request(method, path, body, {"Content-Type": "application/json"} if path.startswith("/api") else {})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        connection.close()


def wait_until(condition, timeout_seconds):
    deadline = time.time() + timeout_seconds
    while not (result := condition()) and time.time() < deadline:
        time.sleep(0.2)
    return result


def list_patterns(finding):
    return {resource.split(":")[0] for resource in finding["resources"]} - {"order"}


class Cluster:
    """Ports from `base_port`: +0 to +7 APIs, +8 Redis, +9 webhook, +10 to +17 data, +20 to +29 instances."""

    def __init__(self, product, jar, directory, base_port, seed, node_options=(), extra_collectors=(), heap_mib=768):
        self.script, self.jar, self.directory, self.base_port = str(product / "bin/raceproof"), jar, directory, base_port
        self.random, self.started, self.running, self.loading = random.Random(seed), time.time(), True, True
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("RACEPROOF_")
                            or name in ("RACEPROOF_SKIP_BUILD", "RACEPROOF_TOOLS")}
        self.environment.update(RACEPROOF_HOME=str(directory / "home"),
                                RACEPROOF_JAVA_OPTS=f"-Xmx{heap_mib}m -XX:+UseSerialGC -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1")
        self.agent = subprocess.check_output([self.script, "agent-path"], env=self.environment, text=True).strip()
        self.environment["RACEPROOF_SKIP_BUILD"] = "1"
        self.collectors, self.node_options = CONTROLLERS + list(extra_collectors), list(node_options)
        self.api_ports = {name: base_port + index for index, name in enumerate(self.collectors + ["s0"])}
        self.redis_port, self.webhook_port = base_port + 8, base_port + 9
        self.processes, self.nodes, self.instance_processes = [], {}, []
        self.network = Network(lambda: {name: node.pid for name, node in self.nodes.copy().items() if node.poll() is None})
        self.words = dict(racy=iter(WORDS), safe=iter(TWIN_WORDS), stock=iter(WORKFLOW_WORDS), seat=iter(RESERVATION_WORDS))
        self.key_ids = itertools.count(1000)
        self.instances, self.races, self.faults, self.answers, self.changes = [], [], [], [], []
        self.deliveries, self.silence_posts, self.statuses, self.failed_requests, self.violations = [], [], [], [], []
        self.latest_findings, self.report_times, self.bundles, self.notes = {}, {}, {}, {}
        self.get_webhook_status = lambda delivery: 200
        self.background_interval = 0.05
        self.service_variables, self.path_suffix, self.handler_suffix = {}, "", ""
        self.clock_offsets = {}  # seconds, by node or instance name, from its next start
        self.lock = threading.Lock()

    def print_progress(self, text):
        print(f"[{time.time() - self.started:6.1f}] {text}", file=sys.stderr, flush=True)

    def record_fault(self, text):
        self.faults.append((time.time(), text))
        self.print_progress(text)

    def add_count(self, name, count=1):
        self.notes[name] = self.notes.get(name, 0) + count

    def start_process(self, name, command, **variables):
        with open(self.directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen([str(part) for part in command], cwd=self.directory, env=self.environment | variables,
                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        self.processes.append(process)
        return process

    def create_service_environment(self, port):
        return dict(PORT=str(port), REDIS_PORT=str(self.redis_port), BILLING_PORT=str(self.base_port + 23)) | self.service_variables

    def create_clock_environment(self, name):
        if name not in self.clock_offsets:
            return {}
        return dict(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME=f"{self.clock_offsets[name]:+d}",
                    FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")

    def start_all(self):
        for name, variables in (("raceproof", {}), ("fixed", {"FIXED": "1"})):
            services = {service: dict(command=["java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx256m", "-jar", str(self.jar)],
                                      port=port, env=self.create_service_environment(port) | variables)
                        for service, port in (("wallet", self.base_port + 20), ("billing", self.base_port + 23))}
            (self.directory / f"{name}.json").write_text(json.dumps(dict(
                services=services,
                webhook=dict(url=f"http://{BIND_HOST}:{self.webhook_port}/hook", secret=WEBHOOK_SECRET))))
        for port in [self.redis_port, *self.api_ports.values()]:
            socket.create_server((BIND_HOST, port)).close()  # fails if the port is in use
        self.start_process("redis", ["redis-server", "--bind", BIND_HOST, "--port", self.redis_port, "--save", ""])
        self.serve_webhook()
        for name, port in self.api_ports.items():
            self.network.start_proxy(name, port, False)
            self.network.start_proxy(name, port + 10, True)
            self.start_node(name)
        if not wait_until(lambda: self.is_ready(self.api_ports), 150):
            raise RuntimeError("the cluster was not ready within 150 s")
        for name in CONTROLLERS + ["s0"]:
            start_thread(self.poll_findings, name)
        start_thread(self.poll_status)
        starts = [("w0", 0, "wallet"), ("w1", 1, "wallet"), ("w2", 2, "wallet"), ("b0", 3, "billing")]
        for thread in [start_thread(self.start_instance, *start) for start in starts]:
            thread.join()
        if not all(self.get_instance(name)["serving"] for name, _, _ in starts):
            raise RuntimeError("an instance did not start")
        time.sleep(3)
        self.print_progress("ready")

    def stop_all(self):
        self.running = self.loading = False
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    # Nodes

    def start_node(self, name, disk="own"):
        """`disk` is "own", "empty", or "stale" for the copy from the last `copy_disk`."""
        if disk != "own":
            shutil.rmtree(self.directory / name)
        if disk == "stale":
            shutil.copytree(self.directory / f"{name}.stale", self.directory / name)
        if name in self.nodes:
            self.record_fault(f"start {name} on its {disk} disk")
        roles = (["sandbox", "--sandbox-slots", 2] if name == "s0"
                 else ["collector,controller" if name in CONTROLLERS else "collector", *self.node_options])
        self.nodes[name] = self.start_process(name, [
            self.script, "node", "--roles", *roles, "--id", name, "--failure-domain", name, "--host", PROXY_HOST, "--bind", BIND_HOST,
            "--api-port", self.api_ports[name], "--data-port", self.api_ports[name] + 10, "--data-dir", self.directory / name,
            "--config", self.directory / "raceproof.json",
            "--controllers", ",".join(f"{other}={PROXY_HOST}:{self.api_ports[other]}" for other in CONTROLLERS)], **self.create_clock_environment(name))

    def signal_node(self, name, number):
        os.killpg(self.nodes[name].pid, number)
        self.record_fault(f"{number.name} {name}")
        if number in (signal.SIGKILL, signal.SIGTERM):
            self.nodes[name].wait(90)

    def copy_disk(self, name):
        os.killpg(self.nodes[name].pid, signal.SIGSTOP)
        time.sleep(0.05)
        shutil.rmtree(self.directory / f"{name}.stale", ignore_errors=True)
        shutil.copytree(self.directory / name, self.directory / f"{name}.stale")
        os.killpg(self.nodes[name].pid, signal.SIGCONT)

    def list_segments(self, name):
        return sorted(path for path in (self.directory / name / "collector").glob("*.segment") if path.stat().st_size > 600)

    def truncate_log(self, name):
        for path in self.list_segments(name)[-1:]:
            os.truncate(path, self.random.randrange(path.stat().st_size))
            self.record_fault(f"truncate the last segment of {name}")

    def corrupt_log(self, name):
        for path in self.list_segments(name)[-3:]:
            with open(path, "r+b") as segment:
                for _ in range(4):
                    segment.seek(self.random.randrange(path.stat().st_size - 512))
                    segment.write(self.random.randbytes(512))
        self.record_fault(f"corrupt 12 sectors of {name}")

    def isolate_node(self, name, from_emitters=True):
        self.network.isolated_nodes.add(name)
        if from_emitters:
            self.network.unreachable_nodes.add(name)
        self.record_fault(f"isolate {name} from nodes" + " and emitters" * from_emitters)

    def isolate_instance(self, name):
        self.network.isolated_instances.add(name)
        self.record_fault(f"isolate instance {name}")

    def restore_network(self):
        for blocked in (self.network.isolated_nodes, self.network.unreachable_nodes, self.network.isolated_instances, self.network.failed_links):
            blocked.clear()
        self.record_fault("restore the network")

    def is_ready(self, names):
        return all(send_request(self.api_ports[name], "GET", "/readyz", timeout=3)[0] == 200 for name in names)

    def wait_for_readiness(self, names=None):
        if not wait_until(lambda: self.is_ready(names or self.collectors), 120):
            self.violations.append(("O9_nodes_recover", f"not ready 120 s after: {self.faults[-1][1]}"))

    def check_copies(self, label, names=None, age_seconds=60, end=None):
        """Each batch that was acknowledged in the `age_seconds` before `end` must be on two of the disks `names`."""
        end = end or time.time()
        # A corrupt record and the loss of its other copy are two faults, which no promise covers.
        start = max([end - age_seconds] + [at for at, text in self.faults if text.startswith("corrupt")])
        acknowledged = [(emitter["id"], batch["sequence"]) for emitter in list(self.network.emitters.values())
                        for batch in list(emitter["batches"].values()) if start < (batch["acked"] or 0) < end]
        disks = [list_stored_batches(self.directory / name) for name in names or self.collectors]
        lacking = [batch_id for batch_id in acknowledged if sum(batch_id in disk for disk in disks) < 2]
        self.add_count("batches_checked_for_two_copies", len(acknowledged))
        if lacking:
            self.violations.append(("I1_two_copies", f"{label}: {len(lacking)} of {len(acknowledged)} batches, such as {lacking[0]}"))

    def find_leader(self):
        def ask_controllers():
            answers = [send_request(self.api_ports[name], "GET", "/api/v1/controller", timeout=1) for name in CONTROLLERS]
            leaders = [state for state in (json.loads(body) for status, body in answers if status == 200) if state["leader"]]
            return leaders and max(leaders, key=lambda state: state["term"])["id"]
        return wait_until(ask_controllers, 60) or CONTROLLERS[0]

    def fetch_json(self, path):
        for name in self.api_ports:
            status, body = send_request(self.api_ports[name], "GET", path, timeout=3)
            if status == 200:
                return json.loads(body)

    def run_command(self, *arguments):
        self.record_fault("raceproof " + " ".join(arguments))
        addresses = ",".join(f"{BIND_HOST}:{self.api_ports[name]}" for name in CONTROLLERS)
        return self.start_process("cli", [self.script, *arguments, "--api", addresses]).wait()

    # The fleet

    def start_instance(self, name, slot, service="wallet"):
        port = self.base_port + 20 + slot
        instance = dict(name=name, service=service, port=port, start=time.time(), end=NEVER, serving=False,
                        expected_events=0, request_count=0, slowest_seconds=0, exact=True)
        collectors = CONTROLLERS[slot % 3:] + CONTROLLERS[:slot % 3]
        with self.lock:
            instance["index"] = len(self.instances)
            self.instances.append(instance)
            self.instance_processes.append(self.start_process(name, [
                "java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", f"-javaagent:{self.agent}",
                f"-Duser.home={self.directory}", f"-Draceproof.service={service}", f"-Draceproof.instance={name}",
                f"-Draceproof.kill.switch={self.directory / (name + '.off')}",
                "-Draceproof.collectors=" + ",".join(f"{PROXY_HOST}:{self.api_ports[other] + 10}" for other in collectors),
                "-jar", self.jar], **self.create_service_environment(port), **self.create_clock_environment(name)))
        if not wait_until(lambda: send_request(port, "POST", "/price/1", "1", 30)[0] == 200, 90):
            raise RuntimeError(f"instance {name} did not start within 90 s")
        instance.update(serving=True, expected_events=3)
        self.print_progress(f"instance {name} serves on port {port}")
        start_thread(self.send_background_load, instance)

    def get_instance(self, name):
        return next(instance for instance in reversed(self.instances) if instance["name"] == name)

    def signal_instance(self, name, number, settle_seconds=0.1):
        instance = self.get_instance(name)
        process = self.instance_processes[instance["index"]]
        instance["serving"] = False
        time.sleep(settle_seconds)  # the load balancer removes the instance
        self.record_fault(f"{number.name} instance {name}")
        instance["signalled"] = time.time()
        process.send_signal(number)
        instance["serving"] = number == signal.SIGCONT
        if number in (signal.SIGKILL, signal.SIGTERM):
            process.wait(30)
            instance["end"] = time.time()

    def call_instance(self, instance, path, body, command_count=1, sleep_seconds=0):
        """Returns the body of a 200 response, or None. A request, its response and each command are one event each."""
        start = time.time()
        status, reply = send_request(instance["port"], "POST", path, body, 150)
        with self.lock:
            instance["request_count"] += 1
            instance["expected_events"] += 2 + command_count
            if instance.get("signalled", 0) < start and instance["serving"]:
                instance["slowest_seconds"] = max(instance["slowest_seconds"], time.time() - start - sleep_seconds)
                if status not in (200, 409):
                    self.failed_requests.append((start, instance["name"], path, status, reply.decode()))
            instance["exact"] &= status == 200
        return reply.decode() if status == 200 else None

    def send_background_load(self, instance):
        """Keys have a Pareto distribution, so that key 1 gets 38% of the requests."""
        draws = random.Random(instance["index"])
        while self.loading and instance["end"] == NEVER:
            if instance["serving"]:
                self.call_instance(instance, f"/{draws.choice(['view', 'price'])}/{int(draws.paretovariate(0.7)) % 10000}", "1")
            time.sleep(self.background_interval)

    def run_redis(self, command):
        with socket.create_connection((BIND_HOST, self.redis_port)) as connection:
            connection.sendall(command.encode() + b"\r\n")
            return connection.recv(256).decode().split()[-1]

    def plant_race(self, label, kind="lost_update", on=("w0", "w1"), millis=30, before_race=None, after_race=None, word=None,
                   response_delay_millis=0):
        """Plants one race on a code site and key pattern of its own, and audits Redis for its harm.

        lost_update: two overlapping read-modify-write requests. The second waits `millis`, at least 200 ms, before its write.
        hot_key: one such request on on[0], while on[1] increments the key atomically about 600 times per second for 3 s.
        oversell: two overlapping check-then-decrement requests for the last unit.
        checkout: the same, but `wallet` checks and then calls `billing`, which decrements.
        workflow: two clients each order the last unit and then pay for it, 0.4 s after the order's response.
        twin: correct code.
        The first request on on[0], or each checkout, responds `response_delay_millis` after its last store command.
        """
        prefix = dict(twin="safe", workflow="stock", oversell="seat", checkout="seat").get(kind, "racy")
        with self.lock:
            word, key_id = word or next(self.words[prefix]), next(self.key_ids)
        key, instances, replies = f"{prefix}{word}:{key_id}", [self.get_instance(name) for name in on], []
        self.run_redis(f"SET {key} {1 if kind in ('workflow', 'oversell', 'checkout') else 100}")
        race = dict(label=label, kind=kind, pattern=prefix + word, key=key, service=instances[0]["service"],
                    instances=[instance["index"] for instance in instances + [self.get_instance("b0")] * (kind == "checkout")])

        def call_handler(instance, handler, body, command_count):
            sleep_seconds = body / 1000 if isinstance(body, int) else 0
            if response_delay_millis and (kind == "checkout" or instance is instances[0] and handler != "pay"):
                body, sleep_seconds = f"{body} {response_delay_millis}", sleep_seconds + response_delay_millis / 1000
            replies.append(reply := self.call_instance(instance, f"/{handler}{word}{self.handler_suffix}/{key_id}{self.path_suffix}", str(body), command_count, sleep_seconds))
            return reply

        def send_credits(deadline):
            while time.time() < deadline:
                time.sleep(random.uniform(0, 0.01))
                call_handler(instances[1], "credit", 1, 1)

        def order_and_pay(instance, delay_seconds):
            time.sleep(delay_seconds)
            order = call_handler(instance, "order", 1, 2)
            time.sleep(0.4)
            call_handler(instance, "pay", json.loads(order)["order"] if order else "none", 3)
        credit_threads = []
        if kind == "hot_key":
            credit_threads = [start_thread(send_credits, time.time() + 3) for _ in range(24)]
            time.sleep(1)
        if before_race:
            before_race()
        race["start"] = time.time()
        if kind == "hot_key":
            call_handler(instances[0], "deposit", 7, 2)
        elif kind == "workflow":
            for thread in [start_thread(order_and_pay, instance, index * 0.1) for index, instance in enumerate(instances)]:
                thread.join()
        else:
            handler = dict(twin="topup", oversell="reserve", checkout="checkout").get(kind, "deposit")
            for thread in [start_thread(call_handler, instance, handler, amount, 2) for instance, amount in zip(instances, (7, millis))]:
                thread.join()
        race["end"] = time.time()
        if after_race:
            after_race()
        for thread in credit_threads:
            thread.join()
        value = int(self.run_redis(f"GET {key}"))
        expected = dict(hot_key=106 + len(replies), workflow=0, oversell=0, checkout=0).get(kind, 107 + millis)
        race.update(harmed=value < expected and all(replies), value=value, expected_value=expected)
        self.races.append(race)
        return race

    def wait_for_report(self, race, timeout_seconds=60):
        return wait_until(lambda: self.report_times.get(race["pattern"]), timeout_seconds)

    # Observers

    def poll_findings(self, node):
        port = self.api_ports[node]
        while self.running:
            start = time.time()
            status, body = send_request(port, "GET", "/api/v1/findings?state=all", timeout=4)
            end = time.time()
            if status == 200:
                findings = json.loads(body)
                reports = [finding for finding in findings if finding["state"] == "confirmed"]
                with self.lock:
                    self.answers.append(dict(node=node, start=start, end=end, reports=[report["id"] for report in reports],
                                             patterns=sorted(set().union(*map(list_patterns, findings)))))
                    for finding in findings:
                        state = (finding["state"], finding.get("reason"), finding["resources"])
                        if self.latest_findings.get(finding["id"]) != state:
                            self.latest_findings[finding["id"]] = state
                            self.changes.append(dict(finding, at=end, node=node))
                for report in reports:
                    for pattern in list_patterns(report):
                        self.report_times.setdefault(pattern, end)
                    if report["id"] not in self.bundles:
                        status, bundle = send_request(port, "GET", f"/api/v1/findings/{report['id']}/bundle", timeout=4)
                        if status == 200:
                            self.bundles.setdefault(report["id"], bundle)
                        elif status == 404:
                            self.violations.append(("R1_bundles_persist", f"{node} lists {report['id']} without a bundle"))
            time.sleep(1.5)

    def poll_status(self):
        while self.running:
            start = time.time()
            if status := self.fetch_json("/api/v1/status"):
                self.statuses.append(dict(
                    start=start, at=time.time(), events=status["events"], alerts=status["alerts"], queue=status["replay_queue"],
                    windows={name: status["windows"][name] for name in ("open", "complete", "incomplete", "defects")},
                    services=status["services"], load_average=round(os.getloadavg()[0]),
                    nodes={node["id"]: [node["state"], node.get("ingestion")] for node in status["nodes"]},
                    emitters={emitter["id"]: [emitter["state"], emitter.get("retirement_cause")] for emitter in status["emitters"]}))
            time.sleep(2)

    def serve_webhook(self):
        cluster = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                payload, status = json.loads(body), 200
                digest = hmac.new(WEBHOOK_SECRET.encode(), self.headers["Raceproof-Timestamp"].encode() + b"." + body, hashlib.sha256)
                if "finding" in payload:
                    delivery = dict(at=time.time(), id=payload["finding"]["id"], header=self.headers["Raceproof-Delivery"],
                                    signed=self.headers["Raceproof-Signature"] == "sha256=" + digest.hexdigest())
                    status = delivery["status"] = cluster.get_webhook_status(delivery)
                    cluster.deliveries.append(delivery)
                else:
                    cluster.silence_posts.append(dict(at=time.time(), text=payload["text"]))
                try:
                    self.send_response_only(status)
                    self.send_header("Content-Length", "0")
                    self.send_header("Connection", "close")
                    self.end_headers()
                except OSError:
                    pass
        start_thread(http.server.ThreadingHTTPServer((BIND_HOST, self.webhook_port), Handler).serve_forever)

    def create_history(self):
        emitters = [dict(emitter, batches=sorted(emitter["batches"].copy().values(), key=lambda batch: batch["sequence"]))
                    for emitter in self.network.emitters.copy().values()]
        fields = "instances races faults answers changes deliveries silence_posts statuses failed_requests violations".split()
        return dict({name: list(getattr(self, name)) for name in fields}, emitters=emitters, started=self.started, ended=time.time(),
                    notes=self.notes, refusal_count=self.network.refusal_count, sampling_count=self.network.sampling_count,
                    roster=self.fetch_json("/api/v1/emitters") or [], findings=self.fetch_json("/api/v1/findings?state=all") or [])
