"""Cases with the agents or reports of 79ac6e69 in a cluster of this build."""
import json
import os
import pathlib
import subprocess
import time

from common import register_case
from harness import LOOPBACK, require, start_thread, wait_until
from upgrade_cases import restart_node, send_race


def use_account_server(cluster):
    libraries = ":".join([cluster.class_path, *(str(jar) for name in ("mysql-connector*", "mariadb-java*") for jar in (cluster.product / "fleet/target/lib").glob(name))])
    subprocess.run(["javac", "-g", "-cp", libraries, "-d", cluster.directory / "classes", pathlib.Path(__file__).with_name("AccountServer.java")], check=True)
    cluster.service_command[-2:] = [f"{cluster.directory / 'classes'}:{libraries}", "shop.account.AccountServer"]


@register_case
def run_mixed_agents_mariadb(cluster, control):
    """Races an instance under the agent of 79ac6e69 with one under this agent, with MySQL's driver on MariaDB. Control: both agents are new."""
    race_mariadb_agents(cluster, control, accepts_alert=True)


@register_case
def run_mixed_mariadb_finding(cluster, control):
    """As mixed-agents-mariadb, but an alert does not replace the finding."""
    race_mariadb_agents(cluster, control, accepts_alert=False)


def race_mariadb_agents(cluster, control, accepts_alert):
    use_account_server(cluster)
    options = ["--no-defaults", f"--datadir={cluster.directory}/mariadb", f"--tmpdir={cluster.directory}", "--user=root"]
    subprocess.run(["mariadb-install-db", *options], check=True, capture_output=True)
    port = cluster.base_port + 42
    cluster.launch_process("mariadb", ["/usr/sbin/mariadbd", *options, f"--port={port}", f"--bind-address={LOOPBACK}", f"--socket={cluster.directory}/socket", "--skip-name-resolve"])

    def run_sql(text):
        return subprocess.run(["mariadb", "--no-defaults", "-N", f"--socket={cluster.directory}/socket", "-e", text], capture_output=True, text=True).stdout.strip()
    require(wait_until(lambda: run_sql("SELECT 1"), 60), "MariaDB did not start")
    schema = "CREATE TABLE account (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL);"
    run_sql(f"CREATE DATABASE shop; CREATE USER shop; GRANT ALL ON shop.* TO shop; USE shop; {schema} INSERT INTO account SELECT seq, 100 FROM seq_1_to_20")
    (cluster.directory / "schema.sql").write_text(schema)
    cluster.write_configuration(JDBC_URL=f"jdbc:{os.environ.get('DRIVER', 'mysql')}://{LOOPBACK}:{port}/shop" + "?sslMode=disable" * (os.environ.get("DRIVER") == "mariadb"))
    configuration = json.loads(cluster.configuration.read_text())
    configuration["services"]["wallet"]["databases"] = dict(shop="schema.sql")
    cluster.configuration.write_text(json.dumps(configuration))
    cluster.start_separate(1, 2)
    cluster.start_instance("w1", None if control else cluster.old_product)
    for row_id, (instance_port, _) in zip((19, 20), cluster.instances.values()):
        require(cluster.send_request(instance_port, "POST", f"/sql/{row_id}", "1", timeout=90)[0] == 200, "the first request failed")
    time.sleep(10)
    for row_id in range(1, 6):
        for thread in [start_thread(cluster.send_request, cluster.instances[name][0], "POST", f"/sql/{row_id}", amount) for name, amount in (("w0", "7"), ("w1", "30"))]:
            thread.join()
        time.sleep(2)
    lost_count = require(int(run_sql("SELECT COUNT(*) FROM shop.account WHERE balance IN (107, 130)")), "no update was lost")
    if not wait_until(lambda: cluster.find_finding("account") or (accepts_alert and "different MariaDB servers" in str(cluster.get_json("/api/v1/status"))), 120):
        cluster.add_violation(f"{lost_count} lost updates have the findings {cluster.list_findings()} and the alerts {cluster.get_json('/api/v1/status')['alerts']}")


@register_case
def run_export_through_collector(cluster, control):
    """After the upgrade, exports a report of 79ac6e69 through a collector without --config. Control: through the controller, in the same run."""
    use_account_server(cluster)
    secrets = dict(GATEWAY_API_KEY="Zq7Lm2Xv9Rt4Bn6Kd1Hs", CALLBACK_SECRET="Wp3Yc8Fg5Jt2Nd7Qx4Vb")
    cluster.write_configuration(**secrets)
    cluster.service_environment = dict(GATEWAY_API_KEY="Hh1Tt5Mm9Cc3Rr7Ww2Pp", CALLBACK_SECRET="Gg4Ss8Ll2Dd6Nn1Yy5Kk")
    launch_process = cluster.launch_process
    cluster.launch_process = lambda name, command, **environment: launch_process(
        name, [part for part in command if not (name.startswith("k") and part in ("--config", cluster.configuration))], **environment)
    product, cluster.product = cluster.product, cluster.old_product
    cluster.start_separate(1, 2)
    cluster.product = product
    for index in range(3):
        send_race(cluster, "redis", "account", (7, 30))
    report_id = require(wait_until(lambda: next(iter(cluster.shown), None), 150), "no report")
    for name in ("s1", "k1", "k2", "c1"):
        restart_node(cluster, name)
    for name in ("c1", "k1"):
        cluster.run_command("export", report_id, "--output", f"{name}.bundle", api=[name])
        outputs = dict(bundle=cluster.run_command("inspect", f"{name}.bundle").stdout, page=cluster.send_request(cluster.ports[name], "GET", f"/findings/{report_id}")[1].decode())
        for label, text in outputs.items():
            if exposed := [key for key, secret in secrets.items() if secret in text]:
                cluster.add_violation(f"the {label} from {name} holds {exposed} in clear")
    cluster.run_command("replay", "c1.bundle", "--config", cluster.configuration)
