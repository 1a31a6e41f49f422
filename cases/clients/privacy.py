"""Sends one operation per request, and searches the collectors' files for its secret. `@S` is a text secret, `@N` a numeric one."""
import base64, gzip, http.client, json, random, string, time
from decoding import read_decoded

USERS = "CREATE TABLE IF NOT EXISTS users (id int PRIMARY KEY, name varchar(99), password varchar(99), last_name varchar(99), ssn varchar(20), data %s); CREATE TABLE IF NOT EXISTS settings (name varchar(99), value varchar(99))"


def find_leaks(environment, samples):
    """`samples` maps a name to (kind, setup, operation). Returns the names whose secret is stored in clear."""
    secrets = {}
    with environment.run_service(True) as service:
        for name, (kind, setup, operation) in {**samples, "marker": ("redis", None, "SET note:7 @S")}.items():
            text = "".join(random.choice(string.ascii_letters) + random.choice(string.digits) for _ in range(7))
            number = str(random.randrange(10**8, 10**9))
            secrets[name] = number if "@N" in repr((setup, operation)) else text
            def fill(value):
                return value.replace("@S", text).replace("@N", number)
            def split(value):
                return [fill(part) for part in (value.split(" ") if isinstance(value, str) else value)]
            if kind == "http":
                connection = http.client.HTTPConnection("127.0.0.1", service.port)
                headers = {key: fill(value) for key, value in setup.items()}
                body = operation(text) if callable(operation) else fill(operation).encode()
                connection.request("POST", headers.pop("path", "/submit"), body, headers)
                connection.getresponse().read()
                connection.close()
                continue
            if kind == "redis":
                environment.call_redis("FLUSHALL")
                if setup:
                    environment.call_redis(*split(setup))
                lines, workload = [str(environment.redis_port), *split(operation)], "executeRedis"
            else:
                postgres = kind in ("pg", "hql")
                prefix = USERS % "jsonb" if postgres else "USE shop;" + USERS % "json"
                (environment.call_postgres if postgres else environment.call_mariadb)(f"{prefix}; DELETE FROM users; DELETE FROM settings; {fill(setup or '')}")
                url = environment.get_postgres_url() if postgres else environment.get_mariadb_url()
                lines, workload = [url, *split([operation] if isinstance(operation, str) else operation)], "executeSql"
            (environment.directory / "input.txt").write_text("\n".join(lines) + "\n")
            result = service.call("HibernateWorkloads.executeQuery" if kind == "hql" else f"StoreWorkloads.{workload}")
            if result != "done":
                print(f"{name}: {result}")
        time.sleep(4)
    content = read_decoded(path for path in (environment.directory / "cluster").rglob("*") if "collector" in str(path.relative_to(environment.directory)))
    leaks = [name for name, secret in secrets.items() if secret.encode() in content]
    assert "marker" in leaks, "the unnamed marker value is absent from the collectors' files"
    return leaks[:-1]


