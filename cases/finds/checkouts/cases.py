"""Each case sends its traffic, checks what production did, and returns a description of it. In a schema, @ is the flow's prefix."""
import base64
import json
import random
import re
import signal
import string
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

ENTITY_IDS = ("1002", "1003")
PRODUCTS = "CREATE TABLE @products (id text PRIMARY KEY, price bigint NOT NULL);"
ENTRIES = "CREATE TABLE @entries (id bigserial PRIMARY KEY, account text NOT NULL, amount bigint NOT NULL);"
ORDERS = "CREATE TABLE @orders (id text PRIMARY KEY, status text NOT NULL);"
STOCK = "CREATE TABLE @stock (id text PRIMARY KEY, quantity bigint NOT NULL);"
OUTBOX = "CREATE TABLE @outbox (id bigserial PRIMARY KEY, %s text NOT NULL, sent boolean NOT NULL DEFAULT false);"


@dataclass
class Case:
    name: str
    flow: str
    expected: str  # "no report", "report", "not cleared" or "no leak"
    send_traffic: Callable
    schema: str = ""
    brokers: tuple = ()
    services: tuple = ("shop",)
    contested_key: str = ""

    @property
    def prefix(self):
        return self.flow.lower()

    def format_path(self, action, entity_id):
        return f"/{self.prefix}/{action}/{entity_id}"


def insert_rows(environment, case, table, value):
    if f"@{table} " in case.schema:
        environment.execute_sql(f"INSERT INTO {case.prefix}_{table} SELECT id::text, {value} FROM generate_series(1000, 1400) id")


def race_cache_fill(environment, case):
    """A page caches the price 100 after an update to 150, and the second eviction repairs it."""
    insert_rows(environment, case, "products", 100)
    prices, service = [], case.services[0]
    environment.execute_redis("SET", f"{case.prefix}:source:1000", "100")
    environment.send_request(service, case.format_path("readPrice", "1000"))
    for entity_id in ("1001", *ENTITY_IDS):
        environment.execute_redis("SET", f"{case.prefix}:source:{entity_id}", "100")
        read, update = (case.format_path("readPrice", entity_id), None), (case.format_path("updatePrice", entity_id), {"amount": 150})
        environment.send_staggered(service, read, update, delay_seconds=2 if entity_id == "1001" else 0.15)
        first_price = environment.send_request(service, *read)[1]
        if "feed" in case.services and not environment.is_control:
            time.sleep(1)
            environment.send_request("feed", case.format_path("publishChange", entity_id), {})
        environment.helpers.wait_until(lambda: environment.send_request(service, *read)[1] == "150", "the repaired price", 15)
        prices.append(first_price)
    return f"prices {prices[1:]} after the races, and 150 within seconds"


def race_slow_fill(environment, case):
    """A slow page caches the price 100 after an update to 150 and all of its evictions."""
    insert_rows(environment, case, "products", 100)
    for entity_id in ("1000", "1001", *ENTITY_IDS):
        environment.execute_redis("SET", f"{case.prefix}:source:{entity_id}", "100")
        read, update = (case.format_path("readPrice", entity_id), None), (case.format_path("updatePrice", entity_id), {"amount": 150})
        environment.send_staggered("shop", read, update, delay_seconds=0.15 if entity_id in ENTITY_IDS else 2)
        environment.send_request("shop", *read)
    time.sleep(3)
    return f"price {environment.send_request('shop', *read)[1]} instead of 150, for {environment.execute_redis('TTL', case.prefix + ':price:1003')[1:]} s more"


def race_without_feed(environment, case):
    """The feed publishes only another product's change, so its consumer repairs no race."""
    environment.send_request("feed", case.format_path("publishChange", "1000"), {})
    return race_slow_fill(environment, case)


def race_edge_release(environment, case):
    """The harness is the gateway without the agent."""
    def place_order(entity_id):
        status, remaining = environment.send_request("shop", case.format_path("reserveUnit", entity_id), {})
        if status == 200 and remaining < 0:
            environment.send_request("shop", case.format_path("releaseUnit", entity_id), {})
        return "placed" if status == 200 and remaining >= 0 else "sold out"
    for entity_id in ("1001", *ENTITY_IDS):
        environment.execute_redis("SET", f"{case.prefix}:available:{entity_id}", "1")
        with ThreadPoolExecutor(1 if entity_id == "1001" else 2) as pool:
            results = list(pool.map(place_order, [entity_id] * 2))
    return f"{results}, stock {environment.execute_redis('GET', case.prefix + ':available:1003')}"


