"""The cases of FINDS.md, and those that held. `check_product` returns whether the bug shows, and a description."""
import base64
import hashlib
import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness import HOST, HarnessError, run_command, wait_until

CASES = {}
IDS = (4101, 4102, 4103)
OPEN_STATES = ("pending", "replaying", "queued", "deferred")


def register_case(name, flow):
    def add_case(case):
        CASES[name] = type(case.__name__, (case,), {"flow": flow, "__doc__": case.__doc__})
        return case
    return add_case


class Case:
    options = ()

    def __init__(self, environment, case_name, control):
        self.environment, self.case_name, self.control = environment, case_name, control
        self.name = case_name.replace("-", "") + ("b" if control else "a")
        self.add_services()

    def add_services(self):
        self.environment.add_service(self.name, self.flow, self.control, *self.options)

    def get_value(self, kind, entity_id):
        return self.environment.call_redis("GET", f"{self.name}:{kind}:{entity_id}")

    def start_service(self):
        for entity_id in (4100, *IDS):
            for kind in ("wallet", "total"):
                self.environment.call_redis("SET", f"{self.name}:{kind}:{entity_id}", 1000)
        self.service = self.environment.start_service(self.name)
        # The group's members join meanwhile.
        time.sleep(10)

    def call_together(self, entity_id, *calls, gap_seconds=0.15):
        with ThreadPoolExecutor(len(calls)) as executor:
            futures = []
            for name, amount in calls:
                futures.append(executor.submit(self.service.call, name, entity_id, amount))
                time.sleep(gap_seconds)
        replies = [future.result() for future in futures]
        if any(reply.startswith("status") for reply in replies):
            raise HarnessError(f"the requests returned {replies}")

    def run_rounds(self, *calls, pause_seconds=2):
        """Warms the service up on another entity, one request at a time."""
        for call in calls:
            self.call_together(4100, call)
            time.sleep(2)
        for entity_id in IDS:
            self.call_together(entity_id, *calls)
            time.sleep(pause_seconds)

    def wait_for_findings(self, timeout=200, quiet_seconds=45):
        """Returns at a report, or once no finding is open and none has changed for `quiet_seconds`."""
        deadline, changed, previous = time.monotonic() + timeout, time.monotonic(), None
        while True:
            listing = self.environment.get_json("findings?state=all")
            findings = [row for row in (listing["findings"] if isinstance(listing, dict) else listing) if self.name + ":" in json.dumps(row)]
            states = sorted(row["state"] for row in findings)
            if states != previous:
                previous, changed = states, time.monotonic()
            settled = not set(states) & set(OPEN_STATES) and time.monotonic() - changed > quiet_seconds
            if "confirmed" in states or settled or time.monotonic() > deadline:
                break
            time.sleep(2)
        status = self.environment.get_json("status")
        (self.environment.directory / f"{self.name}.json").write_text(json.dumps({"findings": findings, "status": status}, indent=1))
        self.findings, self.states = findings, states
        rows = [f"{row['state']} {row.get('severity') or ''} ({str(row.get('reason') or row.get('summary') or row.get('title'))[:330]})" for row in findings]
        unwatched = [row["description"] for row in status["unwatched"] if self.name in json.dumps(row)]
        return f"findings: {rows}; unwatched: {unwatched}; alerts: {[str(alert)[:200] for alert in status['alerts'] if self.name in str(alert)]}"

    def judge_real_race(self, harm_count, harm, quiet_seconds=45):
        """The bug shows unless the race is reported, as each control is."""
        if not harm_count:
            raise HarnessError(f"production had no {harm}")
        detail = self.wait_for_findings(quiet_seconds=quiet_seconds)
        if set(self.states) & set(OPEN_STATES) and "confirmed" not in self.states:
            raise HarnessError(f"no verdict in time: {detail}")
        return "confirmed" not in self.states, f"{harm_count} of {len(IDS)} rounds had a {harm}; {detail}"

    def judge_correct_flow(self, kind, expected):
        """The bug shows if the flow is reported although production's values end right."""
        wait_until(lambda: all(self.get_value(kind, entity_id) == expected for entity_id in IDS), f"every {kind} to be {expected}", 30)
        detail = self.wait_for_findings()
        if set(self.states) & set(OPEN_STATES) and "confirmed" not in self.states:
            raise HarnessError(f"no verdict in time: {detail}")
        if "confirmed" in self.states:
            # A withdrawal is due 65 s after the race.
            time.sleep(90)
            self.wait_for_findings(timeout=0)
            detail += f"; 90 s later: {self.states}"
            return True, f"every {kind} ended as {expected}; {detail}"
        return False, f"every {kind} ended as {expected}; {detail}"

    def count_double_charges(self):
        return sum(self.environment.charges.count((self.name, str(entity_id))) > 1 for entity_id in IDS)


