"""Races on a field that a query extracts from a JSON column, and their correct twins."""
from cases_sql import CHARGE, add_sql_case, build_deposit, is_charged_twice

OPTIONS = {"schema": "create table @ (id bigint primary key, version bigint not null, doc jsonb not null)",
           "seed": """insert into @ values (#, 0, '{"wallet": {"balance": 500}, "state": "open", "retries": 3}')""",
           "audit": "select doc -> 'wallet' ->> 'balance' from @ where id = #"}
CHARGE_OPTIONS = {**OPTIONS, "audit": is_charged_twice}
BALANCE = "(doc -> 'wallet' ->> 'balance')::bigint"
UPDATE = "update @ set version = version + 1, doc = jsonb_set(doc, '{wallet,balance}', to_jsonb(?::bigint)) where id = ?"
WRITE = f'executeUpdate(c, "{UPDATE}", balance, r.id());'
CHECK_OPEN = """if (!"open".equals(queryText(c, "select doc ->> 'state' from @ where id = ?", r.id()))) throw new Refusal(); simulateWork();\n"""
MARK_PAID = "update @ set doc = jsonb_set(doc, '{state}', to_jsonb('paid'::text)) where id = ?"


def build_read(expression, suffix=""):
    return f'queryLong(c, "select {expression} from @ where id = ?{suffix}", r.id())'


add_sql_case("path_chain", True, build_deposit(build_read(BALANCE), WRITE), strict=True, **OPTIONS)
add_sql_case("path_function", True, build_deposit(build_read("jsonb_extract_path_text(doc, 'wallet', 'balance')"), WRITE), strict=True, **OPTIONS)
add_sql_case("path_charge", True, CHECK_OPEN + f'executeUpdate(c, "{MARK_PAID}", r.id());\n{CHARGE} return "paid";', strict=True, **CHARGE_OPTIONS)
for name, guard in (("path_safe_claim", "doc ->> 'state' = 'open'"), ("path_safe_other_field", "(doc ->> 'state' = 'open' or doc ->> 'retries' is null)")):
    add_sql_case(name, False, CHECK_OPEN + f'if (executeUpdate(c, "{MARK_PAID} and {guard}", r.id()) == 0) throw new Refusal();\n{CHARGE} return "paid";', **CHARGE_OPTIONS)
add_sql_case("path_safe_locked", False, "c.setAutoCommit(false);\n" + build_deposit(build_read(BALANCE, " for update"), WRITE + "\nc.commit();"), **OPTIONS)
add_sql_case("path_safe_version", False, f"long version = {build_read('version')};\n" + build_deposit(
    build_read(BALANCE), f'if (executeUpdate(c, "{UPDATE} and version = ?", balance, r.id(), version) == 0) throw new Refusal();'), **OPTIONS)
add_sql_case("path_safe_increment", False, build_deposit(build_read(BALANCE), f'executeUpdate(c, "{UPDATE.replace("?::bigint", BALANCE + " + ?")}", r.amount(), r.id());'), **OPTIONS)
