"""Seven services behind round-robin balancers, with rolling deploys and a settable wall clock for each process.

Ports from the base: +0 to +9 APIs, +10 to +19 data, +20 to +26 balancers, +30 Redis, +31 provider, +32 webhooks, +40 to +99 instances.
"""
import contextlib
import itertools
import os
import signal
import socket
import struct
import time

from network import BIND_HOST, PROXY_HOST, start_thread
from shop_harness import CONTROLLERS, Shop, require, send_request, wait_until

DEEP_SERVICES = ["storefront", "cart", "orders", "inventory", "payments", "shipping"]
SERVICES = DEEP_SERVICES + ["wallet"]
INSTANCE_COUNTS = dict(storefront=1, cart=1, orders=2, inventory=1, payments=1, shipping=1, wallet=2)
CALLEES = dict(storefront=["cart"], cart=["orders"], orders=["inventory", "payments", "shipping"], payments=["gateway"], wallet=["gateway"])
CARD_NUMBER = "4242424242424242"
# By handler: the key's prefix, its initial value, the entry service, and the services that access the key.
FLOWS = dict(checkout=("order", "pending", "storefront", ["orders"]), locked=("safeorder", "pending", "storefront", ["orders"]),
             buy=("stock", "1", "storefront", ["orders", "inventory"]), safebuy=("safestock", "1", "storefront", ["orders", "inventory"]),
             topup=("credit", "100", "storefront", ["orders", "payments"]), visit=("visits", "100", "storefront", ["orders"]),
             pay=("invoice", "pending", "wallet", ["wallet"]), deposit=("balance", "100", "wallet", ["wallet"]), view=("views", "100", "wallet", ["wallet"]))
SERIAL_VALUES = dict(topup=180, deposit=180, visit=102, view=102)


