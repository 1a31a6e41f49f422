"""A request shows a secret under a name, and also sends it without one. `secret` is searched for in the collectors' files."""
from cases_brokers import BALANCE, KAFKA_MEMBERS, RABBIT_MEMBERS
from cases_redis import JEDIS_MEMBERS, build_jedis_start
from model import Case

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
