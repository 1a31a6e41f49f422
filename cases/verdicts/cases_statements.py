"""Races inside one autocommit statement under READ COMMITTED. CONTROL wraps the statement in a transaction."""
from model import Case


class LargeTableCase(Case):
    """Adds 600,000 unrelated rows, so that the statement's subquery takes long enough for two requests to overlap."""

    def send_traffic(self, client, first_index=0):
        if first_index == 0:
            client.query_sql("insert into @rows (id, group_id, owner, amount) select 'old' || n, 'g' || n, 'nobody', 1 from generate_series(1, 600000) n")
        return super().send_traffic(client, first_index)


ROWS = dict(schema=["@rows (id text primary key, group_id text not null, owner text, amount int not null)"], is_harmed=lambda replies, state, calls: all(replies),
            members="int runStatement(String sql, Object... arguments) { return CONTROL ? tx.execute(t -> update(sql, arguments)) : update(sql, arguments); }",
            show='return Doc.of("owners", queryRows("select * from @rows where group_id = ?", id).stream().map(row -> row.get("owner")).toList());')
CHARGE = ' == 0) $REFUSE; createCharge(toKey(id + order), amount); $OK;'
LargeTableCase("notexists", **ROWS,
               first='if (runStatement("insert into @rows (id, group_id, owner, amount) select ?, ?, ?, ? where not exists (select 1 from @rows where group_id = ?)", order, id, user, amount, id)' + CHARGE)
LargeTableCase("claimsubquery", **ROWS, create='update("insert into @rows (id, group_id, owner, amount) values (?, ?, null, 1)", id + "-1", id); $OK;',
               first='queryRows("select * from @rows where group_id = ?", id); if (runStatement("update @rows set owner = ? where id = (select id from @rows where group_id = ? and owner is null limit 1)", user, id)' + CHARGE)
LargeTableCase("sumguard", **ROWS, create='update("insert into @rows (id, group_id, owner, amount) values (?, ?, ?, 100)", id + "-1", id, user); $OK;',
               first='queryRows("select * from @rows where group_id = ?", id); if (runStatement("insert into @rows (id, group_id, owner, amount) select ?, ?, ?, ? where (select sum(amount) from @rows where group_id = ?) >= ?", order, id, user, -amount, id, amount)' + CHARGE)

GUARDED = {**ROWS, "is_harmed": None}
Case("notexistskey", **GUARDED,
     first='if (runStatement("insert into @rows (id, group_id, owner, amount) select ?, ?, ?, ? where not exists (select 1 from @rows where id = ?) on conflict do nothing", id, id, user, amount, id)' + CHARGE)
Case("notexistslock", **GUARDED,
     first='while (!$V.setIfAbsent(toKey("lock:" + id), order, Duration.ofSeconds(30))) sleepMillis(20); '
           'int rowCount = runStatement("insert into @rows (id, group_id, owner, amount) select ?, ?, ?, ? where not exists (select 1 from @rows where group_id = ?)", order, id, user, amount, id); '
           'redis.delete(toKey("lock:" + id)); if (rowCount' + CHARGE)
LargeTableCase("belowlimit", **GUARDED,
               first='if (runStatement("insert into @rows (id, group_id, owner, amount) select ?, ?, ?, ? where (select count(*) from @rows where group_id = ?) < 1000", order, id, user, amount, id)' + CHARGE)
LargeTableCase("notexistsclaim", **GUARDED,
               first='runStatement("insert into @rows (id, group_id, owner, amount) select ?, ?, ?, ? where not exists (select 1 from @rows where group_id = ?)", order, id, user, amount, id); '
                     'if (queryRows("select id from @rows where id = ?", order).isEmpty()) $REFUSE; '
                     'if (!$V.setIfAbsent(toKey("winner:" + id), order)) { update("delete from @rows where id = ?", order); $REFUSE; } createCharge(toKey(id + order), amount); $OK;')
