"""A request shows a secret under a name, and also sends it without one. `secret` is searched for in the collectors' files."""
from cases_brokers import BALANCE, KAFKA_MEMBERS, RABBIT_MEMBERS
from cases_redis import JEDIS_MEMBERS, REDISSON_MEMBERS, build_jedis_start, build_redisson_start
from cases_sql import add_sql_case
from model import CASES, Case

SERIALIZER = "new org.apache.kafka.common.serialization.StringSerializer()"
CLIENTS = {
    "redis": (JEDIS_MEMBERS, "", 'try (Jedis j = pool.getResource()) { j.set("@:" + key, body); }'),
    "kafka": (KAFKA_MEMBERS.split("return properties;")[0] + "return properties; }", 'try (var admin = org.apache.kafka.clients.admin.Admin.create(getProperties())) { admin.createTopics(List.of(new org.apache.kafka.clients.admin.NewTopic("@", 1, (short) 1))); }\n'
              f"producer = new org.apache.kafka.clients.producer.KafkaProducer<>(getProperties(), {SERIALIZER}, {SERIALIZER});",
              'producer.send(new org.apache.kafka.clients.producer.ProducerRecord<>("@", key, body)).get();'),
    "rabbit": (RABBIT_MEMBERS, "publisher = openConnection(null).createChannel();", 'publisher.basicPublish("", key, null, body.getBytes());'),
}
FLOWS = {
    # The request's query names the secret.
    "query": 'String key = "7", body = "{\\"text\\":\\"" + secret + "\\"}"; %s return "sent";',
    # Only the response names it.
    "response": 'String key = "7", body = "{\\"id\\":\\"" + secret + "\\"}"; %s return "ok\\",\\"access_token\\":\\"" + secret;',
    # The message's body names it, and its key repeats it.
    "key": 'String key = secret, body = "{\\"access_token\\":\\"" + secret + "\\"}"; %s return "ok\\",\\"access_token\\":\\"" + secret;',
}
for client, (members, start, send) in CLIENTS.items():
    for flow, handler in FLOWS.items():
        secret = f"Zq7{client[:3]}X9w{flow[:3]}K4mT8pV2nB6c"

        def send_login(environment, case, parameters={"password": secret} if flow == "query" else {}):
            environment.send_request(case, "alpha", 1001, 0, path="login", **parameters)
            return {}
        Case(f"secret_{client}_{flow}", False, tuple(dict.fromkeys(("redis", client))), f'String secret = "{secret}";' + handler % send, members=members,
             start=build_jedis_start() + start, traffic=send_login, control=f"secret_redis_{flow}", **BALANCE).secret = secret


def send_request_once(environment, case):
    environment.send_request(case, "alpha", 1001, 0, path="login")
    return {}


def add_entry_case(name, store, members, start, statement):
    """Only an entry of a map or header names the secret."""
    secret = f"Zq7{name.replace('_', '')}K4mT8pV2"
    Case("secret_entry_" + name, False, tuple(dict.fromkeys(("redis", store))), f'String secret = "{secret}"; {statement} return "ok";', members=members, start=start, traffic=send_request_once, **BALANCE).secret = secret


add_entry_case("kafka", "kafka", CLIENTS["kafka"][0], build_jedis_start() + CLIENTS["kafka"][1],
               'var record = new org.apache.kafka.clients.producer.ProducerRecord<>("@", "7", "see /x/" + secret); record.headers().add("password", secret.getBytes()); producer.send(record).get();')
for name, headers in [("rabbit_nested", '"password", Map.of("value", secret)'), ("rabbit_labeled", '"setting", Map.of("name", "password", "value", secret)')]:
    add_entry_case(name, "rabbit", RABBIT_MEMBERS, build_jedis_start() + CLIENTS["rabbit"][1],
                   f'publisher.basicPublish("", "7", new com.rabbitmq.client.AMQP.BasicProperties.Builder().headers(Map.of({headers})).build(), ("see /x/" + secret).getBytes());')
add_entry_case("map_cache", "redis", REDISSON_MEMBERS, build_redisson_start() + 'redisson.getMapCache("@:7").fastPut("password", "Zq7mapcacheK4mT8pV2");', 'redisson.getMapCache("@:7").getAll(Set.of("password"));')
for name, column in [("maria_secret_map", "attributes"), ("maria_secret_renamed", "setting")]:
    secret = f"Zq7{column}K4mT8pV2"
    add_sql_case(name, False, f'return executeUpdate(c, "insert into @ (id, attributes_KEY, {column}) values (?, ?, ?)", 7, "password", "{secret}");',
                 schema=f"create table @ (id bigint primary key, balance bigint, attributes_KEY text, {column} text)", seed="insert into @ (id, balance) values (#, 500)", traffic=send_request_once)
    CASES[name].secret = secret
for name, field, secret in (("code", "otp", "83920571"), ("word", "password", "xkqzmwptbvdr")):
    Case("secret_slow_" + name, False, ("redis",), f'try (Jedis j = pool.getResource()) {{ j.set("@:7", "{secret}"); }} Thread.sleep(8000); return "/@/login\\",\\"{field}\\":\\"{secret}";',
         members=JEDIS_MEMBERS, start=build_jedis_start(), traffic=lambda environment, case: {1001: [environment.send_request(case, "alpha", 1001, 0)]}, **BALANCE).secret = secret
add_sql_case("postgres_secret_slow_commit", False, 'c.setAutoCommit(false); executeUpdate(c, "update @ set note = ? where id = ?", "red-fox-hat", r.id()); Thread.sleep(14000);\n'
             'c.commit(); c.setAutoCommit(true); return "/@/login\\",\\"password\\":\\"red-fox-hat";', traffic=CASES["secret_slow_word"].traffic,
             schema="create table @ (id bigint primary key, balance bigint, note text)", seed="insert into @ (id, balance) values (#, 500)")
CASES["postgres_secret_slow_commit"].secret = "red-fox-hat"
Case("secret_slow_stored", False, ("redis",), 'String stored; try (Jedis j = pool.getResource()) { stored = j.get("@:note"); } Thread.sleep(14000); return "/@/login\\",\\"password\\":\\"" + stored;',
     members=JEDIS_MEMBERS, start=build_jedis_start(), traffic=CASES["secret_slow_word"].traffic, **{**BALANCE, "seed": "mset @:# 500 @:note qzxwvkjmptbd"}).secret = "qzxwvkjmptbd"