@register_case("numbered-groups", "KafkaFlows$Groups")
@register_case("uncommitted-record", "KafkaFlows$Uncommitted")
@register_case("send-callback", "KafkaFlows$SendCallback")
class LostBonus(Case):
    """A real lost update is not reported."""

    def check_product(self):
        self.start_service()
        self.run_rounds(("publish", 30))
        return self.judge_real_race(sum(self.get_value("wallet", entity_id) != "1037" for entity_id in IDS), "lost update")


@register_case("instance-groups", "KafkaFlows$Broadcast")
class BroadcastCharge(Case):
    """A double charge by two consumers with generated group ids is not reported. The control's groups have fixed names."""

    def check_product(self):
        self.start_service()
        self.run_rounds(("publish", 30))
        return self.judge_real_race(self.count_double_charges(), "double charge")


@register_case("rebalance-charge", "KafkaFlows$Rebalance")
class RebalanceCharge(Case):
    """A double charge after max.poll.interval.ms is cleared. In the control, two groups get the record."""

    def check_product(self):
        self.start_service()
        for entity_id in IDS:
            self.environment.charge_delays[self.name] = [6]
            self.call_together(entity_id, ("publish", 30))
            time.sleep(9)
        return self.judge_real_race(self.count_double_charges(), "double charge")


@register_case("interceptor-check", "KafkaFlows$Intercepted")
class InterceptedCharge(Case):
    """A double charge whose check is in a Spring RecordInterceptor is cleared. The control checks in the listener."""

    def check_product(self):
        self.start_service()
        self.run_rounds(("publishTwice", 30))
        return self.judge_real_race(self.count_double_charges(), "double charge")


@register_case("spring-retained-retry", "KafkaFlows$SpringRetry")
@register_case("spring-retry-topic", "SpringFlows$KafkaListeners")
@register_case("reopened-consumer", "KafkaFlows$Reopen")
class Redelivery(Case):
    """A correct consumer that retries without a seek is reported. The control seeks to the record's offset."""

    def check_product(self):
        self.start_service()
        self.run_rounds(("checkAndPublish", 30), ("deposit", 50), pause_seconds=3)
        return self.judge_correct_flow("wallet", "1080")


@register_case("numbered-groups-repair", "KafkaFlows$VersionedRepair")
@register_case("unacknowledged-repair", "KafkaFlows$UnacknowledgedRepair")
@register_case("scheduled-repair", "KafkaFlows$ScheduledRepair")
class Repair(Case):
    """A stale total that a consumer repairs at once is reported."""

    def check_product(self):
        self.start_service()
        self.run_rounds(("deposit", 60), ("deposit", 5), ("read", 0))
        return self.judge_correct_flow("total", "1065")


@register_case("lagging-repair", "KafkaFlows$RepairPublisher")
class LaggingRepair(Case):
    """A stale total that a consumer repairs with a lag of about 25 s is reported. The control's consumer has no backlog."""

    def add_services(self):
        super().add_services()
        self.environment.add_service(self.name + "consumer", "KafkaFlows$RepairConsumer", self.control, f"-Dshop.name={self.name}")

    def check_product(self):
        consumer = self.environment.start_service(self.name + "consumer")
        self.start_service()
        for call in (("deposit", 60), ("read", 0)):
            self.call_together(4100, call)
        time.sleep(3)
        if not self.control:
            # One slow record makes the backlog.
            self.call_together(4100, ("rebuild", 25000))
            time.sleep(1)
        start = time.monotonic()
        for entity_id in IDS:
            self.call_together(entity_id, ("deposit", 60), ("deposit", 5), ("read", 0))
        if not self.control:
            time.sleep(15)
        wait_until(lambda: all(self.get_value("total", entity_id) == "1065" for entity_id in IDS), "the repair", 25)
        repair_seconds = time.monotonic() - start
        shows_bug, detail = self.judge_correct_flow("total", "1065")
        return shows_bug, f"repaired within {repair_seconds:.0f} s; {detail}"


