"""The setup of AccountServer and its database."""
import json
import pathlib
import subprocess

from harness import LOOPBACK, require, wait_until
from support.stores import START_STORE


def use_account_server(cluster):
    libraries = ":".join([cluster.class_path, *(str(jar) for name in ("mysql-connector*", "mariadb-java*") for jar in (cluster.product / "fleet/target/lib").glob(name))])
    subprocess.run(["javac", "-g", "-cp", libraries, "-d", cluster.directory / "classes", pathlib.Path(__file__).with_name("AccountServer.java")], check=True)
    cluster.service_command[-2:] = [f"{cluster.directory / 'classes'}:{libraries}", "shop.account.AccountServer"]


def start_mariadb(cluster, driver, row_count):
    """Starts a server with `row_count` accounts, adds it to the catalog, and returns a function that runs SQL on it."""
    port = cluster.base_port + 42
    cluster.launch_process("mariadb", [START_STORE, "mariadb", port, "mariadb"])

    def run_sql(text):
        return subprocess.run(["mariadb", "--no-defaults", "-N", f"-h{LOOPBACK}", f"-P{port}", "-uroot", "-e", text], capture_output=True, text=True).stdout.strip()
    require(wait_until(lambda: run_sql("SELECT 1"), 60), "MariaDB did not start")
    schema = "CREATE TABLE account (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL);"
    run_sql(f"CREATE DATABASE shop; CREATE USER shop; GRANT ALL ON shop.* TO shop; USE shop; {schema} INSERT INTO account SELECT seq, 100 FROM seq_1_to_{row_count}")
    (cluster.directory / "schema.sql").write_text(schema)
    cluster.write_configuration(JDBC_URL=f"jdbc:{driver}://{LOOPBACK}:{port}/shop" + "?sslMode=disable" * (driver == "mariadb"))
    configuration = json.loads(cluster.configuration.read_text())
    configuration["services"]["wallet"]["databases"] = dict(shop="schema.sql")
    cluster.configuration.write_text(json.dumps(configuration))
    return run_sql
