"""Cases of Jetty, of MySQL's multi-host connections and of XA."""
import re, socket, uuid
from cases import read_collector_files, register_case
from harness import HOST, SOURCE_DIRECTORY, run_command

JETTY_ARTIFACTS = {"12.1.15": "org.eclipse.jetty.ee10:jetty-ee10-servlet", "11.0.26": "org.eclipse.jetty:jetty-servlet"}
SQL_ROUTES = "plain unwrapped-statement unwrapped-connection statement-connection metadata-connection client server".split()


def build_jetty_service(environment, version):
    directory = environment.copy_artifact(*JETTY_ARTIFACTS[version].split(":"), version)
    source = (SOURCE_DIRECTORY / "jetty/JettyService.java").read_text()
    (directory / "JettyService.java").write_text(source if version.startswith("12") else source.replace(".ee10", ""))
    run_command(["javac", "-nowarn", "-d", directory, "-cp", f"{directory}/*", directory / "JettyService.java"])
    return f"{directory}:{directory}/*"


def send_pipelined(port, path, chunk_count):
    """Sends a chunked POST and then a GET on one connection. Returns the statuses, and the bodies that are lists."""
    head = f"POST {path} HTTP/1.1\r\nHost: shop\r\nraceproof-context: x\r\nTransfer-Encoding: chunked\r\n\r\n"
    received = b""
    with socket.create_connection((HOST, port), timeout=30) as connection:
        connection.sendall((head + "1\r\na\r\n" * chunk_count + "0\r\n\r\nGET /ping HTTP/1.1\r\nHost: shop\r\nConnection: close\r\n\r\n").encode())
        while chunk := connection.recv(1 << 16):
            received += chunk
    return re.findall(rb"HTTP/1.1 \d+|\r\n\r\n\[.*?\]", received)


@register_case("jetty-responses")
def check_jetty_responses(environment, control):
    """The agent changes a response near the header limit, the request's attributes, or the fate of a connection with an unread body."""
    samples = [("/header?7000", 0), ("/ignore", 2)]
    if not control:
        samples += [("/attributes", 0), ("/ignore", 40), *((f"/header?{length}", 0) for length in range(7700, 8300, 25))]
    differences = {}
    for version in JETTY_ARTIFACTS:
        bare, agent = environment.run_twice(lambda service: {sample: send_pipelined(service.port, *sample) for sample in samples},
                                            main_class="shop.JettyService", class_path=build_jetty_service(environment, version))
        differences.update({(version, *sample): (bare[sample], agent[sample]) for sample in samples if bare[sample] != agent[sample]})
    return bool(differences), differences


def get_mysql_url(environment, scheme="mysql", host_count=1):
    return f"jdbc:{scheme}://{','.join([f'{HOST}:{environment.mariadb_port}'] * host_count)}/shop?user=root&sslMode=DISABLED"


@register_case("mysql-routes")
def check_mysql_routes(environment, control):
    """Connector/J stores a write that is not recorded, because the service reached its statement by another route."""
    environment.call_mariadb("create table if not exists shop.route_notes (body text)")
    urls = [get_mysql_url(environment, *form) for form in [("mysql", 1), ("mysql", 2), ("mysql:loadbalance", 2), ("mysql:replication", 2)]]
    markers = {(url, route): "note" + uuid.uuid4().hex[:8] + "x" for url in urls for route in SQL_ROUTES[:1 if control else None]}
    with environment.run_service(True) as service:
        for (url, route), marker in markers.items():
            result = service.call("JdbcWorkloads.insertNote", url=url, route=route, marker=marker[::-1])
            assert result == "rows=1", (url, route, result)
        environment.get_ledger(service)
    recorded = read_collector_files(environment)
    missing = [sample for sample, marker in markers.items() if marker.encode() not in recorded]
    return bool(missing), f"not recorded: {missing}"


@register_case("xa-outcome")
def check_xa_outcome(environment, control):
    """The end of an XA transaction is neither recorded nor counted."""
    uncounted = []
    for source, url in [("com.mysql.cj.jdbc.MysqlXADataSource", get_mysql_url(environment)), ("org.postgresql.xa.PGXADataSource", environment.get_postgres_url())]:
        with environment.run_service(True) as service:
            result = service.call("JdbcWorkloads.rollBackBranch", source=source, url=url)
            assert result == "rolled back", result
            if not any("XA" in description for description in environment.list_unwatched(service)):
                uncounted.append(source)
    return bool(uncounted), f"not counted: {uncounted}"
