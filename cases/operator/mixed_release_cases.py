"""Cases with the agents or reports of 79ac6e69 in a cluster of this build."""
import os
import time

from account_service import start_mariadb, use_account_server
from common import register_case
from harness import require, start_thread, wait_until
from upgrade_cases import restart_node, send_race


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
    run_sql = start_mariadb(cluster, os.environ.get("DRIVER", "mysql"), row_count=20)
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
