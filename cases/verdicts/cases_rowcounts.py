"""Correct code: the response contains the row count of a guarded UPDATE. With CONTROL, a row count of 0 returns 409."""
from audited import Correct


def create_level(initial):
    return dict(schema=["@levels (id text primary key, level int not null)"], create=f'update("insert into @levels (id, level) values (?, ?)", id, {initial}); $OK;',
                members='int getLevel(String id) { return queryInt("select level from @levels where id = ?", id); }', show='return Doc.of("level", getLevel(id));')


Correct("guardedtruth", lambda r, s, c: s["level"] == 5 and sum(x["raised"] for x in r if x) == 1, **create_level(4),
        first='if (getLevel(id) >= 5) $REFUSE; sleepMillis(80); int rowCount = update("update @levels set level = level + 1 where id = ? and level < 5", id); if (CONTROL && rowCount == 0) $REFUSE; return Doc.of("raised", rowCount);')
Correct("debitedzero", lambda r, s, c: 0 <= s["level"] == 100 - sum(x["debited"] for x in r if x), **create_level(100),
        first='if (getLevel(id) < amount) $REFUSE; sleepMillis(80); int rowCount = update("update @levels set level = level - ? where id = ? and level >= ?", amount, id, amount); return Doc.of("debited", rowCount * amount);')
