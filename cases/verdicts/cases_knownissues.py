"""Races that journal/bug-status.md lists as open."""
from cases_hops import STOCK, SELL, has_two_winners
from cases_thresholds import GIFT, MilestoneCase
from cases_weaksettings import add_case
from model import Case

# C1. Compare `milestone`.
IS_NINTH = """redis.execute(RedisScript.of("return redis.call('get', KEYS[1]) == ARGV[1] and 1 or 0", Long.class), List.of(toKey("orders:" + id)), "9") == 1"""
MilestoneCase("argumentmilestone", is_harmed=lambda replies, state, calls: len(calls) != 1,
              first=f'$V.increment(toKey("orders:" + id)); sleepMillis(80); if ({IS_NINTH}) {GIFT} $OK;')

# C6, with --fix: an entity that sends no traffic may have the field. Compare `entityvalue`.
add_case("entityhash", '$H.put(toKey("settings:" + id), "locale", "de"); ', '!$H.entries(toKey("settings:" + id)).containsKey("exempt")', has_partial_fix=True)

# C10. Compare `hopdroppedrace`.
Case("hoptranslatedrace", **{**STOCK, "members": STOCK["members"].replace('"/" + id + "/"', '"/ref" + (Integer.parseInt(id.substring(1)) + 50000) + "/"')},
     is_harmed=has_two_winners, first=SELL.replace("MODE", "translate"))

# M12: each request sends its amount as the entity's next version. Compare `pushedcopies`.
PUSH = 'peers.gateway.post("/v1/versions", Doc.of("reference", toKey(id), "amount", amount)); $OK;'
Case("reversedcalls", amounts=(1, 2), delays=(0, 0.1), first="sleepMillis(400); " + PUSH, second=PUSH,
     is_harmed=lambda replies, state, calls: calls[-1][1] != 2)
