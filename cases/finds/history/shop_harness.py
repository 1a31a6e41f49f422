"""Real nodes, shop services under the agent, a payment provider and webhook receivers. Records what clients send and get back.

The recording proxies are those of the checkout's cases/history/network.py.
Ports from the base: +0 to +9 APIs, +10 to +19 data, +20 to +29 instances, +30 Redis, +31 provider, +32 webhooks.
"""
import hashlib
import hmac
import http.client
import http.server
import itertools
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import uuid

from network import BIND_HOST, NETLINK_SOCK_DIAG, PROXY_HOST, SOCK_DIAG_BY_FAMILY, Network, start_thread

CONTROLLERS = ["c0", "c1", "c2"]
WEBHOOK_SECRET = "made-up-webhook-secret"
# By instance name: its service and its port's offset.
INSTANCES = dict(front0=("storefront", 20), front1=("storefront", 21), orders0=("orders", 22), inventory0=("inventory", 23),
                 payments0=("payments", 24), payments1=("payments", 25), reconciler0=("reconciler", 26),
                 payments2=("payments", 27), payments3=("payments", 28))
# By kind of race: the handler, the key's prefix, its initial value, and the instances that get the two requests.
FLOWS = dict(pay=("pay", "invoice", "pending", ("payments0", "payments1")),
             checkout=("checkout", "order", "pending", ("front0", "front1")),
             locked_checkout=("lockedcheckout", "safeorder", "pending", ("front0", "front1")),
             buy=("buy", "stock", "1", ("front0", "front1")),
             safe_buy=("safebuy", "safestock", "1", ("front0", "front1")),
             deposit=("deposit", "balance", "100", ("payments0", "payments1")),
             view=("view", "views", "100", ("payments0", "payments1")),
             capture=("capture", "capture", "pending", ("payments0", "payments1")),
             queue_charge=("queuecharge", "bill", "pending", ("payments0", "payments1")),
             queue_total=("queuetotal", "total", "0", ("payments0", "payments1")),
             tab=("tab", "tab", "0", ("payments0", "payments1")))


def send_request(port, method, path, body=None, timeout=10):
    """Returns the status and the body. The status is 0 without a response."""
    connection = http.client.HTTPConnection(BIND_HOST, port, timeout=timeout)
    try:
        connection.request(method, path, body, {"Content-Type": "application/json" if path.startswith("/api") else "text/plain"})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        connection.close()


def wait_until(condition, timeout_seconds):
    deadline = time.time() + timeout_seconds
    while not (result := condition()) and time.time() < deadline:
        time.sleep(0.1)
    return result


def require(condition, description):
    if not condition:
        raise RuntimeError(f"precondition failed: {description}")
    return condition


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def get_pattern(finding):
    return finding["resources"][0].split(":")[0] if finding["resources"] else ""


