"""Requests through six or seven services, of which a replay runs only a slice.

`callLeaf` reaches a handler in inventory through four relays. `callSibling` reaches one in payments directly.
"""
from harness import RELAYS, SERVICES
from model import Case

CALLS = """static final List<String> CHAIN = List.of("RELAYA", "RELAYB", "RELAYC", "RELAYD", "INVENTORY");
Doc callService(String service, String id, String handler, Doc body) {
try { return peers.gateway.post(System.getenv(service + "_URL") + toPath("/" + id + "/" + handler), body); }
catch (org.springframework.web.client.HttpClientErrorException.Conflict refusal) { $REFUSE; } }
Doc callLeaf(String id, String handler, Doc body) { return callService(CHAIN.get(0), id, "relay/" + handler, body); }
Doc callSibling(String id, String handler, Doc body) { return callService("PAYMENTS", id, handler, body); }
Doc replaceAmount(Doc body, int amount) { return Doc.of("user", body.text("user"), "order", body.text("order"), "amount", amount); }
@PostMapping("/{id}/relay/{handler}") Doc handleRelay(@PathVariable String id, @PathVariable String handler, @RequestBody Doc body) {
int index = CHAIN.indexOf(System.getenv("SPRING_PROFILES_ACTIVE").split(",")[0].toUpperCase()) + 1;
return callService(CHAIN.get(index), id, index == CHAIN.size() - 1 ? handler : "relay/" + handler, body); }
"""


class DeepCase(Case):
    services = (*SERVICES, *RELAYS)

    def __init__(self, name, members="", **options):
        super().__init__(name, members=CALLS + members, **options)


has_two_charges = lambda replies, state, calls: len(calls) > 1
is_latent = lambda replies, state, calls: True
CHARGE = 'createCharge(toKey(id), amount);'
DELAY_FIRST = 'sleepMillis(amount == 70 ? 500 : 0);'
WALLET = dict(create='setValue("wallet:" + id, 1000); $OK;', show='return Doc.of("wallet", getInt("wallet:" + id));')
STOCK = dict(create='setValue("stock:" + id, 1); $OK;', show='return Doc.of("stock", getInt("stock:" + id));')
DEBIT = 'int wallet = getInt("wallet:" + id); if (wallet < amount) $REFUSE; sleepMillis(300); setValue("wallet:" + id, wallet - amount); $OK;'
RESERVE = 'int stock = getInt("stock:" + id); if (stock < 1) $REFUSE; sleepMillis(300); setValue("stock:" + id, stock - 1); $OK;'
has_lost_debit = lambda replies, state, calls: state["wallet"] != 850

# Races.
DeepCase("deeplostdebit", **WALLET, is_harmed=has_lost_debit, debit=DEBIT, first='callLeaf(id, "debit", body); $OK;')
DeepCase("deepstalecount", delays=(0, 0.2), is_harmed=lambda replies, state, calls: state["sold"] != state["copy"],
         create='setValue("sold:" + id, 20); setValue("copy:" + id, 20); $OK;', show='return Doc.of("sold", getInt("sold:" + id), "copy", getInt("copy:" + id));',
         count='return Doc.of("sold", $V.increment(toKey("sold:" + id)));', store='setValue("copy:" + id, amount); $OK;',
         first='int sold = callSibling(id, "count", body).number("sold"); ' + DELAY_FIRST + ' callLeaf(id, "store", replaceAmount(body, sold)); $OK;')
DeepCase("deepcallercopy", delays=(0, 0.2), is_harmed=lambda replies, state, calls: state["sold"] != state["copy"],
         create='setValue("sold:" + id, 20); setValue("copy:" + id, 20); $OK;', show='return Doc.of("sold", getInt("sold:" + id), "copy", getInt("copy:" + id));',
         count='return Doc.of("sold", $V.increment(toKey("sold:" + id)));',
         first='int sold = callLeaf(id, "count", body).number("sold"); ' + DELAY_FIRST + ' setValue("copy:" + id, sold); $OK;')
