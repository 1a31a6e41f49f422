"""Correct code that reads a revision or a counter after another request writes it. CONTROL removes the trigger of the false report."""
from audited import Correct

Correct("etagcursor", lambda r, s, c: s["items"] == 2 and all(r), show='return Doc.of("items", $S.members(toKey("items:" + id)).size());',
        first='$S.add(toKey("items:" + id), order); setValue("revision:" + id, UUID.randomUUID()); sleepMillis(80); String revision = getValue("revision:" + id); var items = $S.members(toKey("items:" + id)); setValue("seen:" + id + ":" + user, revision); return Doc.of("items", new TreeSet<>(items));',
        use='if (!getValue("revision:" + id).equals(getValue("seen:" + id + ":" + user)) && !CONTROL) $REFUSE; setValue("reviewed:" + id + ":" + user, "yes"); $OK;', delays=(0.02, 0))
Correct("chargerevision", lambda r, s, c: sorted(a for _, a in c) == [70, 80],
        first='$S.add(toKey("orders:" + id), order); setValue("revision:" + id, UUID.randomUUID()); sleepMillis(80); String revision = getValue("revision:" + id); peers.gateway.post("/v1/charges", Doc.of("reference", toKey(id + ":" + order), "amount", amount, "accountRevision", CONTROL ? "" : revision)); $OK;')
# The last unit is returned by `first`, while `second` retries its reservation.
Correct("returnedunit", lambda r, s, c: all(r) and s["free"] == 0 and s["renter"] == r[1]["renter"], show='return Doc.of("free", getInt("free:" + id), "renter", getValue("renter:" + id));',
        create='setValue("free:" + id, 0); setValue("renter:" + id, user); $OK;',
        first='if (!user.equals(getValue("renter:" + id))) $REFUSE; sleepMillis(120); redis.delete(toKey("renter:" + id)); $V.increment(toKey("free:" + id)); $OK;',
        second='if (CONTROL) sleepMillis(400); for (int attempt = 0; attempt < 12; attempt++) { if ($V.decrement(toKey("free:" + id)) >= 0) { setValue("renter:" + id, user); return Doc.of("renter", user); } $V.increment(toKey("free:" + id)); sleepMillis(50); } $REFUSE;')
