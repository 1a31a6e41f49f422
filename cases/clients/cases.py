"""Each case returns (shows_bug, detail)."""
import contextlib, socket, threading, time, uuid
from decoding import read_decoded
from privacy import SAMPLES, find_leaks

CASES = {}


def register_case(name):
    return lambda function: CASES.setdefault(name, function)


def read_collector_files(environment):
    return read_decoded(path for path in (environment.directory / "cluster").rglob("*") if "collector" in str(path.relative_to(environment.directory)))


@register_case("privacy-survey")
def survey_privacy(environment, control):
    """Exploration: all samples, including those that no promise covers."""
    leaks = find_leaks(environment, SAMPLES)
    return bool(leaks), leaks


@register_case("lettuce-encodings")
def check_lettuce_encodings(environment, control):
    """A Lettuce pipeline with a composed codec exhausts the heap."""
    bare, agent = environment.run_twice(lambda service: [service.call(
        "MemoryWorkloads.storeCopies", port=environment.redis_port, count=count, codec="bytes" if control else "composed") for count in (1000, 2500)],
        "-XX:+ExitOnOutOfMemoryError", "-XX:MaxDirectMemorySize=1g")
    assert bare[1].startswith("stored=2500"), bare
    return not agent[1].startswith("stored=2500"), f"bare {bare}, agent {agent}"


@register_case("queue-clear")
def check_queue_clear(environment, control):
    """Elements that clear() removed must be collectable."""
    bare, agent = environment.run_twice(lambda service: service.call("MemoryWorkloads.clearQueue"))
    return int(agent) - int(bare) > 32, f"bare {bare} MiB, agent {agent} MiB"


@register_case("connection-survey")
def survey_connections(environment, control):
    """Exploration: each way to connect gives equal results, and is recorded or counted."""
    environment.call_postgres("CREATE TABLE markers (id serial PRIMARY KEY, body text)")
    environment.call_mariadb("CREATE TABLE shop.markers (id int AUTO_INCREMENT PRIMARY KEY, body text)")
    host = f"127.0.0.1:{environment.mariadb_port}"
    port = environment.mariadb_port
    mysql = f"jdbc:mysql://{host}/shop?user=root"
    ways = [(source, environment.get_postgres_url()) for source in ("driver", "org.postgresql.ds.PGSimpleDataSource", "org.postgresql.ds.PGConnectionPoolDataSource", "org.postgresql.xa.PGXADataSource")]
    ways += [(f"com.mysql.cj.jdbc.{source}", mysql) for source in ("MysqlDataSource", "MysqlConnectionPoolDataSource", "MysqlXADataSource")]
    ways += [("driver", url) for url in (
        environment.get_postgres_url() + "&reWriteBatchedInserts=true&prepareThreshold=-1",
        mysql, mysql + "&useServerPrepStmts=true&cachePrepStmts=true&rewriteBatchedStatements=true", mysql + "&useCursorFetch=true",
        f"jdbc:mysql:loadbalance://{host},{host}/shop?user=root", f"jdbc:mysql:replication://{host},{host}/shop?user=root",
        f"jdbc:mysql://address=(host=127.0.0.1)(port={port})/shop?user=root", f"jdbc:mysql://root@{host}/shop",
        environment.get_mariadb_url(), environment.get_mariadb_url("user=root&pool=true"), environment.get_mariadb_url("user=root&useServerPrepStmts=true"),
        f"jdbc:mariadb:sequential://{host},{host}/shop?user=root", f"jdbc:mariadb:replication://{host},{host}/shop?user=root")]
    markers = ["m" + uuid.uuid4().hex[:9] + "z" for _ in ways]
    def run_scenario(service):
        return [service.call("ConnectionWorkloads.insertMarker", source=source, url=url, marker=marker) for (source, url), marker in zip(ways, markers)]
    with environment.run_service(False) as service:
        bare = run_scenario(service)
    with environment.run_service(True) as service:
        agent = run_scenario(service)
        print(environment.list_unwatched(service), [line for line in service.log_path.read_text().splitlines() if "raceproof-agent" in line])
    content = read_collector_files(environment)
    differences = [(way, marker[::-1].encode() in content, first, second) for way, marker, first, second in zip(ways, markers, bare, agent)
                   if first != second or marker[::-1].encode() not in content]
    return bool(differences), "\n".join(map(str, differences))


def add_privacy_case(name, description, triggers, controls):
    def check_samples(environment, control):
        names = (controls if control else triggers).split()
        leaks = find_leaks(environment, {sample: SAMPLES[sample] for sample in names})
        return bool(leaks), f"{len(leaks)} of {len(names)} in clear: {leaks}"
    check_samples.__doc__ = description
    CASES[name] = check_samples


add_privacy_case("sql-result-alias", "An aliased secret column is recorded in clear.",
                 "sql-star-alias sql-star-password sql-star-derived sql-derived-alias sql-derived-columns sql-cte-alias sql-parenthesized-union sql-composite hql-derived",
                 "sql-select sql-alias sql-columns-alias sql-union hql-entity")
add_privacy_case("sql-search-parameter", "A parameter that is compared with last_name is recorded in clear.",
                 "hql-contains sql-like-concat sql-lower-like sql-lower-in sql-keyset sql-coalesce-second", "hql-equal sql-like sql-range sql-coalesce")
add_privacy_case("sql-name-in-literal", "A value that a SQL literal or a sibling cell names is recorded in clear.",
                 "sql-json-read sql-json-filter sql-jsonb-set sql-json-build sql-json-set sql-sibling-insert sql-sibling-select sql-identified", "sql-json-column sql-json-whole sql-role")
add_privacy_case("redis-secret-names", "A named secret in Redis is recorded in clear.",
                 "redis-long-field redis-otp-purpose redis-script-hset redis-sibling", "redis-short-field redis-otp-id redis-hgetall")


def start_slow_proxy(environment, target_port, delay_seconds):
    """Accepts at once, and delays each reply of the server by `delay_seconds`."""
    listener = socket.create_server(("127.0.0.1", environment.allocate_port()))

    def copy_bytes(source, target, delay):
        with contextlib.suppress(OSError), target:
            while data := source.recv(1 << 20):
                time.sleep(delay)
                target.sendall(data)

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            for arguments in ((client, server, 0), (server, client, delay_seconds)):
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()
    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


@register_case("mysql-connect-timeout")
def check_connect_timeout(environment, control):
    """With MySQL Connector/J's connectTimeout, a slow server fails every login."""
    port = start_slow_proxy(environment, environment.mariadb_port, 0 if control else 0.6)
    url = f"jdbc:mysql://127.0.0.1:{port}/shop?user=root&connectTimeout=500&socketTimeout=30000"
    bare, agent = environment.run_twice(lambda service: [service.call("ClientWorkloads.updateStock", url=url) for _ in range(2)])
    assert set(bare) == {"updated=1"}, bare
    return agent != bare, f"bare {bare}, agent {agent}"


@register_case("okhttp-multipart")
def check_okhttp_multipart(environment, control):
    """An OkHttp network interceptor no longer receives the service's MultipartBody."""
    bare, agent = environment.run_twice(lambda service: service.call(
        "ClientWorkloads.uploadMultipart", url=environment.origin_url + "/upload", layer="application" if control else "network"))
    assert bare == "parts=1", bare
    return agent != bare, f"bare {bare}, agent {agent}"
