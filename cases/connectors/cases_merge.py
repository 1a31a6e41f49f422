"""Races inside a MERGE statement, and their correct twins."""
from cases_sql import CHARGE, add_sql_case, build_deposit, is_charged_twice

MERGE = "merge into @ as t using (select cast(? as bigint) id, cast(? as bigint) balance) as s on (t.id=s.id) when not matched then insert (id, balance) values (s.id, s.balance)"
INCREMENT = f'executeUpdate(c, "{MERGE} when matched then update set balance = t.balance + s.balance", r.id(), r.amount());'
VERSIONED = f'executeUpdate(c, "{MERGE} when matched and t.balance = ? then update set balance = s.balance", r.id(), balance, balance - r.amount())'
CLAIM = f'if (executeUpdate(c, "{MERGE}", r.id(), r.amount()) == 0) throw new Refusal();'
LOCK = 'queryLong(c, "select 1 from pg_advisory_xact_lock(hashtext(\'@\'), cast(? as int))", r.id());\n'
NO_KEY = "create table @ (id bigint not null, balance bigint)"
SURROGATE_KEY = "create table @ (number bigserial primary key, id bigint not null, balance bigint)"
BUSINESS = {"resources": [{"keys": "@:*", "kind": "business"}]}


def has_duplicate(environment, case, round_id, amounts):
    return environment.query_store("pg", f"select count(*) from {case.name} where id = {round_id}") != "1"


def add_transaction_case(name, racy, statements, after="", **options):
    add_sql_case(name, racy, f'c.setAutoCommit(false); {statements} simulateWork();\nc.commit(); {after} return "ok";', **{"seed": "", **options})


add_transaction_case("merge_duplicate", True, INCREMENT, schema=NO_KEY, audit=has_duplicate, declarations=BUSINESS)
add_transaction_case("merge_duplicate_dump", True, INCREMENT, schema=NO_KEY + "; insert into @ values (77, 5)", audit=has_duplicate, declarations=BUSINESS, strict=True)
add_transaction_case("merge_safe_existing_row", False, INCREMENT, schema=NO_KEY, seed="insert into @ values (#, 500)", audit=has_duplicate, declarations=BUSINESS)
add_transaction_case("merge_safe_locked", False, LOCK + INCREMENT, schema=NO_KEY, audit=has_duplicate, declarations=BUSINESS)
for name, racy, statements, schema in (("merge_claim", True, CLAIM, NO_KEY), ("merge_claim_surrogate", True, CLAIM, SURROGATE_KEY), ("merge_safe_locked_claim", False, LOCK + CLAIM, NO_KEY),
                                       ("merge_safe_claim", False, CLAIM, NO_KEY.replace("not null", "primary key"))):
    add_transaction_case(name, racy, statements, CHARGE, schema=schema, audit=is_charged_twice, strict=True)
add_sql_case("merge_safe_increment", False, INCREMENT + 'return "ok";')
add_sql_case("merge_safe_version", False, build_deposit(write=f"if ({VERSIONED} == 0) throw new Refusal();"))
add_sql_case("merge_ignored_version", True, build_deposit(write=VERSIONED + ";"), strict=True)
