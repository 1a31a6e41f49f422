"""Correct flows in which each request acts on the other's write."""
from model import Case

Case("releasedcounter", create='$H.putAll(toKey("stock:" + id), Map.of("reserved", "0", "released", "0")); $OK;', members='int getUsed(String id) { var row = $H.entries(toKey("stock:" + id)); return Integer.parseInt(row.get("reserved")) - Integer.parseInt(row.get("released")); }',
     show='return Doc.of("used", getUsed(id));',
     first='''$H.increment(toKey("stock:" + id), "reserved", amount); sleepMillis(60); if (getUsed(id) > 100) { sleepMillis(30); $H.increment(toKey("stock:" + id), "released", amount); if (CONTROL) $REFUSE; return Doc.of("approved", false); } return Doc.of("approved", true);''')
Case("synccursor", show='return Doc.of("items", $S.members(toKey("items:" + id)).size());',
     use='return Doc.of("changed", !getValue("revision:" + id).equals(getValue("seen:" + id + ":" + user)));',
     first='''$S.add(toKey("items:" + id), order); setValue("revision:" + id, UUID.randomUUID()); sleepMillis(60); String revision = getValue("revision:" + id); var items = $S.members(toKey("items:" + id)); if (!CONTROL) setValue("seen:" + id + ":" + user, revision); return Doc.of("items", new TreeSet<>(items));''')