class FastNetwork(Network):
    """Finds a connection's process with `find`, because a scan of /proc in this process delays every proxy during a partition."""

    def find_source_node(self, source_port, port):
        endpoints = struct.pack(">HH16s16s", source_port, port, socket.inet_aton(BIND_HOST), socket.inet_aton(PROXY_HOST))
        query = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF) + endpoints + struct.pack("=Iii", 0, -1, -1)
        with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
            kernel.send(struct.pack("=IHHII", 16 + len(query), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + query)
            reply = kernel.recv(4096)
        if struct.unpack_from("=H", reply, 4)[0] == SOCK_DIAG_BY_FAMILY:
            nodes = {f"/proc/{pid}/fd": name for name, pid in self.list_node_pids().items()}
            pattern = "socket:?%d?" % struct.unpack_from("=I", reply, 84)
            directory = subprocess.run(["find", *nodes, "-lname", pattern, "-printf", "%H", "-quit"], capture_output=True, text=True).stdout
            if directory in nodes:
                return nodes[directory]
        raise OSError(f"the connection from port {source_port} is closed")


class Shop:
    def __init__(self, product, jar, directory, base_port):
        self.product, self.jar, self.directory, self.base_port = product, jar, directory, base_port
        self.script, self.started, self.running, self.loading = str(product / "bin/raceproof"), time.time(), True, True
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("RACEPROOF_")}
        self.environment.update(RACEPROOF_SKIP_BUILD="1", RACEPROOF_HOME=str(directory / "home"),
                                RACEPROOF_JAVA_OPTS="-Xmx512m -XX:+UseSerialGC -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1")
        self.agent = subprocess.check_output([self.script, "agent-path"], env=self.environment, text=True).strip()
        self.processes, self.all_processes, self.api_ports, self.zones = {}, [], {}, {}
        self.network = FastNetwork(lambda: {name: self.processes[name].pid for name in self.api_ports
                                            if name in self.processes and self.processes[name].poll() is None})
        self.redis_port, self.gateway_port, self.webhook_port = base_port + 30, base_port + 31, base_port + 32
        self.charges, self.refunds, self.posts, self.races, self.faults, self.requests = [], [], [], [], [], []
        self.answers, self.changes, self.statuses, self.lifetimes, self.latest = [], [], [], [], {}
        self.get_webhook_reply = lambda post: (200, {})
        self.create_background_body = lambda: "1"
        self.instance_variables, self.serving = {}, set()
        self.process_variables, self.node_options, self.provider_delays = {}, [], {}
        self.ids, self.lock = itertools.count(7001), threading.Lock()
        self.configuration = dict(
            dependencies=[dict(match=f"POST */v1/{route}", kind="effect") for route in ("charges", "refunds")],
            webhooks=[self.describe_webhook("first")])

    def log(self, text):
        print(f"[{time.time() - self.started:6.1f}] {text}", file=sys.stderr, flush=True)

    def record_fault(self, text):
        self.faults.append((time.time(), text))
        self.log(text)

    def describe_webhook(self, name, **settings):
        return dict(url=f"http://{BIND_HOST}:{self.webhook_port}/{name}", secret=WEBHOOK_SECRET, **settings)

    def create_service_environment(self, offset):
        ports = dict(PORT=offset, ORDERS_PORT=22, INVENTORY_PORT=23, PAYMENTS_PORT=24, REDIS_PORT=30, GATEWAY_PORT=31, RECONCILER_PORT=26)
        return {name: str(self.base_port + value) for name, value in ports.items()}

    def describe_service(self, offset, **variables):
        return dict(command=["java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx192m", "-jar", str(self.jar)],
                    port=self.base_port + offset, env=self.create_service_environment(offset) | variables)

    def write_configuration(self):
        (self.directory / "next.json").write_text(json.dumps(self.configuration))
        (self.directory / "next.json").rename(self.directory / "raceproof.json")

    def start_process(self, name, command, **variables):
        with open(self.directory / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), cwd=self.directory, env=self.environment | variables | self.process_variables.get(name, {}),
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        self.all_processes.append(self.processes[name])

    def start_all(self, instances=("payments0", "payments1", "reconciler0"), collectors=CONTROLLERS, workers=("s0",), request_interval=0.2):
        self.collectors, self.workers, self.request_interval = list(collectors), list(workers), request_interval
        self.api_ports.update({name: self.base_port + index for index, name in enumerate(self.collectors + self.workers)})
        self.configuration["services"] = {
            INSTANCES[name][0]: self.describe_service(INSTANCES[name][1], **self.instance_variables.get(name, {})) for name in reversed(instances)}
        self.write_configuration()
        self.start_process("redis", [self.product / "bin/lib/start-store", "redis", self.redis_port])
        self.serve_http(self.gateway_port, self.handle_provider_call)
        self.serve_http(self.webhook_port, self.handle_webhook_post)
        for name, port in self.api_ports.items():
            self.network.start_proxy(name, port, False)
            self.network.start_proxy(name, port + 10, True)
            self.start_node(name)
        require(wait_until(lambda: self.is_ready(self.api_ports), 150), "all nodes are ready within 150 s")
        for name in CONTROLLERS:
            start_thread(self.poll_findings, name)
        start_thread(self.poll_status)
        for thread in [start_thread(self.start_instance, name) for name in instances]:
            thread.join()
        require(self.serving == set(instances), "all instances serve")
        for name in instances:
            start_thread(self.send_background_load, name)
        time.sleep(3)
        self.log("ready")

    def stop_all(self):
        self.running = self.loading = False
        for process in self.all_processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def start_node(self, name):
        if name in self.processes:
            self.record_fault(f"start {name}")
        roles = ["sandbox", "--sandbox-slots", 2] if name in self.workers else ["collector,controller" if name in CONTROLLERS else "collector"]
        self.start_process(name, [
            self.script, "node", "--roles", *roles, "--id", name, "--failure-domain", name, "--host", PROXY_HOST, "--bind", BIND_HOST,
            "--api-port", self.api_ports[name], "--data-port", self.api_ports[name] + 10, "--data-dir", self.directory / name, *self.node_options,
            "--config", self.directory / "raceproof.json", *(["--zone", self.zones[name]] if name in self.zones else []),
            "--controllers", ",".join(f"{other}={PROXY_HOST}:{self.api_ports[other]}" for other in CONTROLLERS)])

    def start_instance(self, name):
        service, offset = INSTANCES[name]
        order = self.collectors[offset % len(self.collectors):] + self.collectors[:offset % len(self.collectors)]
        self.lifetimes.append(dict(name=name, start=time.time(), end=None))
        self.start_process(name, [
            "java", "-Xmx192m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", f"-javaagent:{self.agent}", f"-Duser.home={self.directory}",
            f"-Draceproof.service={service}", f"-Draceproof.instance={name}",
            "-Draceproof.collectors=" + ",".join(f"{PROXY_HOST}:{self.api_ports[other] + 10}" for other in order), "-jar", self.jar],
            **(self.create_service_environment(offset) | self.instance_variables.get(name, {})))
        if wait_until(lambda: send_request(self.base_port + offset, "POST", "/price/1", "1")[0] == 200, 90):
            self.serving.add(name)

    def signal_process(self, name, number):
        if name in INSTANCES:
            self.serving.discard(name)
            time.sleep(0.2)
        os.killpg(self.processes[name].pid, number)
        self.record_fault(f"{number.name} {name}")
        if number in (signal.SIGKILL, signal.SIGTERM):
            self.processes[name].wait(90)
            for lifetime in self.lifetimes:
                if lifetime["name"] == name and not lifetime["end"]:
                    lifetime["end"] = time.time()

    def restore_network(self):
        for blocked in (self.network.isolated_nodes, self.network.unreachable_nodes, self.network.isolated_instances, self.network.failed_links):
            blocked.clear()
        self.record_fault("restore the network")

    def is_ready(self, names):
        return all(send_request(self.api_ports[name], "GET", "/readyz", timeout=3)[0] == 200 for name in names)

    def find_leader(self):
        def ask_controllers():
            replies = [send_request(self.api_ports[name], "GET", "/api/v1/controller", timeout=1) for name in CONTROLLERS]
            leaders = [state for state in (json.loads(body) for status, body in replies if status == 200) if state["leader"]]
            return leaders and max(leaders, key=lambda state: state["term"])["id"]
        return wait_until(ask_controllers, 60) or CONTROLLERS[0]

    def fetch_json(self, path):
        for port in self.api_ports.values():
            status, body = send_request(port, "GET", "/api/v1/" + path, timeout=4)
            if status == 200:
                return json.loads(body)

    def run_command(self, *arguments, nodes=CONTROLLERS):
        """Runs `raceproof` with `--api` set to `nodes`. Returns its exit status and output."""
        addresses = ["--api", ",".join(f"{BIND_HOST}:{self.api_ports[name]}" for name in nodes)] if nodes else []
        result = subprocess.run([self.script, *map(str, arguments), *addresses], cwd=self.directory, env=self.environment, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, stdin=subprocess.DEVNULL)
        self.log(f"raceproof {' '.join(map(str, arguments))}: exit {result.returncode}: {' | '.join(result.stdout.splitlines())[:200]}")
        return result.returncode, result.stdout

    def serve_http(self, port, handle_post):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                status, headers, reply = handle_post(self.path, self.headers, self.rfile.read(int(self.headers["Content-Length"])))
                try:
                    self.send_response_only(status)
                    for name, value in (headers | {"Content-Length": len(reply), "Content-Type": "application/json", "Connection": "close"}).items():
                        self.send_header(name, str(value))
                    self.end_headers()
                    self.wfile.write(reply)
                except OSError:
                    pass
        start_thread(http.server.ThreadingHTTPServer((BIND_HOST, port), Handler).serve_forever)

    def handle_provider_call(self, path, headers, body):
        is_charge = path == "/v1/charges"
        record = dict(json.loads(body), id=("ch_" if is_charge else "re_") + uuid.uuid4().hex[:20], at=time.time())
        time.sleep(self.provider_delays.get(record.get("invoice"), 0))
        (self.charges if is_charge else self.refunds).append(record)
        return 200, {}, json.dumps(dict(id=record["id"], status="succeeded")).encode()

    def handle_webhook_post(self, path, headers, body):
        payload = json.loads(body)
        kind = next(name for name in ("finding", "withdrawn_finding", "silent_emitters") if name in payload)
        digest = hmac.new(WEBHOOK_SECRET.encode(), headers["Raceproof-Timestamp"].encode() + b"." + body, hashlib.sha256).hexdigest()
        finding = payload[kind] if kind != "silent_emitters" else dict(id="", resources=[])
        post = dict(at=time.time(), receiver=path[1:], kind=kind, id=finding["id"], pattern=get_pattern(finding), finding=finding,
                    delivery=headers["Raceproof-Delivery"], signed=headers["Raceproof-Signature"] == "sha256=" + digest)
        post["status"], reply_headers = self.get_webhook_reply(post)
        self.posts.append(post)
        self.log(f"webhook {post['receiver']} <- {kind} {post['pattern']} {post['delivery']}: {post['status']}")
        return post["status"], reply_headers, b"{}"

    def list_posts(self, race, kind="finding", receiver="first"):
        return [post for post in self.posts
                if (post["pattern"], post["kind"], post["receiver"], post["status"]) == (race["pattern"], kind, receiver, 200)]

    def run_redis(self, command):
        with socket.create_connection((BIND_HOST, self.redis_port)) as connection:
            connection.sendall(command.encode() + b"\r\n")
            return connection.recv(256).decode().split()[-1]

    def call_instance(self, name, path, body="1"):
        start = time.time()
        status, reply = send_request(self.base_port + INSTANCES[name][1], "POST", path, body, 400)
        self.requests.append((name, start, time.time(), status))
        return status, reply.decode()

    def send_background_load(self, name):
        for count in itertools.count():
            if not self.loading:
                return
            if name in self.serving:
                self.call_instance(name, f"/{'price' if count % 2 else 'hit'}/{count % 50}", self.create_background_body())
            time.sleep(self.request_interval)

    def plant_race(self, kind, word, body="1"):
        """Sends two overlapping requests for a new id, and audits Redis and the provider for the harm."""
        handler, prefix, initial_value, instances = FLOWS[kind]
        entity_id, statuses = str(next(self.ids)), []
        race = dict(kind=kind, id=entity_id, pattern=prefix + word, key=f"{prefix}{word}:{entity_id}", statuses=statuses)
        if kind == "queue_total":
            race.update(pattern=prefix, key=f"{prefix}:{entity_id}")
        self.run_redis(f"SET {race['key']} {initial_value}")

        def send_one(name, amount):
            statuses.append(self.call_instance(name, f"/{handler}{word}/{entity_id}", amount)[0])
        race["start"] = time.time()
        threads = []
        for name, amount in zip(instances, ("30", "50") if kind in ("deposit", "tab", "queue_total", "queue_charge") else (body, body)):
            threads.append(start_thread(send_one, name, amount))
            time.sleep(0.03)
        for thread in threads:
            thread.join()
        race["end"], value = time.time(), self.run_redis(f"GET {race['key']}")
        race["charges"] = [charge["id"] for charge in self.charges if charge["invoice"] == entity_id]
        race["harmed"] = statuses == [200, 200] and (
            len(race["charges"]) == 2 if initial_value == "pending" else int(value) < dict(deposit=180, view=102, tab=80).get(kind, 0))
        self.races.append(race)
        self.log(f"race {race['key']}: statuses {statuses}, value {value}, {len(race['charges'])} charges")
        return race

    def settle_charges(self, race):
        """Sends the provider's notices of both charges to the reconciler, which refunds the second."""
        replies = [self.call_instance("reconciler0", f"/settle/{race['id']}", charge)[1] for charge in race["charges"]]
        require(replies == ["kept", "refunded"], f"the reconciler refunds one charge; it answered {replies}")
        race["refunded_at"] = time.time()
        self.log(f"refunded the duplicate of {race['key']} after {time.time() - race['end']:.1f} s")

    def get_finding(self, race):
        """Returns the report or anomaly of the race's key pattern in the latest answer, or an empty dictionary."""
        findings = self.answers[-1]["findings"] if self.answers else []
        return next((finding for finding in findings if finding["id"].startswith("rp-") and get_pattern(finding) == race["pattern"]), {})

    def wait_for_state(self, race, states, timeout_seconds):
        return wait_until(lambda: self.get_finding(race).get("state") in states, timeout_seconds)

    def poll_findings(self, node):
        while self.running:
            start = time.time()
            status, body = send_request(self.api_ports[node], "GET", "/api/v1/findings?state=all", timeout=4)
            if status == 200:
                findings = json.loads(body)
                with self.lock:
                    if len(self.answers) > 1:  # keeps the record small
                        self.answers[-2]["findings"] = None
                    self.answers.append(dict(node=node, start=start, end=time.time(), findings=findings,
                                             states={finding["id"]: finding["state"] for finding in findings}))
                    for finding in findings:
                        version = (finding["state"], finding["reason"], finding["severity"], finding["resources"][:1])
                        if self.latest.get(finding["id"]) != version:
                            self.latest[finding["id"]] = version
                            self.changes.append(dict(finding, at=time.time()))
                            if finding["state"] != "pending":
                                self.log(f"{finding['id']} {finding['resources'][:1]} is {finding['state']} {finding['severity'] or ''}: {finding['reason'][:220]}")
            time.sleep(0.6)

    def poll_status(self):
        while self.running:
            start = time.time()
            if status := self.fetch_json("status"):
                self.statuses.append(dict(start=start, end=time.time(), events=status["events"], alerts=status["alerts"],
                                          queue=status["replay_queue"], emitters=status["emitters"], full=status,
                                          windows={name: status["windows"][name] for name in ("open", "complete", "incomplete")}))
            time.sleep(2)
