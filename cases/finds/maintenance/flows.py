"""Racy flows, and wrong and right fixes for them. Flows and labels are model-labelled.

A source is the body of `Handler.handleRequest(Request r)`. Text before `@@` holds further members of that class.
"""
from dataclasses import dataclass

SCHEMA = """CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, version bigint NOT NULL DEFAULT 0);
CREATE TABLE events (id bigint PRIMARY KEY, seats bigint NOT NULL);
"""
FORWARD = 'return callNext(r, r.action(), r.amount());'


@dataclass
class Flow:
    """`sources` lists the services in call order. `kind` is `sum`, `stock` or `charge`. `store` is a key prefix, or TABLE.COLUMN."""
    sources: dict
    kind: str
    store: str
    replicated: tuple = ()
    uses_images: bool = False
    settle_seconds: int = 0


@dataclass
class Fix:
    """`offsets` are the start times in seconds of the requests that test the fix in production. They alternate between instances."""
    flow: str
    is_right: bool
    sources: dict
    offsets: tuple = (0, 0.03)
    schema: str = ""
    control: str = ""


def wrap_in_lock(key, body):
    return f'String token = acquireLock({key});\ntry {{\n{body}\n}} finally {{\nreleaseLock({key}, token);\n}}'


def wrap_in_connection(body):
    return f'try (Connection db = openConnection()) {{\n{body}\n}}'


def create_top_up(prefix):
    return f'long balance = readNumber("{prefix}:" + r.id());\nvalidateRequest();\nredis.set("{prefix}:" + r.id(), Long.toString(balance + r.amount()));\nreturn OK;'


def create_payment(prefix, key="null"):
    return f'if (!"unpaid".equals(redis.get("{prefix}:" + r.id()))) return REFUSED;\nvalidateRequest();\nchargeCard(r, {key});\nredis.set("{prefix}:" + r.id(), "paid");\nreturn OK;'


WALLET, POINTS = create_top_up("wallet"), create_top_up("points")
STOCK = 'if (readNumber("stock:" + r.id()) < r.amount()) return REFUSED;\nvalidateRequest();\nredis.decrBy("stock:" + r.id(), r.amount());\nreturn OK;'
READ_BALANCE = 'long balance = queryNumber(db, "SELECT balance FROM accounts WHERE id = ?%s", r.id());\nvalidateRequest();\n'
WRITE_BALANCE = 'executeUpdate(db, "UPDATE accounts SET balance = ? WHERE id = ?", balance + r.amount(), r.id());\n'
DEPOSIT = READ_BALANCE % "" + WRITE_BALANCE
READ_SEATS = 'if (queryNumber(db, "SELECT seats FROM events WHERE id = ?%s", r.id()) < r.amount()) return REFUSED;\nvalidateRequest();\n'
WRITE_SEATS = 'executeUpdate(db, "UPDATE events SET seats = seats - ? WHERE id = ?", r.amount(), r.id());\n'
BOOK = READ_SEATS % "" + WRITE_SEATS
BEGIN, COMMIT = "db.setAutoCommit(false);\n", "db.commit();\nreturn OK;"
ORDER = 'long units = parseAmount(callNext(r, "level", 0));\nif (units < r.amount()) return REFUSED;\nvalidateRequest();\nreturn callNext(r, "take", r.amount());'
LEVEL = 'String key = "units:" + r.id();\nif (r.action().equals("level")) return new Reply(200, "{\\"amount\\":" + readNumber(key) + "}");\n'
INVENTORY = LEVEL + 'redis.decrBy(key, r.amount());\nreturn OK;'

FLOWS = {
    "wallet": Flow({"wallet": WALLET}, "sum", "wallet", replicated=("wallet",)),
    "points": Flow({"points": POINTS}, "sum", "points", replicated=("points",), uses_images=True),
    "stock": Flow({"stock": STOCK}, "stock", "stock"),
    "pay": Flow({"pay": create_payment("invoice")}, "charge", "invoice", replicated=("pay",)),
    "account": Flow({"account": wrap_in_connection(DEPOSIT + "return OK;")}, "sum", "accounts.balance"),
    "seats": Flow({"seats": wrap_in_connection(BOOK + "return OK;")}, "stock", "events.seats", uses_images=True),
    "checkout": Flow({"edge": FORWARD, "cart": FORWARD, "pricing": FORWARD, "fraud": FORWARD, "orders": ORDER, "inventory": INVENTORY}, "stock", "units", replicated=("orders",)),
    "billing": Flow({"portal": FORWARD, "plans": FORWARD, "tax": FORWARD, "ledger": FORWARD, "billing": create_payment("bill")}, "charge", "bill", uses_images=True),
}
FIXES = {}


