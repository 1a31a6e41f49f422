"""A race inside a MERGE statement."""
from cases_sql import add_sql_case

MERGE = "merge into @ as t using (select cast(? as bigint) id, cast(? as bigint) balance) as s on (t.id=s.id) when not matched then insert (id, balance) values (s.id, s.balance)"
add_sql_case("merge_duplicate", True, f'c.setAutoCommit(false); executeUpdate(c, "{MERGE} when matched then update set balance = t.balance + s.balance", r.id(), r.amount()); simulateWork();\nc.commit(); return "ok";',
             schema="create table @ (id bigint not null, balance bigint)", seed="", audit=lambda environment, case, round_id, amounts: environment.query_store("pg", f"select count(*) from {case.name} where id = {round_id}") != "1",
             declarations={"resources": [{"keys": "@:*", "kind": "business"}]})
