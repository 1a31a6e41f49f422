"""Lost updates in alpha whose requests also call a third party or beta."""
import http.server
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cases_jobs import MEMBERS, OPTIONS, READ, WRITE
from cases_redis import build_jedis_start
from model import ROUND_IDS, Case

DEPOSIT = f"{READ} long balance = {WRITE};"


def add_case(name, body, members="", start="", **options):
    Case(name, True, ("redis",), body, members=MEMBERS + members, start=build_jedis_start() + start, **{**OPTIONS, **options})


def send_to_alpha(environment, case):
    with ThreadPoolExecutor(2) as pool:
        return {round_id: list(pool.map(lambda amount: environment.send_request(case, "alpha", round_id, amount), (30, 70))) for round_id in ROUND_IDS}


def add_third_party_case(name, first_status, later_status):
    """The third party answers one call with `first_status`. Then beta, which no request calls, is paused."""
    statuses = [first_status]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(statuses.pop() if statuses else later_status)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    def send_traffic(environment, case):
        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", environment.ports["standby"]), Handler).serve_forever, daemon=True).start()
        environment.query_store("redis", case.expand_text(case.seed, 1))
        for service in ("alpha", "beta"):
            environment.send_request(case, service, 1, 1)
        time.sleep(8)
        environment.processes["beta"].send_signal(signal.SIGSTOP)
        environment.cleanup.callback(environment.processes["beta"].send_signal, signal.SIGCONT)
        time.sleep(2)
        return send_to_alpha(environment, case)
    add_case(name, DEPOSIT + '((java.net.HttpURLConnection) new java.net.URL("http://127.0.0.1:" + Service.getPort("STANDBY_PORT") + "/rates").openConnection()).getResponseCode(); return balance;',
             beta='try (Jedis j = pool.getResource()) { return j.incr("other:" + r.id()); }', traffic=send_traffic, control="alone_third_party_up")


add_third_party_case("alone_third_party_up", 200, 200)
add_third_party_case("alone_third_party_outage", 200, 503)
add_third_party_case("alone_third_party_down", 503, 503)


def add_callee_case(name, handler):
    add_case(name, DEPOSIT + 'CLIENT.send(java.net.http.HttpRequest.newBuilder(java.net.URI.create("http://127.0.0.1:" + Service.getPort("BETA_PORT") + "/notify/@"))'
             '.POST(java.net.http.HttpRequest.BodyPublishers.ofString("{}")).build(), java.net.http.HttpResponse.BodyHandlers.ofInputStream()).body().close(); return balance;',
             "static final java.net.http.HttpClient CLIENT = java.net.http.HttpClient.newBuilder().version(java.net.http.HttpClient.Version.HTTP_1_1).build();",
             'var field = Service.class.getDeclaredField("server"); field.setAccessible(true); '
             '((com.sun.net.httpserver.HttpServer) field.get(null)).createContext("/notify/@", e -> { e.getRequestBody().readAllBytes(); ' + handler + " });",
             traffic=send_to_alpha, control="callee_plain")


add_callee_case("callee_plain", "e.sendResponseHeaders(204, -1); e.close();")
add_callee_case("callee_stream", 'e.sendResponseHeaders(200, 0); e.getResponseBody().write("data: accepted\\n\\n".getBytes()); e.getResponseBody().flush();')