@register_case("rewind-to-commit", "KafkaFlows$RewindToCommit")
class RewindToCommit(Redelivery):
    """A correct consumer that seeks to its committed offset gets an anomaly or a report. The control seeks to the record's offset."""

    def check_product(self):
        reported, detail = super().check_product()
        return reported or "anomaly" in self.states, detail


@register_case("spring-nack", "SpringFlows$KafkaListeners")
class Nack(Redelivery):
    options = ("-Dshop.manual=true",)


@register_case("spring-batch-retry", "KafkaFlows$SpringRetry")
class BatchRetry(Redelivery):
    """A correct batch listener that Spring's default error handler retries is reported. The control has a record listener."""
    options = ("-Dshop.batch=true",)


@register_case("lagging-charge", "KafkaFlows$PaymentPublisher")
class LaggingCharge(Case):
    """A double charge is not reported if its only consumer lags by about 25 s. The control's consumer has no backlog."""
    endpoint = "pay"

    def add_services(self):
        super().add_services()
        self.environment.add_service(self.name + "consumer", "KafkaFlows$PaymentConsumer", self.control, f"-Dshop.name={self.name}")

    def check_product(self):
        self.environment.start_service(self.name + "consumer")
        self.start_service()
        self.call_together(4100, (self.endpoint, 30))
        time.sleep(3)
        if not self.control:
            self.call_together(4100, ("rebuild", 25000))
            time.sleep(1)
        for entity_id in IDS:
            self.call_together(entity_id, (self.endpoint, 30), (self.endpoint, 30))
        wait_until(lambda: self.count_double_charges() == len(IDS), "the double charges", 40)
        return self.judge_real_race(len(IDS), "double charge", quiet_seconds=90)


@register_case("partitioner-rerun", "KafkaFlows$Partitioned")
class PartitionerRerun(Case):
    """A report's bundle passes on the unchanged build if a partitioner spreads one key. The control's records have no key."""

    def check_product(self):
        self.start_service()
        self.run_rounds(("publish", 30), ("publish", 50))
        lost_count = sum(self.get_value("wallet", entity_id) != "1080" for entity_id in IDS)
        detail = self.wait_for_findings()
        reproduced = [row for row in self.findings if row["state"] in ("confirmed", "anomaly")]
        if not lost_count or not reproduced:
            raise HarnessError(f"{lost_count} lost updates; {detail}")
        bundle = self.environment.directory / f"{self.name}.bundle"
        wait_until(lambda: self.environment.query_cluster("export", reproduced[0]["id"], "--output", bundle) is None or bundle.exists(), "the bundle", 150)
        rerun = self.environment.run_product("replay", bundle, "--config", self.environment.config)
        # A deploy that changes only an unrelated setting.
        configuration = json.loads(self.environment.config.read_text())
        configuration["services"][self.name]["env"] = {"LOG_LEVEL": "info"}
        self.environment.config.write_text(json.dumps(configuration))
        time.sleep(45)
        detail += "; after an unrelated change of the catalog: " + self.wait_for_findings(quiet_seconds=0)[:300]
        return rerun.returncode == 0 or "fixed" in self.states, f"{lost_count} lost updates; {detail}; replay on the same build exited with {rerun.returncode}: {rerun.stdout[:400]}"


@register_case("record-size-limit", "KafkaFlows$SizeLimit")
class SizeLimit(Case):
    """A record just under max.request.size is refused only with the agent. The control has no agent."""

    def check_product(self):
        service = self.environment.start_service(self.name, not self.control)
        failed = [size for size in range(32560, 32681, 10) if service.call("publish", 1, size) != "queued"]
        return bool(failed), f"sizes that failed: {failed}"