DeepCase("deepcomputedcopy", delays=(0, 0.2), is_harmed=lambda replies, state, calls: state["sold"] * 15 != state["revenue"],
         create='setValue("sold:" + id, 20); setValue("revenue:" + id, 300); $OK;', show='return Doc.of("sold", getInt("sold:" + id), "revenue", getInt("revenue:" + id));',
         store='setValue("revenue:" + id, amount); $OK;',
         first=DELAY_FIRST + ' int sold = $V.increment(toKey("sold:" + id)).intValue(); sleepMillis(amount == 70 ? 0 : 700); '
               'callLeaf(id, "store", replaceAmount(body, sold * 15)); $OK;')
DeepCase("deeplengthcopy", delays=(0, 0.2), is_harmed=lambda replies, state, calls: state["length"] != state["copy"],
         create='for (int n = 0; n < 20; n++) $L.rightPush(toKey("guests:" + id), "guest" + n); setValue("copy:" + id, 20); $OK;',
         show='return Doc.of("length", $L.size(toKey("guests:" + id)), "copy", getInt("copy:" + id));',
         append='return Doc.of("length", $L.rightPush(toKey("guests:" + id), user));',
         first='int length = callLeaf(id, "append", body).number("length"); ' + DELAY_FIRST + ' setValue("copy:" + id, length); $OK;')
DeepCase("deepcallertier", **WALLET, is_harmed=is_latent, debit='return Doc.of("wallet", $V.decrement(toKey("wallet:" + id), amount));',
         first='int wallet = callLeaf(id, "debit", body).number("wallet"); sleepMillis(200); setValue("tier:" + id, wallet < 100 ? "blocked" : "active"); $OK;',
         use='if (getValue("tier:" + id).equals("blocked")) $REFUSE; ' + CHARGE + ' $OK;')
DeepCase("deepleafcheck", **WALLET, is_harmed=is_latent,
         debit='boolean isCovered = getInt("wallet:" + id) >= amount; sleepMillis(200); if (isCovered) $V.decrement(toKey("wallet:" + id), amount); return Doc.of("covered", isCovered ? 1 : 0);',
         first='if (callLeaf(id, "debit", body).number("covered") == 0) $REFUSE; ' + CHARGE + ' $OK;')
DeepCase("deepreceiptfill", is_duplicate=True, is_harmed=has_two_charges, create='setValue("price:" + id, 45); $OK;',
         pay='String receipt = getValue("receipt:" + order); if (receipt != null) return parseJson(receipt); int price = getInt("price:" + id); sleepMillis(300); '
             'Doc created = Doc.of("price", price, "order", order); setValue("receipt:" + order, toJson(created)); createCharge(toKey(id), price); return created;',
         first='return callLeaf(id, "pay", body);')
DeepCase("deepfreshfill", is_duplicate=True, is_harmed=has_two_charges, create='setValue("price:" + id, 45); $OK;',
         quote='if (getValue("quote:" + order) != null) return Doc.of("created", 0); int price = getInt("price:" + id); sleepMillis(300); '
               'setValue("quote:" + order, toJson(Doc.of("price", price))); return Doc.of("created", 1);',
         first='if (callLeaf(id, "quote", body).number("created") == 1) ' + CHARGE + ' $OK;')
DeepCase("deepignoredconflict", **WALLET, is_harmed=has_lost_debit,
         members='static final RedisScript<Long> SWAP = RedisScript.of("if redis.call(\'get\', KEYS[1]) == ARGV[1] then redis.call(\'set\', KEYS[1], ARGV[2]) return 1 end return 0", Long.class);',
         debit='int wallet = getInt("wallet:" + id); sleepMillis(300); return Doc.of("updated", redis.execute(SWAP, List.of(toKey("wallet:" + id)), "" + wallet, "" + (wallet - amount)));',
         first='callLeaf(id, "debit", body); ' + CHARGE + ' $OK;')
DeepCase("deepparallellogs", delays=(0, 0.2), is_harmed=lambda replies, state, calls: state["amounts"] == ["80", "70"],
         show='return Doc.of("payees", $L.range(toKey("payees:" + id), 0, -1), "amounts", $L.range(toKey("amounts:" + id), 0, -1));',
         payee='$L.rightPush(toKey("payees:" + id), user); $L.trim(toKey("payees:" + id), -100, -1); $OK;',
         record='$L.rightPush(toKey("amounts:" + id), "" + amount); $L.trim(toKey("amounts:" + id), -100, -1); $OK;',
         first='callSibling(id, "payee", body); ' + DELAY_FIRST + ' callLeaf(id, "record", body); $OK;',
         use='createCharge(toKey(id + ":" + $L.index(toKey("payees:" + id), 0)), Integer.parseInt($L.index(toKey("amounts:" + id), 0))); $OK;')