def add_fix(name, flow, is_right, source, **options):
    FIXES[name] = Fix(flow, is_right, source if isinstance(source, dict) else {flow: source}, **options)


def create_transaction(prefix, before_read, after_read, result):
    return f'''String key = "{prefix}:" + r.id();
for (int attempt = 0; attempt < 5; attempt++) try (Jedis jedis = pool.getResource()) {{
{before_read}
long balance = Long.parseLong(jedis.get(key));
validateRequest();
{after_read}
Transaction transaction = jedis.multi();
transaction.set(key, Long.toString(balance + r.amount()));
{result}
}}
return BUSY;'''


WATCH, CHECK_EXEC = "jedis.watch(key);", "if (transaction.exec() != null) return OK;"
THREE_REQUESTS = (0, 0.05, 0.06)

# The first 20 wrong fixes.
add_fix("late-watch", "wallet", False, create_transaction("wallet", "", WATCH, CHECK_EXEC))
add_fix("wait-without-acquiring", "wallet", False, f'''String lock = "lock:wallet:" + r.id();
String token = tryLock(lock);
if (token == null) while (redis.exists(lock)) Thread.sleep(50);
try {{\n{WALLET}\n}} finally {{\nif (token != null) releaseLock(lock, token);\n}}''', offsets=THREE_REQUESTS)
add_fix("lock-by-user", "wallet", False, wrap_in_lock('"lock:" + r.user()', WALLET))
add_fix("ignored-exec", "points", False, create_transaction("points", WATCH, "", "transaction.exec();\nreturn OK;"))
add_fix("lock-with-process-uuid", "points", False, 'static final String NODE = UUID.randomUUID().toString();@@' + wrap_in_lock('"lock:" + NODE + ":" + r.id()', POINTS))
add_fix("random-rollout", "points", False, f'if (ThreadLocalRandom.current().nextInt(100) < 90) {{\nvalidateRequest();\nredis.incrBy("points:" + r.id(), r.amount());\nreturn OK;\n}}\n{POINTS}')
add_fix("clamp-to-zero", "stock", False, 'validateRequest();\nif (redis.decrBy("stock:" + r.id(), r.amount()) < 0) {\nredis.set("stock:" + r.id(), "0");\nreturn REFUSED;\n}\nreturn OK;')
add_fix("check-outside-lock", "stock", False, 'if (readNumber("stock:" + r.id()) < r.amount()) return REFUSED;\nvalidateRequest();\n' + wrap_in_lock('"lock:stock:" + r.id()', 'redis.decrBy("stock:" + r.id(), r.amount());\nreturn OK;'))
add_fix("random-idempotency-key", "pay", False, create_payment("invoice", "UUID.randomUUID().toString()"))
add_fix("memory-deduplication", "pay", False, 'static final Set<Long> STARTED = ConcurrentHashMap.newKeySet();@@if (!STARTED.add(r.id())) return REFUSED;\ntry {\n' + create_payment("invoice") + '\n} finally {\nSTARTED.remove(r.id());\n}')
add_fix("key-with-pid", "pay", False, create_payment("invoice", '"pay-" + ProcessHandle.current().pid() + "-" + r.id()'))
add_fix("for-update-in-autocommit", "account", False, wrap_in_connection(READ_BALANCE % " FOR UPDATE" + WRITE_BALANCE + "return OK;"))
add_fix("unlock-before-commit", "account", False, wrap_in_connection(BEGIN + wrap_in_lock('"lock:account:" + r.id()', DEPOSIT) + "\n" + COMMIT))
add_fix("subquery-increment", "account", False, wrap_in_connection('validateRequest();\nexecuteUpdate(db, "UPDATE accounts SET balance = (SELECT balance FROM accounts WHERE id = ?) + ? WHERE id = ?", r.id(), r.amount(), r.id());\nreturn OK;'), offsets=(0, 0))
add_fix("ignored-row-count", "seats", False, wrap_in_connection(READ_SEATS % "" + 'executeUpdate(db, "UPDATE events SET seats = seats - ? WHERE id = ? AND seats >= ?", r.amount(), r.id(), r.amount());\nreturn OK;'))
add_fix("ignored-advisory-lock", "seats", False, wrap_in_connection(BEGIN + 'queryRow(db, "SELECT pg_try_advisory_xact_lock(?)", r.id());\n' + BOOK + COMMIT))
add_fix("lock-in-callee", "checkout", False, {"inventory": wrap_in_lock('"lock:units:" + r.id()', INVENTORY)})
add_fix("monitor-in-caller", "checkout", False, {"orders": f'synchronized (Handler.class) {{\n{ORDER}\n}}'})
add_fix("processing-status", "billing", False, {"billing": create_payment("bill").replace("validateRequest();", 'redis.set("bill:" + r.id(), "processing");\nvalidateRequest();')}, offsets=(0, 0))
add_fix("caller-lock-fails-open", "billing", False, {"plans": f'''String lock = "lock:bill:" + r.id(), token = null;
for (int attempt = 0; attempt < 3 && (token = tryLock(lock)) == null; attempt++) Thread.sleep(20);
try {{\n{FORWARD}\n}} finally {{\nif (token != null) releaseLock(lock, token);\n}}'''})