@register_case("broker-outage-heap", "KafkaFlows$Buffered")
class OutageHeap(Case):
    """The agent retains over 32 MiB while the broker is paused and the producer buffers. The control leaves the broker running. Run it alone."""
    options = ("-Xmx1g",)

    def measure_heap(self, with_agent):
        service = self.environment.start_service(self.name, with_agent)
        service.call("publish", 1, 1)
        if not self.control:
            self.environment.broker.send_signal(signal.SIGSTOP)
        try:
            replies = {service.call("send", 1, 100) for _ in range(6000)}
            time.sleep(3)
            heap_mib = int(service.call("measureHeap"))
        finally:
            self.environment.broker.send_signal(signal.SIGCONT)
            service.process.kill()
            service.process.wait()
        if replies != {"queued"}:
            raise HarnessError(f"the sends returned {replies}")
        return heap_mib

    def check_product(self):
        bare_mib, watched_mib = self.measure_heap(False), self.measure_heap(True)
        return watched_mib - bare_mib > 48, f"heap after 600,000 sends and a full collection: {watched_mib} MiB with the agent, {bare_mib} MiB without"


class GrpcCase(Case):
    callee_flow, callee_options = None, ()

    def add_services(self):
        self.environment.add_service(self.name + "ledger", self.callee_flow, self.control, f"-Dshop.name={self.name}", *self.callee_options)
        self.environment.add_service(self.name, self.flow, self.control, f"-Dshop.callee={self.environment.catalog[self.name + 'ledger']['port']}", *self.options)

    def start_service(self):
        self.environment.start_service(self.name + "ledger")
        super().start_service()


@register_case("channel-retry", "GrpcFlows$RetryingCaller")
class ChannelRetry(GrpcCase):
    """A compare-and-set that the channel's policy retries is reported. In the control, the application retries."""
    callee_flow = "GrpcFlows$GuardedLedger"

    def check_product(self):
        self.start_service()
        self.run_rounds(("deposit", 30), ("deposit", 50))
        return self.judge_correct_flow("wallet", "1080")


@register_case("retried-race", "GrpcFlows$RetryingCaller")
class RetriedRace(GrpcCase):
    """A lost update in attempts of the channel's retry policy is cleared. In the control, the application retries."""
    callee_flow = "GrpcFlows$SheddingLedger"

    def check_product(self):
        self.start_service()
        self.run_rounds(("deposit", 30), ("deposit", 50))
        return self.judge_real_race(sum(self.get_value("wallet", entity_id) != "1080" for entity_id in IDS), "lost update")


@register_case("future-call", "GrpcFlows$FutureCaller")
class FutureCall(GrpcCase, LostBonus):
    """A lost update between a future stub's callee and its caller is cleared."""
    callee_flow = "GrpcFlows$UnguardedLedger"


@register_case("stream-repair", "GrpcFlows$StreamingCaller")
class StreamRepair(GrpcCase, Repair):
    """A stale total that a long-lived stream's handler repairs at once is reported. The control makes a unary call."""
    callee_flow = "GrpcFlows$RepairingLedger"


class Secrets(Case):
    samples, control_samples = (), ()

    def derive_secret(self, sample):
        digest = hashlib.sha256((self.environment.directory.name + sample).encode()).hexdigest()
        return "".join(chr(ord("G") + int(digit, 16)) if index % 3 == 0 else digit for index, digit in enumerate(digest[:33]))

    def is_recorded(self, sample, content):
        secret = self.derive_secret(sample).encode()
        return any(form in content for form in (secret, *(base64.b64encode(secret[start:start + 30]) for start in range(3))))

    def check_product(self):
        self.start_service()
        samples = self.control_samples if self.control else self.samples
        for sample in (*samples, "marker"):
            if (reply := self.service.call("send", sample)).startswith("status"):
                raise HarnessError(f"{sample}: {reply}")
        wait_until(lambda: self.is_recorded("marker", self.environment.read_collector_files()), "the marker's batch")
        time.sleep(20)
        content = self.environment.read_collector_files()
        leaks = [sample for sample in samples if self.is_recorded(sample, content)]
        return bool(leaks), f"in clear in the collector's files: {leaks}; redacted: {[sample for sample in samples if sample not in leaks]}"


@register_case("kafka-secret-survey", "KafkaFlows$Secrets")
class KafkaSecretSurvey(Secrets):
    samples = ("named", "awaited", "unawaited", "key", "header", "namedheader", "jaas", "baggage", "keynames", "framed", "consumed", "consumedslowly")