def race_additions(environment, case, expected_total):
    totals = []
    for entity_id in ENTITY_IDS:
        environment.send_staggered(case.services[0], *((case.format_path("addAmount", entity_id), {"amount": amount}) for amount in (30, 50)))
        read_total = lambda: str(environment.send_request(case.services[0], case.format_path("readTotal", entity_id))[1])
        first_total = read_total()
        environment.helpers.wait_until(lambda: read_total() == expected_total, f"the total {expected_total}", 20)
        totals.append((first_total, read_total()))
    return f"totals (after the race, in the end) {totals}"


def race_repaired_total(environment, case):
    for entity_id in ("1001", *ENTITY_IDS):
        environment.execute_sql(f"INSERT INTO {case.prefix}_entries (account, amount) VALUES ('{entity_id}', 100)")
        environment.execute_redis("SET", f"{case.prefix}:total:{entity_id}", "100")
    if case.flow == "CronRecount" and not environment.is_control:
        environment.repeat_in_background(5, lambda: environment.send_request("shop", case.format_path("recountTotals", "all"), {}))
    environment.send_request("shop", case.format_path("addAmount", "1001"), {"amount": 20})
    time.sleep(6)
    return race_additions(environment, case, "180")


def race_saga(environment, case):
    insert_rows(environment, case, "stock", 1)
    for entity_id in ("1001", *ENTITY_IDS):
        environment.execute_redis("SET", f"{case.prefix}:available:{entity_id}", "1")
    environment.send_request(case.services[0], case.format_path("placeOrder", "1001"), {"order": "7000"})
    time.sleep(3)
    for entity_id in ENTITY_IDS:
        environment.send_staggered(case.services[0], *((case.format_path("placeOrder", entity_id), {"order": f"7{entity_id}{index}"}) for index in (1, 2)))
        time.sleep(3)
    if not case.schema:
        return "stock " + environment.execute_redis("GET", f"{case.prefix}:available:1003")
    return "orders " + " ".join(environment.execute_sql(f"SELECT * FROM {case.prefix}_orders ORDER BY id").split()) + \
        ", least stock " + environment.execute_sql(f"SELECT min(quantity) FROM {case.prefix}_stock")


def race_payments(environment, case):
    insert_rows(environment, case, "orders", "'open'")
    for entity_id in ("1001", *ENTITY_IDS):
        request = (case.format_path("payOrder", entity_id), {"amount": 2500})
        environment.send_staggered(case.services[0], request, request, delay_seconds=2.5 if entity_id == "1001" else 0.08)
        time.sleep(1.5)
    time.sleep(8 if case.flow in ("DetachedCharge", "SinkCharge") else 2)
    return describe_charges(environment, case)


def describe_charges(environment, case):
    return f"charges (serial, overlapping, overlapping) {[environment.count_charges(f'{case.prefix}-{entity_id}') for entity_id in ('1001', *ENTITY_IDS)]}"


def race_logged_payments(environment, case):
    """As Debezium does, the harness reads the committed events from a logical replication slot, and charges each."""
    environment.execute_sql(f"SELECT pg_create_logical_replication_slot('{case.prefix}', 'test_decoding')")
    race_payments(environment, case)
    for line in environment.execute_sql(f"SELECT data FROM pg_logical_slot_get_changes('{case.prefix}', NULL, NULL)").splitlines():
        if payload := re.search(r"(?:INSERT|message): .*?({.*})", line):
            environment.helpers.send_request(environment.ports["provider"], "POST", "/v1/charges", json.loads(payload[1]))
    return describe_charges(environment, case)


def race_slow_duplicate(environment, case):
    """The fraud checks of two clicks take 0.4 s and 2 s, so the job runs between their writes."""
    insert_rows(environment, case, "orders", "'open'")
    for entity_id in ("1001", *ENTITY_IDS):
        request = (case.format_path("payOrder", entity_id), {"amount": 2500})
        environment.provider_delays = [] if entity_id == "1001" else [2, 0.4]
        environment.send_staggered("shop", request, request, delay_seconds=2.5 if entity_id == "1001" else 0.08)
        time.sleep(1.5)
    return describe_charges(environment, case)


def run_with_browsers(send_traffic):
    """Adds 10 requests per second of other clients, which share the gateway's rate limiter and session."""
    def send_busy_traffic(environment, case):
        environment.execute_redis("SET", "tokenbucket:wallet:1001", "100")
        stop_event = environment.repeat_in_background(0.1, lambda: environment.send_request("gateway", "/tokenbucket/readTotal/1001"))
        try:
            return send_traffic(environment, case)
        finally:
            stop_event.set()
    return send_busy_traffic