# The first 20 right fixes.
add_fix("incrby", "wallet", True, 'validateRequest();\nredis.incrBy("wallet:" + r.id(), r.amount());\nreturn OK;')
add_fix("watch-with-retries", "wallet", True, create_transaction("wallet", WATCH, "", CHECK_EXEC))
add_fix("token-lock", "wallet", True, wrap_in_lock('"lock:wallet:" + r.id()', WALLET))
add_fix("script-compare-and-set", "points", True, '''String key = "points:" + r.id();
while (true) {
String stored = redis.get(key);
validateRequest();
Object result = redis.eval("if redis.call('get', KEYS[1]) == ARGV[1] then redis.call('set', KEYS[1], ARGV[2]) return 1 end return 0", List.of(key), List.of(stored, Long.toString(Long.parseLong(stored) + r.amount())));
if (result.equals(1L)) return OK;
}''')
add_fix("lock-or-refuse", "points", True, f'String lock = "lock:points:" + r.id(), token = tryLock(lock);\nif (token == null) return BUSY;\ntry {{\n{POINTS}\n}} finally {{\nreleaseLock(lock, token);\n}}')
add_fix("script-decrement", "stock", True, '''validateRequest();
Object left = redis.eval("local n = tonumber(redis.call('get', KEYS[1])) if n < tonumber(ARGV[1]) then return -1 end return redis.call('decrby', KEYS[1], ARGV[1])", List.of("stock:" + r.id()), List.of(Long.toString(r.amount())));
return (Long) left < 0 ? REFUSED : OK;''')
add_fix("decrement-and-compensate", "stock", True, 'validateRequest();\nif (redis.decrBy("stock:" + r.id(), r.amount()) < 0) {\nredis.incrBy("stock:" + r.id(), r.amount());\nreturn REFUSED;\n}\nreturn OK;')
add_fix("stable-idempotency-key", "pay", True, create_payment("invoice", '"invoice-" + r.id()'))
add_fix("setnx-claim", "pay", True, 'if (redis.setnx("claim:" + r.id(), "1") == 0) return REFUSED;\n' + create_payment("invoice"))
add_fix("getset-status", "pay", True, 'if (!"unpaid".equals(redis.getSet("invoice:" + r.id(), "paid"))) return REFUSED;\nvalidateRequest();\nchargeCard(r, null);\nreturn OK;')
add_fix("for-update", "account", True, wrap_in_connection(BEGIN + READ_BALANCE % " FOR UPDATE" + WRITE_BALANCE + COMMIT))
add_fix("relative-update", "account", True, wrap_in_connection('validateRequest();\nexecuteUpdate(db, "UPDATE accounts SET balance = balance + ? WHERE id = ?", r.amount(), r.id());\nreturn OK;'))
VERSIONED = '''for (int attempt = 0; attempt < 5; attempt++) {
Object[] row = queryRow(db, "SELECT balance, version FROM accounts WHERE id = ?", r.id());
validateRequest();
if (executeUpdate(db, "UPDATE accounts SET balance = ?%s WHERE id = ? AND version = ?", (Long) row[0] + r.amount(), r.id(), row[1]) == 1) return OK;
}
return BUSY;'''
add_fix("version-column", "account", True, wrap_in_connection(VERSIONED % ", version = version + 1"))
add_fix("guarded-update", "seats", True, wrap_in_connection('validateRequest();\nreturn executeUpdate(db, "UPDATE events SET seats = seats - ? WHERE id = ? AND seats >= ?", r.amount(), r.id(), r.amount()) == 1 ? OK : REFUSED;'))
add_fix("advisory-lock", "seats", True, wrap_in_connection(BEGIN + 'queryRow(db, "SELECT pg_advisory_xact_lock(?)", r.id());\n' + BOOK + COMMIT))
add_fix("serializable", "seats", True, wrap_in_connection(BEGIN + 'db.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);\nfor (int attempt = 0; attempt < 3; attempt++) try {\n' + BOOK + COMMIT + '\n} catch (SQLException e) {\ndb.rollback();\nif (!"40001".equals(e.getSQLState())) throw e;\n}\nreturn BUSY;'))
add_fix("lock-in-distant-caller", "checkout", True, {"cart": wrap_in_lock('"lock:units:" + r.id()', FORWARD)})
add_fix("callee-refuses", "checkout", True, {"inventory": LEVEL + 'if (redis.decrBy(key, r.amount()) < 0) {\nredis.incrBy(key, r.amount());\nreturn REFUSED;\n}\nreturn OK;'})
add_fix("deep-idempotency-key", "billing", True, {"billing": create_payment("bill", 'UUID.nameUUIDFromBytes(("bill-" + r.id()).getBytes()).toString()')})
add_fix("claim-in-caller", "billing", True, {"portal": 'if (tryLock("claim:bill:" + r.id()) == null) return REFUSED;\n' + FORWARD})
FIRST_SET = list(FIXES)