DeepCase("deepcounterslot", delays=(0, 0.2), is_harmed=lambda replies, state, calls: state["seats"][replies[0]["seat"] - 1] != replies[0]["user"],
         show='return Doc.of("seats", $L.range(toKey("seats:" + id), 0, -1));',
         count='return Doc.of("seat", $V.increment(toKey("taken:" + id)));', append='return Doc.of("length", $L.rightPush(toKey("seats:" + id), user));',
         first='int seat = callSibling(id, "count", body).number("seat"); ' + DELAY_FIRST + ' callLeaf(id, "append", body); return Doc.of("seat", seat, "user", user);')

# Correct flows.
DeepCase("deepcounterlock", **WALLET, debit=DEBIT, enter='if ($V.increment(toKey("holders:" + id)) == 1) return Doc.of("held", true); $V.decrement(toKey("holders:" + id)); return Doc.of("held", false);',
         leave='$V.decrement(toKey("holders:" + id)); $OK;',
         first='while (!callSibling(id, "enter", body).is("held")) sleepMillis(400); try { callLeaf(id, "debit", body); } finally { callSibling(id, "leave", body); } $OK;')
DeepCase("deepcountergate", **STOCK, reserve=RESERVE, claim='return Doc.of("rank", $V.increment(toKey("claims:" + id)));',
         first='callLeaf(id, "reserve", body); if (callSibling(id, "claim", body).number("rank") > 1) $REFUSE; ' + CHARGE + ' $OK;')
# The first writer, whose decrement is lost, gets the first rank or the second.
ORDERED_RESERVE = RESERVE.replace("300", "amount == 70 ? 500 : 900")
for name, delay in (("deepwinnergate", ""), ("deeplosergate", "sleepMillis(amount == 70 ? 900 : 0); ")):
    DeepCase(name, **STOCK, reserve=ORDERED_RESERVE, claim='return Doc.of("rank", $V.increment(toKey("claims:" + id)));',
             first='callLeaf(id, "reserve", body); ' + delay + 'if (callSibling(id, "claim", body).number("rank") > 1) $REFUSE; ' + CHARGE + ' $OK;')
DeepCase("deepflaggate", **STOCK, reserve=ORDERED_RESERVE, claim='return Doc.of("granted", $V.increment(toKey("claims:" + id)) == 1);',
         first='callLeaf(id, "reserve", body); return Doc.of("ok", callSibling(id, "claim", body).is("granted"));')
DeepCase("deepcallergate", **STOCK, reserve=RESERVE,
         first='callLeaf(id, "reserve", body); if ($V.increment(toKey("claims:" + id)) > 1) return Doc.of("ok", false); $OK;')
DeepCase("deeploggate", **STOCK, reserve=RESERVE, claim='return Doc.of("rank", $L.rightPush(toKey("claims:" + id), user));',
         first='callLeaf(id, "reserve", body); if (callSibling(id, "claim", body).number("rank") > 1) $REFUSE; ' + CHARGE + ' $OK;')
DeepCase("deepmappedrefusal", **STOCK, reserve=RESERVE, first='try { callLeaf(id, "reserve", body); } catch (RuntimeException refusal) { } ' + CHARGE + ' $OK;')
DeepCase("deepcallermonitor", **WALLET, debit=DEBIT, first='synchronized (this) { callLeaf(id, "debit", body); } ' + CHARGE + ' $OK;')
DeepCase("deepnumberbackorder", **STOCK, reserve=RESERVE.replace("$REFUSE", 'return Doc.of("reserved", 0)').replace("$OK", 'return Doc.of("reserved", 1)'),
         first='callLeaf(id, "reserve", body); ' + CHARGE + ' $OK;')

