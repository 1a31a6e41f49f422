"""Adds Kafka and RabbitMQ to the harness. run.py sets PRODUCT and BASE_PORT."""
import contextlib, http.client, os, socket, urllib.parse
from functools import cached_property
from pathlib import Path
import harness
from decoding import read_decoded
from support.stores import START_STORE

PRODUCT = Path(os.environ["PRODUCT"])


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
        self.start_process("kafka", [START_STORE, "kafka", port, "kafka", controller, f"{libraries}/*"])
        wait_for_port(port)
        return port

    @cached_property
    def rabbit_port(self):
        port, distribution, mapper = (self.allocate_port() for _ in range(3))
        self.start_process("epmd", [START_STORE, "epmd", mapper])
        wait_for_port(mapper)
        self.start_process("rabbitmq", [START_STORE, "rabbitmq", port, "rabbitmq", distribution, mapper])
        wait_for_port(port)
        return port

    def read_collector_files(self):
        return read_decoded(path for path in (self.directory / "cluster").rglob("*") if "collector" in str(path.relative_to(self.directory)))


def open_environment():
    return contextlib.closing(BrokerEnvironment(PRODUCT, int(os.environ["BASE_PORT"]), None, False))
