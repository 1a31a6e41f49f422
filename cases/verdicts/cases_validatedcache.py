"""A summary loses an update, and its reader does or does not validate it against the source."""
from model import Case

READ = 'long now = Instant.now().getEpochSecond(); Doc cached = parseJson(getValue("cache:" + id)); '
RENEW = READ + '''sleepMillis(60); $L.rightPush(toKey("payments:" + id), "" + now); setValue("cache:" + id, toJson(Doc.of("count", (int) cached.getOrDefault("count", 0) + 1, "end", Math.max(now, ((Number) cached.getOrDefault("end", 0)).longValue()) + 30 * 86400))); $OK;'''
SHOW = READ + '''var payments = $L.range(toKey("payments:" + id), 0, -1); long end = 0; if (%s) end = ((Number) cached.get("end")).longValue(); else for (String time : payments) end = Math.max(end, Long.parseLong(time)) + 30 * 86400; return Doc.of("days", Math.round((end - now) / 86400.0));'''

Case("renewcache", first=RENEW, show=SHOW % 'cached.number("count") == payments.size()')
Case("unvalidatedcache", first=RENEW, show=SHOW % 'cached.number("count") > 0', is_harmed=lambda r, s, c: s["days"] != 60)