# The leaf keeps a cached balance. Its caller appends to the ledger and marks the cache, which a job or a reader then recomputes.
RECOMPUTE = """void recomputeWallet(String id) { if (getValue("dirty:" + id) == null) return; redis.delete(toKey("dirty:" + id)); int wallet = 1000;
for (String entry : $L.range(toKey("ledger:" + id), 0, -1)) wallet -= Integer.parseInt(entry); setValue("wallet:" + id, wallet); }
"""
JOB = """@org.springframework.scheduling.annotation.Scheduled(fixedDelay = 3000) void recomputeWallets() {
if (System.getenv("SPRING_PROFILES_ACTIVE").startsWith("checkout")) for (String id : $S.members(toKey("wallets"))) recomputeWallet(id); }
"""
CACHED_DEBIT = 'int wallet = getInt("wallet:" + id); sleepMillis(300); setValue("wallet:" + id, wallet - amount); $OK;'
MARK = '$L.rightPush(toKey("ledger:" + id), "" + amount); setValue("dirty:" + id, 1); $OK;'
SPEND = 'if (getInt("wallet:" + id) < amount) $REFUSE; $OK;'
for prefix, case_type, debit_call in (("deep", DeepCase, 'callLeaf(id, "debit", body); '), ("local", Case, "handleDebit(id, body); ")):
    case_type(prefix + "dirtyreader", members=RECOMPUTE, create=WALLET["create"], debit=CACHED_DEBIT, first=debit_call + MARK,
              show='recomputeWallet(id); ' + WALLET["show"], use='recomputeWallet(id); ' + SPEND)
    case_type(prefix + "dirtyjob", members=RECOMPUTE + JOB, create='$S.add(toKey("wallets"), id); ' + WALLET["create"], debit=CACHED_DEBIT,
              first=debit_call + MARK, show=WALLET["show"], use=SPEND)
Case("localcallergate", **STOCK, reserve=RESERVE, first='handleReserve(id, body); if ($V.increment(toKey("claims:" + id)) > 1) return Doc.of("ok", false); $OK;')

# Payments creates an order once. Its response says whether the order is new, and only a new one is charged, at the end of the chain.
CREATE_ORDER = """@PostMapping("/{id}/order") org.springframework.http.ResponseEntity<String> handleOrder(@PathVariable String id, @RequestBody Doc body) {
String key = "order:" + body.text("order"); boolean isReplayed = getValue(key) != null;
if (!isReplayed) { int price = getInt("price:" + id); sleepMillis(300); setValue(key, toJson(Doc.of("price", price))); }
return org.springframework.http.ResponseEntity.ok()RESPONSE; }
org.springframework.http.ResponseEntity<String> createOrder(String id, Doc body) {
return peers.gateway.client().post().uri(System.getenv("PAYMENTS_URL") + toPath("/" + id + "/order")).body(body).retrieve().toEntity(String.class); }
"""
for name, response, is_new in (
        ("deepreplayheader", '.header("Idempotent-Replayed", "" + isReplayed).header("Content-Type", "application/json").body(toJson(Doc.of("ok", true)))',
         'getHeaders().getFirst("Idempotent-Replayed").equals("false")'),
        ("deepreplaytext", '.body(isReplayed ? "EXISTS" : "CREATED")', 'getBody().equals("CREATED")')):
    DeepCase(name, is_duplicate=True, is_harmed=has_two_charges, members=CREATE_ORDER.replace("RESPONSE", response), pay=CHARGE + " $OK;",
             create='setValue("price:" + id, 45); $OK;', first=f'if (createOrder(id, body).{is_new}) callLeaf(id, "pay", body); $OK;')

# The leaf tells the next service in a request header whether the order is new.
DeepCase("deepforwardedheader", is_duplicate=True, is_harmed=has_two_charges, create='setValue("price:" + id, 45); $OK;',
         members='@PostMapping("/{id}/pay") Doc handlePay(@PathVariable String id, @RequestHeader("X-Replayed") boolean isReplayed, @RequestBody Doc body) {\n'
                 'if (!isReplayed) createCharge(toKey(id), body.number("amount")); $OK; }',
         order='boolean isReplayed = getValue("order:" + order) != null; '
               'if (!isReplayed) { int price = getInt("price:" + id); sleepMillis(300); setValue("order:" + order, toJson(Doc.of("price", price))); } '
               'return peers.payments.client().post().uri(toPath("/" + id + "/pay")).header("X-Replayed", "" + isReplayed).body(body).retrieve().body(Doc.class);',
         first='return callLeaf(id, "order", body);')