class DeepShop(Shop):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.instances, self.instance_numbers, self.releases = {}, itertools.count(), dict.fromkeys(SERVICES, 1)
        self.rotations = {service: itertools.count() for service in SERVICES}
        self.sandbox_slots, self.wallet_handlers = 1, ["price", "hit"]
        self.environment["RACEPROOF_SANDBOX_LOG"] = "jobs"

    def get_service_port(self, service):
        return self.base_port + 20 + SERVICES.index(service)

    def create_environment(self, service, port):
        ports = {f"{callee.upper()}_PORT": self.gateway_port if callee == "gateway" else self.get_service_port(callee) for callee in CALLEES.get(service, ())}
        return {name: str(value) for name, value in dict(ports, PORT=port, REDIS_PORT=self.redis_port).items()}

    def describe_build(self, service, release):
        return dict(command=["java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx192m", "-jar", str(self.jar.with_name(f"shop-{release}.jar"))],
                    env=self.create_environment(service, self.get_service_port(service)))

    def set_clock_offset(self, name, seconds):
        """Sets the wall clock of `name`, at once if it runs."""
        path = self.directory / f"{name}.clock"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, struct.pack("<q", int(seconds * 1e9)))
        os.close(descriptor)
        self.process_variables[name] = dict(LD_PRELOAD=str(self.jar.with_name("clock_offset.so")), CLOCK_OFFSET_FILE=str(path))
        if seconds or name in self.processes:
            self.record_fault(f"clock of {name} {seconds:+} s")

    def start_all(self, services=SERVICES, collectors=CONTROLLERS, workers=("s0",), clock_offsets={}):
        for host, offset in itertools.product((BIND_HOST, PROXY_HOST), range(100)):
            socket.create_server((host, self.base_port + offset)).close()  # fails if another process listens there
        self.collectors, self.workers = list(collectors), list(workers)
        self.api_ports.update({name: self.base_port + index for index, name in enumerate(dict.fromkeys(CONTROLLERS + self.collectors + self.workers))})
        self.configuration["services"] = {service: dict(self.describe_build(service, 1), port=self.get_service_port(service)) for service in services}
        self.write_configuration()
        self.start_process("redis", [self.product / "bin/lib/start-store", "redis", self.redis_port])
        self.serve_http(self.gateway_port, self.handle_provider_call)
        self.serve_http(self.webhook_port, self.handle_webhook_post)
        for name, port in self.api_ports.items():
            self.network.start_proxy(name, port, False)
            self.network.start_proxy(name, port + 10, True)
            self.set_clock_offset(name, clock_offsets.get(name, 0))
            self.start_node(name)
        require(wait_until(lambda: self.is_ready(self.api_ports), 150), "all nodes are ready within 150 s")
        for name in CONTROLLERS:
            start_thread(self.poll_findings, name)
        start_thread(self.poll_status)
        starters = [start_thread(self.add_instance, service, clock_offsets.get(service, 0)) for service in services for _ in range(INSTANCE_COUNTS[service])]
        for thread in starters:
            thread.join()
        require(len(self.serving) == len(starters), "all instances serve")
        for service in services:
            start_thread(self.accept_connections, service, socket.create_server((BIND_HOST, self.get_service_port(service)), backlog=128))
        for service, handlers, interval in (("storefront", ["browse"], 0.2), ("wallet", self.wallet_handlers, 0.05)):
            if service in services:
                require(self.call_service(service, f"/{handlers[0]}/1")[0] == 200, f"{service} answers")
                start_thread(self.send_background_load, service, handlers, interval)
        time.sleep(4)
        self.log("ready")

    def start_node(self, name):
        if name in self.processes:
            self.record_fault(f"start {name}")
        roles = ["sandbox", "--sandbox-slots", self.sandbox_slots] if name in self.workers else [",".join(["collector"] * (name in self.collectors) + ["controller"] * (name in CONTROLLERS))]
        self.start_process(name, [
            *(["nice"] if name in self.workers else []), self.script, "node", "--roles", *roles, "--id", name, "--failure-domain", name,
            "--host", PROXY_HOST, "--bind", BIND_HOST, "--api-port", self.api_ports[name], "--data-port", self.api_ports[name] + 10,
            "--data-dir", self.directory / name, "--config", self.directory / "raceproof.json", *(["--zone", self.zones[name]] if name in self.zones else []),
            "--controllers", ",".join(f"{other}={PROXY_HOST}:{self.api_ports[other]}" for other in CONTROLLERS)])

    def add_instance(self, service, clock_offset=0):
        number = next(self.instance_numbers)
        name, port, rotation = f"{service}{number}", self.base_port + 40 + number % 60, number % len(self.collectors)
        self.instances[name] = dict(name=name, service=service, port=port, start=time.time(), end=None, signal=None, connection_count=0)
        self.set_clock_offset(name, clock_offset)
        addresses = [f"{PROXY_HOST}:{self.api_ports[other] + 10}" for other in self.collectors[rotation:] + self.collectors[:rotation]]
        self.start_process(name, [
            "java", "-Xmx192m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", f"-javaagent:{self.agent}", f"-Duser.home={self.directory}",
            f"-Draceproof.service={service}", f"-Draceproof.instance={name}", "-Draceproof.collectors=" + ",".join(addresses),
            "-jar", self.jar.with_name(f"shop-{self.releases[service]}.jar")], **self.create_environment(service, port))
        if wait_until(lambda: send_request(port, "POST", f"/{self.wallet_handlers[0] if service == 'wallet' else 'price'}/1", "1")[0] == 200, 90):
            self.serving.add(name)
        return name

    def list_instances(self, service):
        return sorted(name for name in self.serving.copy() if self.instances[name]["service"] == service)

    def end_instance(self, name, number):
        """Removes the instance from its balancer and ends it. SIGTERM waits for its requests first."""
        instance = self.instances[name]
        self.serving.discard(name)
        if number == signal.SIGTERM:
            time.sleep(0.1)
            wait_until(lambda: not instance["connection_count"], 30)
        instance.update(signal=number.name, signaled_at=time.time())
        self.signal_process(name, number)
        instance["end"] = time.time()

    def deploy_service(self, service, new_release=True, clock_offset=0, keep_old_build=True):
        """Updates the catalog for a new release, then replaces the instances one at a time."""
        self.record_fault(f"* deploy {service}, new release: {new_release}")
        if new_release:
            self.releases[service] += 1
            old_builds = [self.describe_build(service, release) for release in range(1, self.releases[service])]
            self.configuration["services"][service].update(self.describe_build(service, self.releases[service]), other_builds=old_builds if keep_old_build else [])
            self.write_configuration()
        for name in self.list_instances(service):
            self.add_instance(service, clock_offset)
            self.end_instance(name, signal.SIGTERM)

    def accept_connections(self, service, listener):
        while True:
            start_thread(self.forward_connection, service, listener.accept()[0])

    def forward_connection(self, service, client):
        def copy_stream(source, target):
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    target.sendall(data)
            with contextlib.suppress(OSError):
                target.shutdown(socket.SHUT_WR)
        with client, contextlib.suppress(OSError):
            if not (names := wait_until(lambda: self.list_instances(service), 60)):
                return
            instance = self.instances[names[next(self.rotations[service]) % len(names)]]
            with self.lock:
                instance["connection_count"] += 1
            try:
                with socket.create_connection((BIND_HOST, instance["port"])) as server:
                    for end in (client, server):
                        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    sender = start_thread(copy_stream, client, server)
                    copy_stream(server, client)
                    sender.join(0.5)
            finally:
                with self.lock:
                    instance["connection_count"] -= 1

    def call_service(self, service, path, body="1"):
        start = time.time()
        status, reply = send_request(self.get_service_port(service), "POST", path, body, 120)
        self.requests.append((service, start, time.time(), status))
        return status, reply.decode()

    def call_instance(self, name, path, body="1"):
        """Serves `settle_charges`: wallet is the reconciler."""
        return self.call_service("wallet", path, body)

    def send_background_load(self, service, handlers, interval_seconds):
        for count in itertools.count():
            if not self.loading:
                return
            self.call_service(service, f"/{handlers[count % len(handlers)]}/{count % 50}")
            time.sleep(interval_seconds)

    def plant_race(self, kind, word, sequential=False):
        """Sends two requests for a new id, which overlap unless `sequential`, and audits Redis and the provider for the harm."""
        prefix, initial_value, entry_service, key_services = FLOWS[kind]
        entity_id, statuses, threads = str(next(self.ids)), [], []
        race = dict(kind=kind, word=word, id=entity_id, pattern=prefix + word, key=f"{prefix}{word}:{entity_id}", statuses=statuses, sequential=sequential,
                    key_services=key_services, services=DEEP_SERVICES if entry_service == "storefront" else ["wallet"])
        self.run_redis(f"SET {race['key']} {initial_value}")
        race["start"] = time.time()
        for body in ("30", "50") if kind in ("topup", "deposit") else [f'{{"card":"{CARD_NUMBER}"}}' if initial_value == "pending" else "1"] * 2:
            threads.append(start_thread(lambda body: statuses.append(self.call_service(entry_service, f"/{kind}{word}/{entity_id}", body)[0]), body))
            threads[-1].join(None if sequential else 0.08)
        for thread in threads:
            thread.join()
        race["end"], value = time.time(), self.run_redis(f"GET {race['key']}")
        race["charges"] = [charge["id"] for charge in self.charges if charge["invoice"] == entity_id]
        race["harmed"] = statuses == [200, 200] and (len(race["charges"]) == 2 if initial_value == "pending" else int(value) < SERIAL_VALUES.get(kind, 0))
        self.races.append(race)
        self.log(f"race {race['key']}: statuses {statuses}, value {value}, {len(race['charges'])} charges, {race['end'] - race['start']:.1f} s")
        return race