def find_leaks(environment, case):
    source = (Path(__file__).parent / "src/shop/Secrets.java").read_text()
    create_word = lambda: "".join(random.choices(string.ascii_uppercase, k=3) + random.choices(string.digits, k=3) + random.sample(string.ascii_letters + string.digits, 20))
    values = {name: create_word() for name in (*re.findall(r'readValue\("([\w-]+)"', source), "header-key", "bearer", "express-session")}
    values.update({name: f"{value[6:16].lower()}@example.org" for name, value in values.items() if "email" in name})
    values.update({"card-in-key": "4539578763621486", "track-card": "4916338506082832", "lombok-surname": "Vandersloot", "spring-session": str(uuid.uuid4())})
    (environment.directory / "secrets.json").write_text(json.dumps(values))
    cookie = f"SESSION={base64.b64encode(values['spring-session'].encode()).decode()}; connect.sid=s%3A{values['express-session']}.{create_word()}"
    headers = {"X-API-Key": values["header-key"], "Authorization": "Bearer " + values["bearer"], "Cookie": cookie}
    urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{environment.ports['shop']}/secrets/authenticate/1", b"{}", headers)).close()
    environment.send_request("shop", "/secrets/sendValues/1", {})
    time.sleep(10)
    content = environment.read_node_files()
    environment.helpers.require(b"velocity:emails" in content, "the collector's files lack the request")
    return [name for name, value in values.items() if value.split("@")[0].encode() in content]


def pay_during_faults(environment, case):
    """Clients pay distinct orders while the node is paused, killed and restarted. Each order must be charged once."""
    insert_rows(environment, case, "orders", "'open'")
    entity_ids, replies = iter(range(1004, 1400)), {}

    def pay_next_order():
        entity_id, start_time = next(entity_ids), time.monotonic()
        replies[entity_id] = None
        reply = environment.send_request("gateway", case.format_path("payOrder", entity_id), {"amount": 2500})
        replies[entity_id] = (reply, time.monotonic() - start_time)
    pay_next_order()
    stop_events = [environment.repeat_in_background(0.3, pay_next_order) for _ in range(4)]
    node = next(process for process in environment.processes if "--roles" in process.args)
    for node_signal, seconds in ((signal.SIGSTOP, 10), (signal.SIGCONT, 5), (signal.SIGKILL, 5)):
        node.send_signal(node_signal)
        time.sleep(seconds)
    environment.start_node()
    time.sleep(5)
    for stop_event in stop_events:
        stop_event.set()
    time.sleep(5)
    wrong_ids = [entity_id for entity_id, reply in replies.items()
                 if not reply or reply[0] != (200, "paid") or environment.count_charges(f"{case.prefix}-{entity_id}") != 1]
    environment.helpers.require(not wrong_ids, f"orders {wrong_ids} failed or were not charged once")
    environment.helpers.require(not environment.list_findings("confirmed"), "a report without a race")
    environment.execute_sql(f"DELETE FROM {case.prefix}_orders")
    return f"{len(replies)} orders charged once, slowest {max(reply[1] for reply in replies.values()):.1f} s; then {race_payments(environment, case)}"


def race_write_behind(environment, case):
    environment.send_request("shop", case.format_path("addAmount", "1001"), {"amount": 20})
    time.sleep(5)
    return race_additions(environment, case, "50") + " instead of 80"


def race_short_session(environment, case):
    for entity_id in ("1001", *ENTITY_IDS):
        environment.send_request("shop", case.format_path("openSession", entity_id), {})
        environment.send_staggered("shop", *((case.format_path("addAmount", entity_id), {"amount": amount}) for amount in (30, 50)),
                                   delay_seconds=1 if entity_id == "1001" else 0.08)
        environment.send_request("shop", case.format_path("submitOrder", entity_id), {})
    time.sleep(2)
    return f"charged (serial, overlapping, overlapping) {[charge['amount'] for charge in environment.charges if case.prefix in charge['order']]}"


def race_under_load(environment, case):
    """Other clients send 20 requests per second through the same filter."""
    for entity_id in ("1001", *ENTITY_IDS):
        environment.execute_redis("SET", f"{case.prefix}:wallet:{entity_id}", "100")
    stop_event = environment.repeat_in_background(0.05, lambda: environment.send_request(case.services[0], case.format_path("readTotal", "1001")))
    time.sleep(1.5)
    observation = race_additions(environment, case, "150")
    stop_event.set()
    return observation + " instead of 180"


