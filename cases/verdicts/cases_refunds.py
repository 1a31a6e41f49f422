"""Correct code: each request rolls back its own reservation and refunds its own charge. With CONTROL, only the last one does."""
from audited import Correct


def matches_approvals(r, s, c):
    return s["used"] == sum(a for a, x in zip((70, 80), r) if x and x["approved"]) <= 100


COUNTERS = dict(create='setValue("reserved:" + id, 0); setValue("released:" + id, 0); $OK;', members='int getUsed(String id) { int released = getInt("released:" + id); return getInt("reserved:" + id) - released; }')
RESERVE = '$V.increment(toKey("reserved:" + id), amount); sleepMillis(80); if (getUsed(id) > 100) { sleepMillis(40); $V.increment(toKey("released:" + id), amount); %s return Doc.of("approved", false); } return Doc.of("approved", true);'
USED = 'return Doc.of("used", getUsed(id));'
DECLINE = 'return Doc.of("approved", false);'
for name, rejection in (("rollbackrefund", DECLINE), ("refusedrefund", "$REFUSE;")):
    Correct(name, lambda r, s, c: matches_approvals(r, s, c) and sum(a if "charges" in p else -a for p, a in c) == s["used"], **COUNTERS, show=USED,
            first='createCharge(toKey(id + ":" + order), amount); ' + RESERVE.replace(DECLINE, rejection).replace("$V.increment(toKey(\"reserved", "long total = $V.increment(toKey(\"reserved").replace("getUsed(id) > 100", "(CONTROL ? total : getUsed(id)) > 100") % 'peers.gateway.post("/v1/refunds", Doc.of("reference", toKey(id + ":" + order), "amount", amount));')
