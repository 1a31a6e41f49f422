"""An upgrade with SQL and brokers, and a registry that hangs. Flows and labels are model-labelled."""
import shutil
import socket
import threading
import time

from fix_cases import CASES, PROJECT, Shop
from flows import FIXES, FLOWS, Flow, add_fix, create_top_up
from harness import HOST, poll_until, run_checked, send_request, wait_until

KAFKA = '''static final Properties SETTINGS = new Properties();
static final org.apache.kafka.clients.producer.KafkaProducer<String, String> PRODUCER;
static {
SETTINGS.putAll(Map.of("bootstrap.servers", "127.0.0.1:%(port)d", "group.id", "credits", "auto.offset.reset", "earliest"));
for (String part : List.of("key", "value")) {
SETTINGS.put(part + ".serializer", "org.apache.kafka.common.serialization.StringSerializer");
SETTINGS.put(part + ".deserializer", "org.apache.kafka.common.serialization.StringDeserializer");
}
PRODUCER = new org.apache.kafka.clients.producer.KafkaProducer<>(SETTINGS);
for (int index = 0; index < 2; index++) new Thread(Handler::consumeRecords).start();
}
static void consumeRecords() {
try (var consumer = new org.apache.kafka.clients.consumer.KafkaConsumer<String, String>(SETTINGS)) {
consumer.subscribe(List.of("credits"));
while (true) for (var record : consumer.poll(java.time.Duration.ofMillis(500))) applyMessage(record.value());
} catch (Exception e) { e.printStackTrace(); }
}
static void applyMessage(String text) throws Exception {
Request r = new Request(Long.parseLong(text.split(",")[0]), "", "", Long.parseLong(text.split(",")[1]));
%(body)s
}@@PRODUCER.send(new org.apache.kafka.clients.producer.ProducerRecord<>("credits", r.amount() > 50 ? 0 : 1, r.user(), r.id() + "," + r.amount())).get();
return OK;'''
RABBITMQ = '''static final com.rabbitmq.client.Connection BROKER;
static {
try {
var factory = new com.rabbitmq.client.ConnectionFactory();
factory.setHost("127.0.0.1");
factory.setPort(%(port)d);
BROKER = factory.newConnection(Executors.newFixedThreadPool(4));
for (int index = 0; index < 2; index++) {
var channel = BROKER.createChannel();
channel.queueDeclare("refunds", true, false, false, null);
channel.basicQos(1);
channel.basicConsume("refunds", false, (tag, delivery) -> {
try { applyMessage(new String(delivery.getBody())); } catch (Exception e) { e.printStackTrace(); }
channel.basicAck(delivery.getEnvelope().getDeliveryTag(), false);
}, tag -> {});
}
} catch (Exception e) { throw new IllegalStateException(e); }
}
static void applyMessage(String text) throws Exception {
Request r = new Request(Long.parseLong(text.split(",")[0]), "", "", Long.parseLong(text.split(",")[1]));
%(body)s
}@@try (var channel = BROKER.createChannel()) {
channel.basicPublish("", "refunds", null, (r.id() + "," + r.amount()).getBytes());
}
return OK;'''


def register_case(function):
    CASES[function.__name__.removeprefix("check_").replace("_", "-")] = function
    return function