@register_case("grpc-secret-survey", "GrpcFlows$SecretCaller")
class GrpcSecretSurvey(GrpcCase, Secrets):
    callee_flow, options = "GrpcFlows$EchoLedger", ("-Dshop.newer=true",)
    samples = ("named", "description", "nameddescription", "trailer", "prototrailer", "newerfield", "wrapper", "nested", "bytes", "repeated", "struct", "enum",
               "defaultenum", "sibling", "json", "binaryheader", "protoheader", "baggage")


@register_case("grpc-enum-label", "GrpcFlows$SecretCaller")
class EnumLabel(GrpcCase, Secrets):
    """A value that an enum field labels as API_KEY or PASSWORD is recorded in clear. In the control, a text field labels it."""
    callee_flow, samples, control_samples = "GrpcFlows$EchoLedger", ("enum", "defaultenum"), ("sibling",)


@register_case("grpc-message-metadata", "GrpcFlows$SecretCaller")
class MessageMetadata(GrpcCase, Secrets):
    """The access_token of a message in metadata or trailers is recorded in clear. The control sends the message as the request."""
    callee_flow, samples, control_samples = "GrpcFlows$EchoLedger", ("protoheader", "prototrailer"), ("named",)


@register_case("grpc-newer-field", "GrpcFlows$SecretCaller")
class NewerField(GrpcCase, Secrets):
    """A password field that only the caller's schema has is recorded in clear. In the control, the callee has it too."""
    callee_flow, options = "GrpcFlows$EchoLedger", ("-Dshop.newer=true",)
    samples = control_samples = ("newerfield",)

    @property
    def callee_options(self):
        return self.options if self.control else ()


class MongoCase(Case):
    host_name = HOST

    def add_services(self):
        self.mongo_port = self.environment.allocate_port()
        # The file is the only name service, so no query leaves the process.
        hosts = self.environment.directory / f"{self.name}.hosts"
        hosts.write_text(f"{HOST} localhost {socket.gethostname()}\n" + (f"{HOST} {self.host_name}\n" if self.control else ""))
        self.hosts_option = f"-Djdk.net.hosts.file={hosts}"
        self.environment.add_service(self.name, self.flow, self.control, f"-Dshop.mongo={self.format_url('shop:Vq7rT2mZx9Lp@')}", *self.options)

    def format_url(self, login):
        return f"mongodb://{login}{self.host_name}:{self.mongo_port}/shop?authSource=admin"

    def check_product(self):
        directory = self.environment.directory / f"{self.name}-mongodb"
        directory.mkdir()
        self.environment.start_process(f"{self.name}-mongod", ["mongod", "--auth", "--dbpath", directory, "--bind_ip", HOST, "--port", self.mongo_port, "--nounixsocket", "--wiredTigerCacheSizeGB", 0.25])
        wait_until(lambda: socket.create_connection((HOST, self.mongo_port)).close() is None, "mongod")
        run_command(["java", "-XX:TieredStopAtLevel=1", "-cp", self.environment.class_path, "shop.MongoFlows", self.mongo_port])
        self.service = self.environment.start_service(self.name, late_options=[self.hosts_option])
        for entity_id in (4100, *IDS):
            self.call_together(entity_id, ("open", 1000))
        self.run_rounds(("deposit", 30), ("deposit", 50))
        return self.judge_real_race(sum(self.service.call("read", entity_id) != "1080" for entity_id in IDS), "lost update")


@register_case("mongodb-login", "MongoFlows$Wallets")
class MongoLogin(MongoCase):
    """A lost update on a server with SCRAM authentication."""


@register_case("mongodb-resolver", "MongoFlows$Wallets")
class MongoResolver(MongoCase):
    """Nothing is recorded if only the client's own resolver knows the server's name. In the control, the JVM knows it too."""
    host_name, options = "wallets.test", ("-Dshop.resolver=true",)


# The other cases held, or show a documented limit.
FIND_NAMES = [
    "spring-batch-retry", "spring-retained-retry", "reopened-consumer", "rewind-to-commit", "lagging-repair", "lagging-charge", "partitioner-rerun",
    "numbered-groups", "instance-groups", "uncommitted-record", "send-callback", "mongodb-resolver", "grpc-enum-label", "grpc-message-metadata",
    "grpc-newer-field", "record-size-limit"]