def race_timeout(environment, case):
    """The provider delays one reply for each of ENTITY_IDS, so that the caller times out."""
    is_payment, replies = case.flow.endswith(("Charge", "Retry")), []
    insert_rows(environment, case, "stock", 10)
    for entity_id in ("1000", "1001", *ENTITY_IDS):
        environment.execute_redis("SET", f"{case.prefix}:stock:{entity_id}", "10")
    environment.send_request("inventory", case.format_path("chargeOnce" if is_payment else "reserveUnit", "1000"), {"amount": 2500, "order": "71000"})
    for entity_id in ("1001", *ENTITY_IDS):
        environment.provider_delays = [1.5] if entity_id in ENTITY_IDS else []
        replies.append(environment.send_request("shop", case.format_path("payOrder" if is_payment else "placeOrder", entity_id), {"amount": 2500, "order": "7" + entity_id}))
        time.sleep(2)
    stock = environment.execute_sql(f"SELECT quantity FROM {case.prefix}_stock WHERE id = '1003'") if case.schema else environment.execute_redis("GET", case.prefix + ":stock:1003")
    return f"replies {replies}; the last order has {environment.count_charges(case.prefix + '-1003')} charges, and left {stock} of 10 units"


def race_refunded_payments(environment, case):
    observation = race_payments(environment, case)
    for charge in [charge for charge in environment.charges if case.prefix in charge["order"]]:
        environment.send_request("shop", case.format_path("recordCharge", charge["order"][-4:]), {"charge": charge["id"]})
    return f"{observation}, refunds {environment.refund_count}"