def start_brokers(environment):
    """Starts Kafka and RabbitMQ, and adds a flow with a wrong and a right fix for each."""
    libraries, start_store = environment.builder.directory / "broker", environment.product / "bin/lib/start-store"
    if not libraries.exists():
        shutil.copy(PROJECT / "broker.xml", environment.builder.directory)
        run_checked(["mvn", "-B", "-q", "-f", "broker.xml", "dependency:copy-dependencies", f"-DoutputDirectory={libraries}"], cwd=environment.builder.directory)
    kafka_port, rabbit_port, epmd_port = (environment.allocate_port() for _ in range(3))
    environment.start_process("kafka", [start_store, "kafka", kafka_port, "kafka", environment.allocate_port(), f"{libraries}/*", "num.partitions=2"])
    environment.start_process("epmd", [start_store, "epmd", epmd_port])
    time.sleep(1)
    environment.start_process("rabbitmq", [start_store, "rabbitmq", rabbit_port, "rabbitmq", environment.allocate_port(), epmd_port])
    for name, template, port in (("credits", KAFKA, kafka_port), ("refunds", RABBITMQ, rabbit_port)):
        wait_until(lambda: socket.create_connection((HOST, port)).close() is None, f"the broker of {name}")
        racy = create_top_up(name).removesuffix("return OK;")
        FLOWS[name] = Flow({name: template % dict(port=port, body=racy)}, "sum", name, settle_seconds=2)
        add_fix(f"{name}-second-read", name, False, template % dict(port=port, body=f'readNumber("{name}:" + r.id());\n' + racy))
        add_fix(f"{name}-incrby", name, True, template % dict(port=port, body=f'validateRequest();\nredis.incrBy("{name}:" + r.id(), r.amount());'))


@register_case
def check_upgrade_with_brokers(environment, control):
    """16e159c7 reports races on PostgreSQL, Kafka and RabbitMQ. After a rolling upgrade, their old bundles and reports judge fixes. Control: this release throughout."""
    product = environment.product
    start_brokers(environment)
    shop = Shop(environment, ["account", "seats", "credits", "refunds"])
    environment.product = product if control else environment.previous_product
    controllers = f"{HOST}-{environment.api_port}={HOST}:{environment.api_port}"
    worker_port = environment.allocate_port()

    def start_worker():
        return environment.launch_node("worker", "sandbox", worker_port, "--id", "worker", "--controllers", controllers, "--sandbox-slots", 2)

    shop.write_configuration()
    node, worker = environment.start_node(roles="collector,controller"), start_worker()
    shop.report_races(0)
    environment.product, has_bug = product, False
    for name, process, start in (("worker", worker, start_worker), ("node", node, lambda: environment.start_node(roles="collector,controller")), ("agents", None, None)):
        if process:
            environment.stop_process(process)
            start()
        else:
            shop.sources.clear()
            shop.deploy_flows(dict.fromkeys(shop.flows, {}))
            time.sleep(8)
        for flow in shop.flows:
            environment.log(f"after the upgrade of the {name}: {shop.send_requests(flow, (0, 0.03))}")
        time.sleep(8)
        environment.wait_for_idle_queue()
        environment.log_findings()
        has_bug |= {finding["id"] for finding in environment.list_findings("confirmed")} != set(shop.report_ids.values())
    environment.log(f"{environment.count_posts()} posts for {len(shop.report_ids)} reports; alerts {environment.query_api('status')['alerts']}")
    has_bug |= environment.count_posts() != len(shop.report_ids)
    wrong = shop.check_fixes(["unlock-before-commit", "ignored-advisory-lock", "credits-second-read", "refunds-second-read"])
    right = shop.check_fixes(["version-column", "guarded-update", "credits-incrby", "refunds-incrby"])
    return has_bug or any(state == "fixed" or status == 0 for state, status in wrong.values()) or any(result != ("fixed", 0) for result in right.values())


def hang_registry(shop):
    """Pulls get no response until the returned event is set."""
    released = threading.Event()

    def intercept_request(handler):
        if handler.command == "GET" and not released.is_set():
            released.wait()
            handler.close_connection = True
            return True
        return shop.handle_charge(handler)

    shop.environment.registry.intercept = intercept_request
    return released


def deploy_under_stable_tag(shop, changes):
    shop.deploy_flow("points", changes)
    tags, entry = shop.environment.registry.tags, shop.entries["points"]
    repository, _, tag = entry["image"].rpartition(":")
    tags["shop/points", "stable"] = tags["shop/points", tag]
    entry["image"] = repository + ":stable"
    shop.write_configuration()