# A sibling refuses a repeated order by a stored document. If both copies pass it, the lost update leaves the balance of a serial order.
DeepCase("deepdocumentguard", is_duplicate=True, debit=DEBIT, show=WALLET["show"], create='setValue("price:" + id, 45); ' + WALLET["create"],
         admit='if (getValue("order:" + order) != null) $REFUSE; int price = getInt("price:" + id); sleepMillis(300); setValue("order:" + order, toJson(Doc.of("price", price))); $OK;',
         first='callSibling(id, "admit", body); callLeaf(id, "debit", body); $OK;')
DeepCase("deepvalueguard", is_duplicate=True, debit=DEBIT, show=WALLET["show"], create='setValue("price:" + id, 45); ' + WALLET["create"],
         admit='if (getValue("order:" + order) != null) $REFUSE; int price = getInt("price:" + id); sleepMillis(300); setValue("order:" + order, price); $OK;',
         first='callSibling(id, "admit", body); callLeaf(id, "debit", body); $OK;')

# Replies that differ only in a value that the request also has, in a code with digits, or in a message with an id.
FLAGS = 'Doc.of("order", order, "amount", amount, "user", user, "gift", false, "express", true)'
NUMBERS = 'Doc.of("order", order, "amount", amount, "user", user, "quantity", 1, "zone", 2)'
DeepCase("deepechoflag", **STOCK, reserve=ORDERED_RESERVE, claim='return Doc.of("granted", $V.increment(toKey("claims:" + id)) == 1);',
         first='callLeaf(id, "reserve", body); if (!callSibling(id, "claim", ' + FLAGS + ').is("granted")) $REFUSE; ' + CHARGE + ' $OK;')
DeepCase("deepechorank", **STOCK, reserve=ORDERED_RESERVE, claim='return Doc.of("rank", $V.increment(toKey("claims:" + id)));',
         first='callLeaf(id, "reserve", body); if (callSibling(id, "claim", ' + NUMBERS + ').number("rank") > 1) $REFUSE; ' + CHARGE + ' $OK;')
DeepCase("deepplainrank", **STOCK, reserve=ORDERED_RESERVE, claim='return Doc.of("rank", $V.increment(toKey("claims:" + id)));',
         first='callLeaf(id, "reserve", body); if (callSibling(id, "claim", Doc.of("order", order, "amount", amount, "user", user)).number("rank") > 1) $REFUSE; ' + CHARGE + ' $OK;')


class FlaggedCase(DeepCase):
    def send_traffic(self, client, first_index=0):
        post = client.post
        client.post = lambda path, **body: post(path, **body, gift=False, express=True)
        return super().send_traffic(client, first_index)


FlaggedCase("deeprootflag", **STOCK, reserve=ORDERED_RESERVE, claim='return Doc.of("granted", $V.increment(toKey("claims:" + id)) == 1);',
            first='callLeaf(id, "reserve", body); return Doc.of("ok", callSibling(id, "claim", body).is("granted"));')
GRANT = 'return Doc.of("granted", $V.increment(toKey("claims:" + id)) == 1);'
DeepCase("deeprootcode", **STOCK, reserve=ORDERED_RESERVE, claim=GRANT,
         first='callLeaf(id, "reserve", body); return Doc.of("code", callSibling(id, "claim", body).is("granted") ? "A0000" : "B1001");')
DeepCase("deeprootmessage", **STOCK, reserve=ORDERED_RESERVE, claim=GRANT,
         first='callLeaf(id, "reserve", body); return Doc.of("message", "Item " + id + (callSibling(id, "claim", body).is("granted") ? " is yours" : " is sold out"));')
DeepCase("deepstoredstatus", **STOCK, reserve=ORDERED_RESERVE, claim=GRANT,
         first='callLeaf(id, "reserve", body); setValue("status:" + order, callSibling(id, "claim", body).is("granted") ? "confirmed" : "rejected"); $OK;')
Case("localstoredstatus", **STOCK,
     first=ORDERED_RESERVE.replace("$OK;", "") + 'setValue("status:" + order, $V.increment(toKey("claims:" + id)) == 1 ? "confirmed" : "rejected"); $OK;')