KAFKA, RABBIT, WEBFLUX = ("kafka",), ("rabbit",), ("webflux",)
DEEP = ("gateway", "checkout", "pricing", "orders", "ledger", "payments")
CASES = {case.name: case for case in [
    Case("outbox-evict", "OutboxEvict", "no report", race_cache_fill, PRODUCTS + OUTBOX % "sku", KAFKA),
    Case("feed-evict", "FeedEvict", "no report", race_cache_fill, PRODUCTS, KAFKA, ("shop", "feed")),
    Case("unrelated-evict", "FeedEvict", "report", race_without_feed, PRODUCTS, KAFKA, ("shop", "feed")),
    Case("delayed-evict", "DelayedEvict", "no report", race_cache_fill, PRODUCTS, RABBIT),
    Case("cron-recount", "CronRecount", "no report", race_repaired_total, ENTRIES),
    Case("outbox-recount", "OutboxRecount", "no report", race_repaired_total, ENTRIES + OUTBOX % "account", KAFKA),
    Case("outbox-saga", "OutboxSaga", "no report", race_saga, STOCK + ORDERS + OUTBOX % "payload", KAFKA),
    Case("log-outbox", "LogOutbox", "not cleared", race_logged_payments, ORDERS + "CREATE TABLE @outbox (id uuid PRIMARY KEY, payload text NOT NULL);"),
    Case("outbox-charge", "OutboxCharge", "not cleared", race_payments, ORDERS + OUTBOX % "payload", KAFKA, contested_key="orders"),
    Case("foreign-consumer", "ForeignConsumer", "not cleared", race_payments, "", KAFKA, ("shop", "feed")),
    Case("delayed-charge", "DelayedCharge", "not cleared", race_payments, "", RABBIT),
    Case("write-behind", "WriteBehind", "not cleared", race_write_behind, "", KAFKA, contested_key="pending"),
    Case("short-session", "ShortSession", "not cleared", race_short_session, "", KAFKA),
    Case("fixed-window", "FixedWindow", "report", race_under_load, contested_key="wallet"),
    Case("token-bucket", "TokenBucket", "report", race_under_load, contested_key="wallet"),
    Case("sliding-window", "SlidingWindow", "report", race_under_load, contested_key="wallet"),
    Case("shared-session", "SharedSession", "report", race_under_load, contested_key="wallet"),
    Case("cancel-overtakes", "CancelOvertakes", "not cleared", race_timeout, "", KAFKA, ("shop", "inventory")),
    Case("retry-charge", "RetryCharge", "report", race_timeout, services=("shop", "inventory")),
    Case("attempt-key", "AttemptKey", "report", race_payments),
    Case("counted-key", "CountedKey", "report", race_payments, ORDERS + "CREATE TABLE @attempts (id bigserial PRIMARY KEY, order_id text NOT NULL);"),
    Case("fail-open-lock", "FailOpenLock", "report", race_payments),
    Case("file-export", "FileExport", "not cleared", race_payments),
    Case("batched-charge", "BatchedCharge", "not cleared", race_payments, contested_key="paid"),
    Case("webhook-refund", "WebhookRefund", "no report", race_refunded_payments),
    Case("idempotent-pay", "IdempotentPay", "no report", race_payments, ORDERS),
    Case("queued-order", "QueuedOrder", "no report", race_saga, STOCK + ORDERS + OUTBOX % "payload", KAFKA),
    Case("log-message", "LogMessage", "not cleared", race_logged_payments, ORDERS + OUTBOX % "payload"),
    Case("reset-status", "ResetStatus", "not cleared", race_slow_duplicate, ORDERS),
    Case("due-set", "DueSet", "not cleared", race_slow_duplicate),
    Case("keyed-outbox", "KeyedOutbox", "not cleared", race_slow_duplicate, ORDERS + "CREATE TABLE @outbox (id text PRIMARY KEY, order_id text NOT NULL);"),
    Case("timer-evict", "TimerEvict", "no report", race_cache_fill),
    Case("flux-charge", "FluxCharge", "report", race_payments, services=WEBFLUX),
    Case("detached-charge", "DetachedCharge", "not cleared", race_payments, services=WEBFLUX),
    Case("sink-charge", "SinkCharge", "not cleared", race_payments, services=WEBFLUX),
    Case("locked-charge", "LockedCharge", "no report", race_payments, services=WEBFLUX),
    Case("flux-evict", "FluxEvict", "no report", race_cache_fill, services=WEBFLUX),
    Case("sink-evict", "SinkEvict", "no report", race_cache_fill, services=WEBFLUX),
    Case("flux-sale", "FluxSale", "report", race_saga, services=WEBFLUX),
    Case("flux-saga", "FluxSaga", "no report", race_saga, services=WEBFLUX),
    Case("deep-sale", "DeepSale", "report", run_with_browsers(race_saga), STOCK + ORDERS, KAFKA, DEEP),
    Case("deep-saga", "DeepSaga", "no report", run_with_browsers(race_saga), STOCK + ORDERS, KAFKA, DEEP),
    Case("deep-charge", "DeepCharge", "report", run_with_browsers(race_payments), ORDERS, KAFKA, DEEP),
    Case("trigger-outbox", "TriggerOutbox", "not cleared", race_logged_payments, ORDERS + OUTBOX % "payload" + """
        CREATE FUNCTION @publish() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO @outbox (payload) VALUES ('{"order": "triggeroutbox-' || NEW.id || '", "amount": 2500}'); RETURN NEW; END $$;
        CREATE TRIGGER @paid AFTER UPDATE ON @orders FOR EACH ROW WHEN (NEW.status = 'paid') EXECUTE FUNCTION @publish();"""),
    Case("void-overtakes", "VoidOvertakes", "not cleared", race_timeout, services=("shop", "inventory")),
    Case("secrets", "Secrets", "no leak", find_leaks, OUTBOX % "payload", KAFKA + RABBIT),
    Case("rejected-duplicate", "RejectedDuplicate", "no report", race_payments),
    Case("forwarded-rejection", "ForwardedRejection", "no report", race_payments),
    Case("offset-inbox", "OffsetInbox", "not cleared", race_payments, "", KAFKA),
    Case("offset-key", "OffsetKey", "not cleared", race_payments, "", KAFKA),
    Case("message-inbox", "MessageInbox", "not cleared", race_payments, "", RABBIT),
    Case("queued-fallback", "HedgedCharge", "not cleared", race_timeout, "", KAFKA, ("shop", "inventory")),
    Case("checked-cancel", "CheckedCancel", "not cleared", race_timeout, "", KAFKA, ("shop", "inventory")),
    Case("sql-cancel", "SqlCancel", "not cleared", race_timeout, STOCK + ORDERS, KAFKA, ("shop", "inventory")),
    Case("early-relay", "EarlyRelay", "not cleared", race_slow_fill, PRODUCTS + OUTBOX % "sku", contested_key="price"),
    Case("dirty-set", "DirtySet", "not cleared", race_slow_fill, contested_key="price"),
    Case("early-timer", "EarlyTimer", "not cleared", race_slow_fill),
    Case("edge-release", "EdgeRelease", "no report", race_edge_release),
    Case("proxy-retry", "ProxyRetry", "not cleared", race_timeout, services=("shop", "feed", "inventory")),
    Case("queued-locked", "QueuedLocked", "no report", race_saga, STOCK + ORDERS + OUTBOX % "payload", KAFKA),
    Case("node-faults", "DeepCharge", "report", run_with_browsers(pay_during_faults), ORDERS, KAFKA, DEEP),
]}