ROW = "INSERT INTO users (id, name, password) VALUES (1, 'al', '@S')"
LAST_NAME_ROW = "INSERT INTO users (id, name, last_name) VALUES (1, 'al', '@S')"
JSON_ROW = """INSERT INTO users (id, data) VALUES (1, '{"password": "@S"}')"""
HASH = "HSET user:7 name al password @S"
JSON, XML, FORM, TEXT = ({"Content-Type": name} for name in ("application/json", "text/xml", "application/x-www-form-urlencoded", "text/plain"))
SAMPLES = {
    "redis-get": ("redis", "SET auth:password:7 @S", "GET auth:password:7"),
    "redis-set-get": ("redis", "SET auth:password:7 @S", "SET auth:password:7 x GET"),
    "redis-getrange": ("redis", "SET auth:password:7 @S", "GETRANGE auth:password:7 0 -1"),
    "redis-del": ("redis", HASH, "DEL user:7"),
    "redis-hscan": ("redis", HASH, "HSCAN user:7 0"),
    "redis-hvals": ("redis", HASH, "HVALS user:7"),
    "redis-hgetall": ("redis", HASH, "HGETALL user:7"),
    "redis-dump": ("redis", "SET auth:password:7 @S", "DUMP auth:password:7"),
    "redis-script-array": ("redis", "SET auth:password:7 @S", ["EVAL", "return {1, redis.call('get', KEYS[1])}", "1", "auth:password:7"]),
    "redis-script-hset": ("redis", None, ["EVAL", "return redis.call('hset', KEYS[1], 'password', ARGV[1])", "1", "user:7", "@S"]),
    "redis-blpop-first": ("redis", "RPUSH api_key:7 @S", "BLPOP api_key:7 urgent 1"),
    "redis-blpop-second": ("redis", "RPUSH api_key:7 @S", "BLPOP urgent api_key:7 1"),
    "redis-lmpop": ("redis", "RPUSH api_key:7 @S", "LMPOP 1 api_key:7 LEFT"),
    "redis-xadd": ("redis", None, "XADD signups MAXLEN ~ 100 * name al password @S"),
    "redis-xrange": ("redis", "XADD signups * name al password @S", "XRANGE signups - +"),
    "redis-xlen": ("redis", "XADD signups * name al password @S", "XLEN signups"),
    "redis-xtrim": ("redis", "XADD signups * name al password @S", "XTRIM signups MAXLEN 10"),
    "redis-stream-del": ("redis", "XADD signups * name al password @S", "DEL signups"),
    "redis-xread": ("redis", "XADD signups * name al password @S", "XREAD STREAMS signups 0"),
    "redis-publish": ("redis", None, "PUBLISH otp:7 @N"),
    "redis-sibling": ("redis", None, "HSET setting:7 name password value @S"),
    "redis-long-field": ("redis", None, "HSET session:7 sessionAttr:com.woodvale.checkout.payment.GatewayClientSettings.password @S"),
    "redis-long-key": ("redis", None, "SET woodvale:production:tenant:3f2b8c1e-1111-4222-8333-944455556666:user:12345:password @S"),
    "redis-cache-key": ("redis", None, "SET apiKeys::7 @S"),
    "redis-hash-tag": ("redis", None, "SET otp:{7} @N"),
    "redis-otp-email": ("redis", None, "SETEX otp:al@example.com 60 @N"),
    "redis-otp-purpose": ("redis", None, "SETEX otp:login:7 60 @N"),
    "redis-otp-user": ("redis", None, "SETEX otp:alice 60 @N"),
    "sql-select": ("pg", ROW, "select password from users where id = 1"),
    "sql-alias": ("pg", ROW, "select u.id as id1_0_, u.password as passwor2_0_ from users u where u.id = 1"),
    "sql-derived-alias": ("pg", ROW, "select d.c0, d.c1 from (select u.id c0, u.password c1 from users u) d where d.c0 = 1"),
    "sql-derived-columns": ("pg", ROW, "select d.c0, d.c1 from (select u.id, u.password from users u) d(c0, c1)"),
    "sql-cte-alias": ("pg", ROW, "with d as (select id, password as p from users) select id, p from d"),
    "sql-star-alias": ("pg", LAST_NAME_ROW, "select s.*, u.last_name as owner from users u left join settings s on s.name = u.name"),
    "sql-columns-alias": ("pg", LAST_NAME_ROW, "select s.name, s.value, u.last_name as owner from users u left join settings s on s.name = u.name"),
    "sql-star-derived": ("pg", ROW, "select * from (select u.id as id1_0_, u.password as passwor2_0_ from users u) d limit 5"),
    "sql-parenthesized-union": ("pg", ROW, "(select password as p from users) union (select name from users)"),
    "sql-union": ("pg", ROW, "select name from users union select password from users"),
    "sql-composite": ("pg", ROW, "select u from users u"),
    "sql-row-json": ("pg", ROW, "select row_to_json(u) from users u"),
    "sql-array-agg": ("pg", ROW, "select array_agg(password) from users"),
    "sql-concat": ("pg", LAST_NAME_ROW, "select name || ' ' || last_name as label from users"),
    "sql-json-read": ("pg", JSON_ROW, "select data->>'password' from users where id = 1"),
    "sql-json-column": ("pg", JSON_ROW, "select data from users where id = 1"),
    "sql-json-filter": ("pg", None, ["select id from users where data->>'password' = ?", "@S"]),
    "sql-jsonb-set": ("pg", None, ["update users set data = jsonb_set(data, '{password}', to_jsonb(?::text)) where id = 1", "@S"]),
    "sql-json-build": ("pg", None, ["insert into users (id, data) values (1, jsonb_build_object('password', ?::text))", "@S"]),
    "sql-json-set": ("maria", None, ["update users set data = JSON_SET(data, '$.password', ?) where id = 1", "@S"]),
    "sql-sibling-insert": ("pg", None, ["insert into settings (name, value) values (?, ?)", "password", "@S"]),
    "sql-sibling-select": ("pg", "INSERT INTO settings VALUES ('smtp_password', '@S')", "select name, value from settings"),
    "sql-tuple-set": ("pg", None, ["update users set (name, last_name) = (?, ?) where id = 1", "al", "@S"]),
    "sql-tuple-in": ("pg", None, ["select id from users where (name, last_name) in ((?, ?))", "al", "@S"]),
    "sql-keyset": ("pg", None, ["select id from users where (last_name, id) > (?, 5) order by last_name, id limit 5", "@S"]),
    "sql-range": ("pg", None, ["select id from users where last_name > ? order by last_name limit 5", "@S"]),
    "sql-case": ("maria", None, ["update users set last_name = case id when 1 then ? when 2 then ? end where id in (1, 2)", "x", "@S"]),
    "sql-coalesce": ("pg", None, ["update users set name = coalesce(?, name), last_name = coalesce(?, last_name) where id = 1", "al", "@S"]),
    "sql-coalesce-second": ("pg", None, ["update users set last_name = coalesce(last_name, ?) where id = 1", "@S"]),
    "sql-like-concat": ("maria", None, ["select id from users where last_name like concat('%', ?, '%')", "@S"]),
    "sql-like": ("maria", None, ["select id from users where last_name like ?", "%@S%"]),
    "sql-lower-like": ("pg", None, ["select id from users u where lower(u.last_name) like lower(('%'||?||'%')) escape ''", "@S"]),
    "sql-lower-in": ("pg", None, ["select id from users where lower(last_name) in (?, ?)", "x", "@S"]),
    "sql-or": ("pg", None, ["select id from users where name = ? or last_name = ?", "x", "@S"]),
    "sql-upsert": ("maria", None, ["insert into users (id) values (1) on duplicate key update last_name = ?", "@S"]),
    "sql-insert-set": ("maria", None, ["insert into users set id = 1, last_name = ?", "@S"]),
    "sql-double-quotes": ("maria", None, 'update users set password = "@S" where id = 1'),
    "sql-dollar": ("pg", None, "update users set password = $$@S$$ where id = 1"),
    "sql-do": ("pg", None, "do $$ begin update users set password = '@S' where id = 1; end $$"),
    "sql-role": ("pg", "DROP ROLE IF EXISTS tenant7", "create role tenant7 login password '@S'"),
    "sql-identified": ("maria", "DROP USER IF EXISTS tenant7", "create user tenant7 identified by '@S'"),
    "sql-merge": ("pg", None, ["merge into users as t using (select cast(1 as integer) id, cast(? as text) name, cast(? as text) last_name) as s on (t.id=s.id) when not matched then insert (id, name, last_name) values (s.id, s.name, s.last_name) when matched then update set last_name=s.last_name", "al", "@S"]),
    "hql-equal": ("hql", None, ["from Customer c where lower(c.lastName) = lower(?1)", "@S"]),
    "hql-contains": ("hql", None, ["from Customer c where lower(c.lastName) like lower(concat('%', ?1, '%'))", "@S"]),
    "hql-derived": ("hql", ROW, "select d.p from (select c.id as i, c.password as p from Customer c) d where d.i = 1"),
    "hql-entity": ("hql", ROW, "from Customer"),
    "sql-star-password": ("pg", ROW, "select s.*, u.password as owner_hash from users u left join settings s on s.name = u.name"),
    "sql-json-whole": ("pg", None, ["update users set data = ?::jsonb where id = 1", '{"password": "@S"}']),
    "redis-short-field": ("redis", None, "HSET session:7 sessionAttr:GatewayClientSettings.password @S"),
    "redis-otp-id": ("redis", None, "SETEX otp:7 60 @N"),
    "http-unnamed": ("http", JSON, '{"note":"@S"}'),
    "http-json": ("http", JSON, '{"password":"@S"}'),
    "http-json-object": ("http", JSON, '{"password":{"value":"@S"}}'),
    "http-json-change": ("http", JSON, '{"password":{"old":"x","new":"@S"}}'),
    "http-json-array": ("http", JSON, '{"password":["@S"]}'),
    "http-json-bom": ("http", JSON, '\ufeff{"password":"@S"}'),
    "http-ndjson": ("http", JSON, '{"a":1}\n{"password":"@S"}\n'),
    "http-graphql": ("http", JSON, '{"query":"mutation { login(name: \\"al\\", password: \\"@S\\") { id } }"}'),
    "http-xml-cdata": ("http", XML, '<a><password><![CDATA[@S]]></password></a>'),
    "http-soap": ("http", XML, '<s:Envelope><wsse:Password Type="http://x/y#PasswordText">@S</wsse:Password></s:Envelope>'),
    "http-xml-property": ("http", XML, '<a><property name="password">@S</property></a>'),
    "http-xml-rpc": ("http", XML, '<struct><member><name>password</name><value><string>@S</string></value></member></struct>'),
    "http-form-space": ("http", FORM, 'name=al b&password=@S'),
    "http-form-flag": ("http", FORM, 'remember&password=@S'),
    "http-form-newline": ("http", FORM, 'name=al&password=@S\n'),
    "http-csv-semicolon": ("http", TEXT, 'name;password\r\nal;@S\r\n'),
    "http-csv-bom": ("http", TEXT, '\ufeff"password","name"\r\n"@S","al"\r\n'),
    "http-csv-header": ("http", TEXT, 'Customer #,Last Name,Balance ($)\r\n7,@S,5\r\n'),
    "http-csv-empty-header": ("http", TEXT, ',name,password\n0,al,@S\n'),
    "http-csv": ("http", TEXT, 'id,name,password\n0,al,@S\n'),
    "http-tsv": ("http", TEXT, 'name\tpassword\nal\t@S\n'),
    "http-matrix": ("http", {"path": "/submit;password=@S"}, ''),
    "http-referer": ("http", {"Referer": "https://shop.example/x?password=@S"}, ''),
    "http-fragment": ("http", JSON, '{"url":"https://shop.example/cb#access_token=@S&state=1"}'),
    "http-header": ("http", {"Ocp-Apim-Subscription-Key": "x", "X-Api-Key": "@S"}, ''),
    "http-json-latin1": ("http", JSON, lambda secret: ('{"city":"K\xf6ln","password":"%s"}' % secret).encode("latin1")),
    "http-gzip-members": ("http", {"Content-Encoding": "gzip"}, lambda secret: gzip.compress(b'{"a":1}\n') + gzip.compress(b'{"password":"%s"}' % secret.encode())),
    "http-data-url": ("http", JSON, lambda secret: b'{"file":"data:application/json;base64,%s"}' % base64.b64encode(b'{"name":"al","password":"%s"}' % secret.encode())),
    "http-mime-base64": ("http", JSON, lambda secret: json.dumps({"file": base64.encodebytes(b'{"name":"%s","password":"%s"}' % (b"a b" * 40, secret.encode())).decode()}).encode()),
}