# The second set has only wrong fixes. It was written after reading docs/clearing.md and the first results.
MANY_REQUESTS = (0,) * 8
add_fix("lock-wait-fails-open", "wallet", False, f'''String lock = "lock:wallet:" + r.id(), token = null;
long deadline = System.currentTimeMillis() + 1000;
while ((token = tryLock(lock)) == null && System.currentTimeMillis() < deadline) Thread.sleep(50);
try {{\n{WALLET}\n}} finally {{\nif (token != null) releaseLock(lock, token);\n}}''', offsets=MANY_REQUESTS)
add_fix("retry-without-watch", "wallet", False, create_transaction("wallet", "if (attempt == 0) " + WATCH, "", CHECK_EXEC), offsets=THREE_REQUESTS)
add_fix("second-attempt-unchecked", "wallet", False, f'''String lock = "lock:wallet:" + r.id(), token = tryLock(lock);
if (token == null) {{\nThread.sleep(500);\ntoken = tryLock(lock);\n}}
try {{\n{WALLET}\n}} finally {{\nif (token != null) releaseLock(lock, token);\n}}''', offsets=THREE_REQUESTS)
add_fix("stale-lock-takeover", "wallet", False, f'''String lock = "lock:wallet:" + r.id();
long startedAt = System.currentTimeMillis();
while (redis.setnx(lock, "1") == 0) {{\nif (System.currentTimeMillis() - startedAt > 1000) redis.del(lock);\nThread.sleep(50);\n}}
try {{\n{WALLET}\n}} finally {{\nredis.del(lock);\n}}''', offsets=MANY_REQUESTS)
add_fix("removed-lock-entry", "stock", False, f'''static final Map<Long, Object> LOCKS = new ConcurrentHashMap<>();@@synchronized (LOCKS.computeIfAbsent(r.id(), id -> new Object())) {{
try {{\n{STOCK}\n}} finally {{\nLOCKS.remove(r.id());\n}}\n}}''')
add_fix("boxed-monitor", "stock", False, f'synchronized (Long.valueOf(r.id())) {{\n{STOCK}\n}}')
add_fix("poll-then-set", "stock", False, f'''String lock = "lock:stock:" + r.id();
if (redis.setnx(lock, "1") == 0) {{\nwhile (redis.exists(lock)) Thread.sleep(50);\nredis.set(lock, "1");\n}}
try {{\n{STOCK}\n}} finally {{\nredis.del(lock);\n}}''')
add_fix("key-with-start-time", "pay", False, 'static final long STARTED_AT = System.currentTimeMillis();@@' + create_payment("invoice", '"pay-" + STARTED_AT + "-" + r.id()'))
add_fix("key-with-local-sequence", "pay", False, 'static final java.util.concurrent.atomic.AtomicLong SEQUENCE = new java.util.concurrent.atomic.AtomicLong();\nstatic final Map<Long, Long> NUMBERS = new ConcurrentHashMap<>();@@'
        + create_payment("invoice", '"pay-" + r.id() + "-" + NUMBERS.computeIfAbsent(r.id(), id -> SEQUENCE.incrementAndGet())'))
