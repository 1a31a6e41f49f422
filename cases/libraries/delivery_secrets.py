"""Exits 1 if a value that a message names as a secret is in a collector's files. HTTP and plain JSON are the controls."""
import gzip, random, string, sys, time
from common import *

def create_text(alphabet=None):
    if alphabet:
        return "".join(random.choices(alphabet, k=9))
    return "".join(random.choice(string.ascii_letters) + random.choice(string.digits) for _ in range(7))

with open_environment() as environment:
    options = [f"-Dkafka={environment.kafka_port}", f"-Drabbit={environment.rabbit_port}", f"-Dredis={environment.redis_port}"]
    with environment.run_service(False, *options, port=environment.allocate_port()) as publisher, environment.run_service(True, *options) as service:
        service.call("Signups.startConsumers")
        framed = b"\0\0\0\0\x07"
        formats = {
            "unnamed-marker": (None, lambda value: b'{"note":"%s"}' % value),
            "json": (None, lambda value: b'{"password":"%s"}' % value),
            "gzip-json": (None, lambda value: gzip.compress(b'{"plan":"basic basic basic basic","password":"%s"}' % value)),
            "java-serialization": (None, lambda value: post_request(publisher, "Signups.serializeSignup", value)),
            "latin-name": (string.ascii_lowercase, lambda value: b'{"last_name":"%s"}' % value),
            "cyrillic-name": ("абвгдежзиклмнопрст", lambda value: b'{"last_name":"%s"}' % value),
            "cjk-name": ("山田佐藤鈴木高橋中村", lambda value: b'{"last_name":"%s"}' % value),
        }
        if "--framed" in sys.argv:
            documents = {"password": b'{"pwd":"%s"}', "object": b'{"pwd":{"value":"%s"}}', "array": b'{"api_keys":["%s"]}',
                         "address": b'{"billing_address":{"line1":"12 %s Road"}}', "sibling": b'{"name":"password","value":"%s"}',
                         "numeric-pin": b'{"pin":%s}', "numeric-ssn": b'{"ssn":%s}'}
            formats = {"unnamed-marker": formats["unnamed-marker"]}
            for name, document in documents.items():
                for prefix in (b"", framed):
                    formats[("framed-" if prefix else "plain-") + name] = ("123456789" if "numeric" in name else None, lambda value, text=prefix + document: text % value)
            formats["plain-serialized"] = (None, lambda value: post_request(publisher, "Signups.serializeAccount", value, batched="false"))
            formats["batched-serialized"] = (None, lambda value: post_request(publisher, "Signups.serializeAccount", value, batched="true"))
        secrets = {}
        for name, (alphabet, encode) in formats.items():
            for transport in ("http", "kafka", "rabbitmq"):
                secret = secrets[name, transport] = create_text(alphabet).encode()
                target, workload = (service, "handleSignup") if transport == "http" else (publisher, "publishMessage")
                assert post_request(target, f"Signups.{workload}", encode(secret), transport=transport) == b"done"
                harness.wait_until(lambda: int(service.call("Signups.countHandled")) == len(secrets), "the delivery")
        time.sleep(12)
    content = environment.read_collector_files()
    leaks = [key for key, secret in secrets.items() if secret in content]
    for name in formats:
        print(f"{name:22}", *(f"{transport}={'CLEAR' if (name, transport) in leaks else 'redacted':9}" for transport in ("http", "kafka", "rabbitmq")))
    assert sum(name == "unnamed-marker" for name, _ in leaks) == 3, "the marker values are absent from the collectors' files"
    sys.exit(len(leaks) > 3)
