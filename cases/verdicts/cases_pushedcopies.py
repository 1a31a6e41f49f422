"""Each request stores a price, and then replaces a third party's copy of it."""
from model import Case

PRICE = dict(show='return Doc.of("price", getInt("price:" + id));')
PUSH = ('sleepMillis(amount == 70 ? 100 : 200); setValue("price:" + id, amount); sleepMillis(amount == 70 ? 500 : 0); '
        'peers.gateway.client().put().uri("/v1/listings/" + id).contentType(org.springframework.http.MediaType.APPLICATION_JSON)'
        '.body(Doc.of("reference", toKey(id), "amount", amount)).retrieve().toBodilessEntity(); ')
Case("pushedprice", **PRICE, is_harmed=lambda replies, state, calls: calls[-1][1] != state["price"], first=PUSH + "$OK;")
Case("lockedpush", **PRICE, first="synchronized (this) { " + PUSH + "} $OK;")
POST = PUSH.replace(".put()", ".post()")
Case("postedprice", **PRICE, is_harmed=lambda replies, state, calls: calls[-1][1] != state["price"], first=POST + "$OK;")
Case("lockedpost", **PRICE, first="synchronized (this) { " + POST + "} $OK;")
