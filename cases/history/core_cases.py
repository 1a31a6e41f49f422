"""Cases of long traces, retired instances and retrying proxies. Importing this module registers them."""
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from cases import *
from cases import expect_within, register_case


def get_emitter_state(cluster, name):
    ids = [emitter["id"] for emitter in sorted(cluster.network.emitters.values(), key=lambda emitter: emitter["start"]) if emitter["instance"] == name]
    return cluster.statuses[-1]["emitters"].get(ids[-1], ["unlisted"])[0]


@register_case()
def run_retire_past_retention(cluster, control):
    """C8, 13 minutes: a paused and an isolated instance are retired, leave the roster, return, and are then killed."""
    cluster.background_interval = 0.3
    cluster.plant_race("before")
    cluster.run_command("emitters", "retire", "w2")
    time.sleep(5)
    expect_within(cluster, "C8_live_again", "w2 live", lambda: get_emitter_state(cluster, "w2") == "live", 10)
    cluster.signal_instance("w0", SIGSTOP, 1)
    cluster.isolate_instance("w1")
    time.sleep(10)
    for name in ("w0", "w1"):
        cluster.run_command("emitters", "retire", name)
    cluster.signal_instance("w2", SIGKILL, 1)
    expect_within(cluster, "C7_probe_retires", "w2 retired", lambda: get_emitter_state(cluster, "w2") == "retired", 30)
    cluster.start_instance("w2", 2)
    expect_within(cluster, "purge", "w1 unlisted", lambda: get_emitter_state(cluster, "w1") == "unlisted", 640)
    cluster.signal_instance("w0", SIGCONT)
    cluster.restore_network()
    for name in ("w0", "w1"):
        expect_within(cluster, "C8_live_again", name + " live", lambda: get_emitter_state(cluster, name) == "live", 30)
    time.sleep(5)
    for _ in range(3):
        cluster.plant_race("after the return")
        time.sleep(3)
    cluster.notes["roster_before_kill"] = [(entry["instance"] if "instance" in entry else entry["id"], entry["events"]) for entry in cluster.fetch_json("/api/v1/emitters")]
    cluster.signal_instance("w0", SIGKILL, 1)
    expect_within(cluster, "C7_probe_retires", "w0 retired", lambda: get_emitter_state(cluster, "w0") == "retired", 30)
    cluster.plant_race("after the kill", on=("w1", "w2"))


@register_case(quiet_seconds=60)
def run_message_chain(cluster, control):
    """No fault. Each racing request reads 1.6 MB and starts a chain of 9 queue messages. The control has 1.6 MB with 3 messages."""
    for value_bytes, message_count in [(800_000, 3)] if control else [(800_000, 9)] * 2:
        for key in ("catalog:1", "catalog:2"):
            cluster.run_redis(f"EVAL \"return redis.call('SET', KEYS[1], string.rep('red chair ', {value_bytes // 10}))\" 1 {key}")
        cluster.path_suffix = f"/{message_count}"
        cluster.plant_race(f"2 values of {value_bytes} bytes, {message_count} messages")
        time.sleep(6)


run_message_chain.prepare_cluster = lambda cluster: cluster.service_variables.update(CONSUME_STEPS="1")


def start_retrying_proxy(port, list_upstream_ports):
    """Forwards each request unchanged to the ports of `list_upstream_ports()` in turn, until one answers below 500."""
    import http.client
    import http.server

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            for upstream_port in list_upstream_ports():
                connection = http.client.HTTPConnection(BIND_HOST, upstream_port)
                connection.request("POST", self.path, body, dict(self.headers))
                response = connection.getresponse()
                reply = response.read()
                connection.close()
                if response.status < 500:
                    break
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply)
    start_thread(http.server.ThreadingHTTPServer((BIND_HOST, port), Handler).serve_forever)


@register_case(quiet_seconds=100)
def run_proxy_retry(cluster, control):
    """Oversells through a load balancer. Its first `billing` instance answers 500, and it retries on the second. The control skips the first."""
    base_port = cluster.base_port
    cluster.service_variables = dict(REDIS_PORT=str(base_port + 29))  # nothing listens on this port
    cluster.start_process("b1", [
        "java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", f"-javaagent:{cluster.agent}", f"-Duser.home={cluster.directory}",
        "-Draceproof.service=billing", "-Draceproof.instance=b1", f"-Draceproof.collectors=127.0.0.2:{base_port + 10}", "-jar", cluster.jar],
        **cluster.create_service_environment(base_port + 24))
    wait_until(lambda: send_request(base_port + 24, "POST", "/price/1", "1")[0] == 500, 60)
    start_retrying_proxy(base_port + 28, lambda: [base_port + 24] * (not control) + [base_port + 23])
    time.sleep(5)
    for _ in range(4):
        cluster.plant_race("no retry" if control else "retried by the proxy", "checkout")
        time.sleep(3)


run_proxy_retry.prepare_cluster = lambda cluster: cluster.service_variables.update(BILLING_PORT=str(cluster.base_port + 28))


@register_case(quiet_seconds=45)
def run_slow_signup(cluster, control):
    """No fault. Lost updates in requests whose path contains `signup`; one responds 6 s after its write. The control has another path, or 2 s."""
    for suffix, delay_millis in [("-joinup", 6000), ("-signup", 2000)] if control else [("-signup", 6000)] * 3:
        cluster.handler_suffix = suffix
        race = cluster.plant_race(f"path with {suffix}, response after {delay_millis} ms", response_delay_millis=delay_millis)
        time.sleep(4)
    wait_until(lambda: all(race["pattern"] in cluster.report_times for race in cluster.races), 50)
    for race in cluster.races:
        if not any(race["key"] in change["resources"] for change in cluster.changes):
            cluster.violations.append(("B5_races_are_reported", f"{race['key']} ({race['label']}): no finding"))


@register_case(quiet_seconds=45)
def run_chain_search_bound(cluster, control):
    """No fault. A plain lost update whose two requests each start a chain of 9 queue messages afterwards. The control has 3."""
    for key in ("catalog:1", "catalog:2"):
        cluster.run_redis(f"SET {key} chair")
    cluster.path_suffix = "/3" if control else "/9"
    cluster.plant_race(f"{cluster.path_suffix[1:]} messages")


run_chain_search_bound.prepare_cluster = run_message_chain.prepare_cluster