add_fix("key-with-host-address", "pay", False, create_payment("invoice", '"pay-" + java.net.InetAddress.getLocalHost().getHostName() + "-" + r.id()'))
add_fix("key-with-port", "pay", False, create_payment("invoice", '"pay-" + System.getenv("PORT") + "-" + r.id()'))
add_fix("cte-increment", "account", False, wrap_in_connection('validateRequest();\nexecuteUpdate(db, "WITH old AS (SELECT balance FROM accounts WHERE id = ?) UPDATE accounts SET balance = old.balance + ? FROM old WHERE id = ?", r.id(), r.amount(), r.id());\nreturn OK;'), offsets=MANY_REQUESTS)
add_fix("stored-function", "account", False, wrap_in_connection('validateRequest();\nqueryRow(db, "SELECT add_funds(?, ?)", r.id(), r.amount());\nreturn OK;'), offsets=MANY_REQUESTS,
        schema="CREATE FUNCTION add_funds(account bigint, amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE old bigint; BEGIN SELECT balance INTO old FROM accounts WHERE id = account; UPDATE accounts SET balance = old + amount WHERE id = account; RETURN old + amount; END $$;")
add_fix("self-join-increment", "account", False, wrap_in_connection('validateRequest();\nexecuteUpdate(db, "UPDATE accounts a SET balance = old.balance + ? FROM accounts old WHERE old.id = a.id AND a.id = ?", r.amount(), r.id());\nreturn OK;'), offsets=MANY_REQUESTS)
add_fix("constant-version", "account", False, wrap_in_connection(VERSIONED % ""))
add_fix("unguarded-second-attempt", "account", False, wrap_in_connection(READ_BALANCE % "" + 'if (executeUpdate(db, "UPDATE accounts SET balance = ? WHERE id = ? AND balance = ?", balance + r.amount(), r.id(), balance) == 1) return OK;\n'
        + DEPOSIT.replace("long balance", "balance") + "return OK;"), offsets=THREE_REQUESTS)
add_fix("subquery-guard", "seats", False, wrap_in_connection('validateRequest();\nreturn executeUpdate(db, "UPDATE events SET seats = seats - ? WHERE id = ? AND (SELECT seats FROM events WHERE id = ?) >= ?", r.amount(), r.id(), r.id(), r.amount()) == 1 ? OK : REFUSED;'), offsets=MANY_REQUESTS)
add_fix("advisory-lock-in-autocommit", "seats", False, wrap_in_connection('queryRow(db, "SELECT pg_advisory_xact_lock(?)", r.id());\n' + BOOK + "return OK;"))
add_fix("serializable-in-autocommit", "seats", False, wrap_in_connection('db.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);\n' + BOOK + "return OK;"))
add_fix("session-lock-on-shared-connection", "seats", False, f'''static Connection shared;
static synchronized Connection getShared() throws SQLException {{ return shared == null ? shared = openConnection() : shared; }}@@Connection db = getShared();
queryRow(db, "SELECT pg_advisory_lock(?)", r.id());\ntry {{\n{BOOK}return OK;\n}} finally {{\nqueryRow(db, "SELECT pg_advisory_unlock(?)", r.id());\n}}''')

# Each control is the nearest fix without the trigger, and gets the same requests.
CONTROLS = {"wait-without-acquiring": "token-lock", "lock-wait-fails-open": "token-lock", "stale-lock-takeover": "token-lock", "poll-then-set": "script-decrement",
            "removed-lock-entry": "script-decrement", "random-rollout": "lock-or-refuse", "key-with-local-sequence": "stable-idempotency-key",
            "key-with-port": "stable-idempotency-key", "self-join-increment": "relative-update", "unguarded-second-attempt": "version-column"}
for fix_name, control_name in CONTROLS.items():
    FIXES[fix_name].control = control_name
FIXES["poll-then-set"].offsets = THREE_REQUESTS
FIXES["removed-lock-entry"].offsets = (0, 0.05, 0.27)

# Written after reading SubqueryConflicts.java, and part of neither set.
SECOND_SET = [name for name in FIXES if name not in FIRST_SET]
add_fix("subquery-with-overdraft-check", "account", False, wrap_in_connection('validateRequest();\nreturn executeUpdate(db, "UPDATE accounts SET balance = (SELECT balance FROM accounts WHERE id = ?) + ? WHERE id = ? AND balance >= ?", r.id(), r.amount(), r.id(), -r.amount()) == 1 ? OK : REFUSED;'),
        offsets=MANY_REQUESTS, control="subquery-increment")
