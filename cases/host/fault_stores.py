"""A primary behind a proxy, and a second writable server, for each store of the fault cases."""

import contextlib
import os
import shutil
import socket
import threading
import time

from harness import HOST, run_command, wait_until
from support.stores import START_STORE, find_postgres_program

POOL_SIZE = 2
SCHEMA = "CREATE TABLE visits (id int PRIMARY KEY); CREATE TABLE archive (id int PRIMARY KEY);"


class TcpProxy:
    """Forwards each new connection to `target_port`, and delays each reply by `delay_seconds`."""

    def __init__(self, port, target_port):
        self.port, self.target_port, self.delay_seconds = port, target_port, 0
        self.clients = []
        self.listener = socket.create_server((HOST, port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            self.clients.append(self.listener.accept()[0])
            threading.Thread(target=self.forward_connection, args=(self.clients[-1],), daemon=True).start()

    def forward_connection(self, client):
        with contextlib.suppress(OSError), client, socket.create_connection((HOST, self.target_port)) as server:
            threading.Thread(target=self.copy_bytes, args=(server, client, True), daemon=True).start()
            self.copy_bytes(client, server, False)

    def copy_bytes(self, source, destination, is_delayed):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                time.sleep(self.delay_seconds if is_delayed else 0)
                destination.sendall(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def switch_target(self, target_port):
        """Also ends all established connections."""
        self.target_port = target_port
        while self.clients:
            with contextlib.suppress(OSError):
                self.clients.pop().shutdown(socket.SHUT_RDWR)


class Store:
    """The second server is no replica, so its data shows which writes have reached it."""

    def __init__(self, environment):
        self.environment = environment
        self.ports = [self.start_server(environment.allocate_port()) for _ in range(2)]
        self.proxy = TcpProxy(environment.allocate_port(), self.ports[0])
        self.closed_port = environment.allocate_port()

    def reset_state(self):
        self.proxy.switch_target(self.ports[0])
        for port in self.ports:
            self.run_query(port, "DELETE FROM visits")

    def list_ids(self):
        return [sorted(map(int, self.run_query(port, "SELECT id FROM visits").split())) for port in self.ports]

    def fail_over(self):
        self.proxy.switch_target(self.closed_port)


class Postgresql(Store):
    def __init__(self, environment):
        super().__init__(environment)
        self.pooler_port = self.start_pooler()
        self.limited_port = self.start_pooler(f"max_client_conn = {POOL_SIZE}")

    def start_server(self, port):
        self.environment.start_process(f"postgres-{port}", [START_STORE, "postgresql", port, f"postgres-{port}", "admin"])
        wait_until(lambda: self.run_query(port, "SELECT 1"), "PostgreSQL")
        self.run_query(port, SCHEMA)
        return port

    def start_pooler(self, *settings):
        """The pooler has one server connection."""
        port = self.environment.allocate_port()
        entry = f"postgres = host={HOST} port={self.ports[0]} user=admin"
        self.environment.start_process(f"pooler-{port}", [START_STORE, "pgbouncer", port, f"pooler-{port}", entry, "default_pool_size = 1", *settings])
        wait_until(lambda: self.run_query(port, "SELECT 1"), "PgBouncer")
        return port

    def run_query(self, port, sql):
        return self.environment.call_postgres(sql, port)

    def format_url(self, fault):
        ports = {"table-lock": [self.pooler_port], "full-pooler": [self.limited_port]}.get(fault, [self.proxy.port, self.ports[1]])
        return f"jdbc:postgresql://{','.join(f'{HOST}:{port}' for port in ports)}/postgres?user=admin&sslmode=disable&prepareThreshold=0"

    def lock_table(self, seconds):
        sql = f"BEGIN; LOCK TABLE archive; SELECT pg_sleep({seconds}); COMMIT"
        return self.environment.start_process("migration", [find_postgres_program("psql"), "-X", "-h", HOST, "-p", self.ports[0], "-U", "admin", "-d", "postgres", "-c", sql])


class Mariadb(Store):
    PRODUCT, SCHEME, OPTIONS = "mariadb", "jdbc:mariadb:sequential", "sslMode=disable"

    def start_server(self, port):
        self.environment.start_process(f"{self.PRODUCT}-{port}", [START_STORE, self.PRODUCT, port, f"{self.PRODUCT}-{port}"], env=self.get_variables())
        wait_until(lambda: run_command(self.format_client(port, "SELECT 1")), self.PRODUCT, 240)
        run_command(self.format_client(port, f"""CREATE DATABASE shop; USE shop; {SCHEMA} CREATE USER limited WITH MAX_USER_CONNECTIONS {POOL_SIZE};
            GRANT ALL ON shop.* TO limited"""))
        return port

    def get_variables(self):
        return os.environ

    def format_client(self, port, sql):
        return ["mariadb", "--no-defaults", "-h", HOST, "-P", port, "-u", "root", "-Ne", sql]

    def run_query(self, port, sql):
        return run_command(self.format_client(port, "USE shop; " + sql))

    def format_url(self, fault):
        if fault == "full-pooler":
            return f"jdbc:{self.PRODUCT}://{HOST}:{self.ports[0]}/shop?user=limited&{self.OPTIONS}"
        return f"{self.SCHEME}://{HOST}:{self.proxy.port},{HOST}:{self.ports[1]}/shop?user=root&{self.OPTIONS}"

    def lock_table(self, seconds):
        return self.environment.start_process("migration", self.format_client(self.ports[0], f"LOCK TABLES shop.archive WRITE; DO sleep({seconds})"))


class Mysql(Mariadb):
    """Needs MySQL's own server and client on PATH, or in the directory MYSQL_BIN."""

    PRODUCT, SCHEME, OPTIONS = "mysql", "jdbc:mysql", "sslMode=DISABLED&allowPublicKeyRetrieval=true&failOverReadOnly=false"

    def get_variables(self):
        return dict(os.environ, PATH=os.pathsep.join(filter(None, [os.environ.get("MYSQL_BIN"), os.environ["PATH"]])))

    def format_client(self, port, sql):
        return [shutil.which("mysql", path=self.get_variables()["PATH"]), *super().format_client(port, sql)[1:]]


class Redis(Store):
    def start_server(self, port):
        self.environment.start_process(f"redis-{port}", [START_STORE, "redis", port])
        wait_until(lambda: self.environment.call_redis("PING", port=port) == "PONG", "Redis")
        return port

    def reset_state(self):
        self.proxy.switch_target(self.ports[0])
        for port in self.ports:
            self.environment.call_redis("FLUSHALL", port=port)
        self.environment.call_redis("CONFIG", "SET", "maxclients", 10_000, port=self.ports[0])

    def list_ids(self):
        return [sorted(map(int, self.environment.call_redis("SMEMBERS", "visits", port=port).split())) for port in self.ports]

    def format_url(self, fault):
        if fault == "full-pooler":
            self.environment.call_redis("CONFIG", "SET", "maxclients", POOL_SIZE, port=self.ports[0])
        return f"redis://{HOST}:{self.proxy.port}"

    def fail_over(self):
        self.proxy.switch_target(self.ports[1])

    def lock_table(self, seconds):
        """Redis has no tables. A pause of all writes is its longest lock."""
        return self.environment.start_process("pause", ["redis-cli", "-h", HOST, "-p", self.ports[0], "CLIENT", "PAUSE", 1500, "WRITE"])