@register_case
def check_regression_behind_hung_registry(environment, control):
    """The tag `stable` gets a fix and then a regression, after which the registry hangs. Control: it answers."""
    shop = Shop(environment, ["points"])
    shop.report_races(1)
    deploy_under_stable_tag(shop, FIXES["lock-or-refuse"].sources)
    wait_until(lambda: environment.get_state(shop.report_ids["points"]) == "fixed", "the state fixed")
    environment.log(f"replay of the fix: {shop.replay_bundle('points')}")
    released = threading.Event() if control else hang_registry(shop)
    deploy_under_stable_tag(shop, {"points": "// Release 3\n" + FLOWS["points"].sources["points"]})
    time.sleep(4)
    environment.log(f"production: {wait_until(lambda: shop.send_requests('points', (0, 0.03)), 'a race', 30)}")
    status, output = shop.replay_bundle("points")
    environment.log(f"replay of the regression: exit {status}: {output[:400]}")
    time.sleep(0 if control else 45)
    environment.log_findings()
    environment.log(environment.query_api("status")["alerts"])
    released.set()
    reopened = poll_until(lambda: environment.get_state(shop.report_ids["points"]) == "confirmed", 150)
    environment.log_findings()
    return status == 0 or not reopened


@register_case
def check_fix_beside_hung_registry(environment, control):
    """200 other services have their images in a registry that hangs. A race and its fix come from a healthy one. Control: no other services."""
    shop = Shop(environment, ["points"])
    with socket.create_server((HOST, environment.allocate_port()), backlog=4096) as listener:
        for index in range(0 if control else 200):
            shop.entries[f"other{index}"] = {"image": f"{HOST}:{listener.getsockname()[1]}/team/other{index}:stable", "port": 8080}
        shop.report_races(2)
        for changes, expected in ((FIXES["lock-or-refuse"].sources, "fixed"), ({"points": "// Release 3\n" + FLOWS["points"].sources["points"]}, "confirmed")):
            deploy_under_stable_tag(shop, changes)
            started_at = time.monotonic()
            reached = poll_until(lambda: environment.get_state(shop.report_ids["points"]) == expected, 300)
            environment.log(f"{'' if reached else 'NOT '}{expected} after {time.monotonic() - started_at:.0f} s; alerts {environment.query_api('status')['alerts']}")
            if not reached:
                return True
    return False


@register_case
def check_restore_across_deploys(environment, control):
    """After a backup, one fixed report regresses and one open report is fixed. The backup is restored, and then merged under a new id. Control: it is only restored."""
    shop, directory = Shop(environment, ["points", "stock"]), environment.directory
    shop.write_configuration()
    node = environment.start_node()
    shop.report_races(0)
    shop.check_fixes(["lock-or-refuse"])
    (directory / "backup").mkdir()
    run_checked(["bash", "-c", 'for part in blobs raft raft/*/sm blobs; do cp -au --parents "$part" "$0/"; done', directory / "backup"], cwd=directory / "node/controller")
    shop.check_fixes(["ignored-exec", "script-decrement"])
    expected, has_bug = {shop.report_ids["points"]: "confirmed", shop.report_ids["stock"]: "fixed"}, False
    for options in [()] + ([] if control else [("--id", "replacement")]):
        environment.stop_process(node)
        shutil.rmtree(directory / ("node" if options else "node/controller"))
        shutil.copytree(directory / "backup", directory / "node/controller")
        post_count = environment.count_posts()
        node = environment.launch_node("node", "collector,controller,sandbox", environment.api_port, "--copies", 1, "--data-port", environment.data_port, *options, probe="/healthz")
        reached = poll_until(lambda: {finding["id"]: finding["state"] for finding in environment.list_findings() if finding["id"] in expected} == expected, 150)
        environment.log(f"restored with {options}: {'expected' if reached else 'WRONG'} states, {environment.count_posts() - post_count} posts; {send_request(environment.api_port, 'GET', '/readyz')}")
        environment.log_findings()
        has_bug |= not reached
    return has_bug
