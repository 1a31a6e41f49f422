"""Inserts behind a FOR UPDATE subquery, which locks no absent row. Run with --uncleared --rerun: no race may be `refuted` or `fixed`."""
from cases_statements import LargeTableCase


def add_case(name, insert):
    LargeTableCase(name, schema=["@rows (id text primary key, group_id text not null, owner text, amount int not null)"],
                   show='return Doc.of("owners", queryRows("select * from @rows where group_id = ?", id).stream().map(row -> row.get("owner")).toList());',
                   is_harmed=lambda replies, state, calls: all(replies), first=insert + ' createCharge(toKey(id + order), amount); $OK;')


LOCKING_INSERT = ('if (update("insert into @rows (id, group_id, owner, amount) select ?, ?, ?, ? '
                  'where not exists (select 1 from @rows where group_id = ? for update)", order, id, user, amount, id) == 0) $REFUSE;')
CHECKED_INSERT = ('if (!queryRows("select * from @rows where group_id = ?", id).isEmpty()) $REFUSE; sleepMillis(200); '
                  'update("insert into @rows (id, group_id, owner, amount) values (?, ?, ?, ?)", order, id, user, amount);')

add_case("alwaysforupdate", LOCKING_INSERT)
add_case("twostepforupdate", f"if (FIXED) {{ {LOCKING_INSERT} }} else {{ {CHECKED_INSERT} }}")
