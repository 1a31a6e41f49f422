"""Adds Kafka and RabbitMQ to the harness. run.py sets PRODUCT and BASE_PORT."""
import contextlib, http.client, os, socket, urllib.parse
from functools import cached_property
from pathlib import Path
import harness
from decoding import read_decoded

PRODUCT = Path(os.environ["PRODUCT"])
os.environ["PATH"] += f":{PRODUCT}/.tools/bin"


def wait_for_port(port):
    harness.wait_until(lambda: socket.create_connection(("127.0.0.1", port)).close() is None, f"port {port}")


def post_request(service, workload, body=b"", **parameters):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", service.port, timeout=90)) as connection:
        connection.request("POST", f"/run/{workload}?{urllib.parse.urlencode(parameters)}", body)
        return connection.getresponse().read()


class BrokerEnvironment(harness.Environment):
    @cached_property
    def kafka_port(self):
        port, controller = self.allocate_port(), self.allocate_port()
        libraries = self.directory / "broker/lib"
        self.copy_libraries((harness.SOURCE_DIRECTORY / "broker-pom.xml").read_text(), libraries)
        config = self.directory / "kafka.properties"
        config.write_text(f"""node.id=1
process.roles=broker,controller
log.dirs={self.directory}/kafka
listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{controller}
controller.listener.names=CONTROLLER
controller.quorum.voters=1@127.0.0.1:{controller}
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=1
group.initial.rebalance.delay.ms=0
log.cleaner.dedupe.buffer.size=2097152
""")
        java = ["java", "-Xmx768m", "-XX:ActiveProcessorCount=2", "-cp", f"{libraries}/*"]
        harness.run_command([*java, "kafka.tools.StorageTool", "format", "--cluster-id=MkU3OEVBNTcwNTJENDM2Qk", "--config", config])
        self.kafka_process = self.start_process("kafka", [*java, "kafka.Kafka", config])
        wait_for_port(port)
        return port

    @cached_property
    def rabbit_port(self):
        port, distribution, mapper = (self.allocate_port() for _ in range(3))
        home = self.directory / "rabbitmq"
        home.mkdir()
        self.start_process("epmd", ["epmd", "-address", "127.0.0.1", "-port", mapper])
        wait_for_port(mapper)
        variables = dict(os.environ, HOME=str(home), ERL_EPMD_PORT=str(mapper), RABBITMQ_NODENAME="clients@localhost",
                         RABBITMQ_NODE_IP_ADDRESS="127.0.0.1", RABBITMQ_NODE_PORT=str(port), RABBITMQ_DIST_PORT=str(distribution),
                         RABBITMQ_MNESIA_BASE=str(home), RABBITMQ_LOG_BASE=str(home), RABBITMQ_ENABLED_PLUGINS_FILE=f"{home}/plugins",
                         RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+S 2 -kernel inet_dist_use_interface {127,0,0,1}")
        self.start_process("rabbitmq", ["rabbitmq-server"], env=variables)
        wait_for_port(port)
        return port

    def read_collector_files(self):
        return read_decoded(path for path in (self.directory / "cluster").rglob("*") if "collector" in str(path.relative_to(self.directory)))


def open_environment():
    return contextlib.closing(BrokerEnvironment(PRODUCT, int(os.environ["BASE_PORT"]), None, False))
