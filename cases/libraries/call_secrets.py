"""Exits 1 if a secret in gRPC metadata, a status or a RabbitMQ name is in a collector's files, or if the agent changes a call's outcome."""
import random, string, sys, time
from common import *
def create_secret(kind):
    text = "".join(random.choice(string.ascii_letters) + random.choice(string.digits) for _ in range(10))
    word = "".join(random.choices(string.ascii_lowercase, k=12))
    return {"text": text, "short": text[:12], "percent": text[:8] + "%" + text[8:], "name": word.title(), "email": word + "@example.com",
            "number": str(random.randrange(10**11, 10**12))}[kind]
SAMPLES = [("field", "note", "text"), ("field", "password", "text"), *((name, "x", "text") for name in ("bytes", "wrapper", "struct", "list", "group", "extension")),
           *((form, name, kind) for name, kind in (("x-api-key", "text"), ("x-last-name", "name"), ("x-account-number", "number"), ("x-private-key", "text"), ("x-user", "email")) for form in ("ascii", "binary")),
           ("ascii-repeated", "x-api-key", "text"), ("binary-repeated", "x-api-key", "text"),
           ("description", "rejected value [%s]", "text"), ("description", "rejected value [%s]", "short"), ("description", "rejected value “%s”", "short"),
           ("details-repeated", "x", "text"), ("details", "api_key", "text"), ("details", "last_name", "name"), ("details", "user", "email"),
           ("rabbit-routing", "x", "email"), ("rabbit-exchange", "x", "email"), ("rabbit-queue", "x", "email"), ("rabbit-header", "last_name", "name")]
with open_environment() as environment:
    options = [f"-Dgrpc={environment.allocate_port()}", f"-Drabbit={environment.rabbit_port}", f"-Dredis={environment.redis_port}"]
    secrets = {sample: create_secret(sample[2]).encode() for sample in SAMPLES}
    with environment.run_service(True, *options) as service:
        for (sample, argument, _), secret in secrets.items():
            result = post_request(service, "Calls.sendSecret", secret[::-1], sample=sample, argument=argument[::-1])
            assert result == b"done", (sample, result)
        time.sleep(12)
    content = environment.read_collector_files()
    leaks = [sample for sample, secret in secrets.items() if secret in content]
    for sample in SAMPLES:
        print("CLEAR   " if sample in leaks else "redacted", *sample)
    assert SAMPLES[0] in leaks, "the unnamed marker value is absent from the collectors' files"
    outcomes = environment.run_twice(lambda service: service.call("Calls.listOutcomes", timeout=120), *options)
    print("equal outcomes:", outcomes[0] == outcomes[1], outcomes if outcomes[0] != outcomes[1] else outcomes[0][:120])
    sys.exit(len(leaks) > 1 or outcomes[0] != outcomes[1])
