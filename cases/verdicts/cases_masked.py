"""Harms in values that also depend on a clock or a random value. CONTROL removes that dependency."""
from model import CASES, Case


def declare_business(keys):
    return {"resources": [{"keys": keys, "kind": "business"}]}


NOW = 'long now = CONTROL ? 1800000000L : Instant.now().getEpochSecond(); '
has_one_period = lambda r, state, calls: len(calls) == 2 and state["days"] < 45
Case("periodrows", schema=["@periods (id text primary key, account_id text not null, starts_at bigint not null, ends_at bigint not null)"], is_harmed=has_one_period,
     members='long findEnd(String id, long now) { return queryRows("select * from @periods where account_id = ?", id).stream().mapToLong(row -> (Long) row.get("ends_at")).max().orElse(now); }',
     show=NOW + 'return Doc.of("days", Math.round((findEnd(id, now) - now) / 86400.0));',
     first=NOW + '''long start = findEnd(id, now); createCharge(toKey(id + order), 999); update("insert into @periods (id, account_id, starts_at, ends_at) values (?, ?, ?, ?)", order, id, start, start + 30 * 86400); $OK;''')
Case("planarray", is_harmed=has_one_period, create='setValue("account:" + id, toJson(Doc.of("plans", List.of(Doc.of("plan", "premium", "expires", 1700000000))))); $OK;',
     show=NOW + 'var plan = ((List<Map<String, Object>>) parseJson(getValue("account:" + id)).get("plans")).get(0); return Doc.of("days", Math.round((((Number) plan.get("expires")).longValue() - now) / 86400.0));',
     first=NOW + '''Doc account = parseJson(getValue("account:" + id)); var plan = ((List<Map<String, Object>>) account.get("plans")).get(0); createCharge(toKey(id + order), 999); plan.put("expires", Math.max(now, ((Number) plan.get("expires")).longValue()) + 30 * 86400); setValue("account:" + id, toJson(account)); $OK;''')
Case("sqlrenewal", schema=["@accounts (id text primary key, paid_until timestamptz not null)"], is_harmed=has_one_period,
     members='''static final String NOW = CONTROL ? "to_timestamp(1800000000)" : "now()";''',
     create='''update("insert into @accounts (id, paid_until) values (?, ?)", id, new java.sql.Timestamp(1700000000000L)); $OK;''',
     show='''return Doc.of("days", Duration.between(Instant.now(), ((java.sql.Timestamp) queryRow("select * from @accounts where id = ?", id).get("paid_until")).toInstant()).toDays());''',
     first='''Doc row = queryRow("select id, paid_until, greatest(paid_until, " + NOW + ") as base from @accounts where id = ?", id); createCharge(toKey(id + order), 999); update("update @accounts set paid_until = ? where id = ?", java.sql.Timestamp.from(((java.sql.Timestamp) row.get("base")).toInstant().plus(Duration.ofDays(30))), id); $OK;''')
for name, keys in dict(periodrows="periodrows_periods:*", planarray="planarray:account:*", sqlrenewal="sqlrenewal_accounts:*").items():
    CASES[name].declarations = {"resources": [{"keys": keys, "kind": "business"}]}
Case("maxid", schema=["@orders (id bigserial primary key, account_id text not null, buyer text not null)", "@lines (id bigserial primary key, order_id bigint not null references @orders, sku text not null)"],
     declarations=declare_business("maxid_*"), is_harmed=lambda r, state, c: 0 in state["lines"],
     show='return Doc.of("lines", queryRows("select * from @orders where account_id = ? order by buyer", id).stream().map(row -> queryRows("select * from @lines where order_id = ?", row.get("id")).size()).toList());',
     first='''update("insert into @orders (account_id, buyer) values (?, ?)", id, user); sleepMillis(60); Object orderId = queryRow("select id from @orders where account_id = ? order by id desc", id).get("id"); update("insert into @lines (order_id, sku) values (?, ?)", orderId, "sku" + amount); $OK;''')
Case("buyerorder", schema=["@orders (id bigserial primary key, account_id text not null, buyer text not null)", "@lines (id bigserial primary key, order_id bigint not null references @orders, sku text not null)"],
     declarations=declare_business("buyerorder_*"),
     show='return Doc.of("lines", queryRows("select * from @orders where account_id = ? order by buyer", id).stream().map(row -> queryRows("select * from @lines where order_id = ?", row.get("id")).size()).toList());',
     first='''update("insert into @orders (account_id, buyer) values (?, ?)", id, user); sleepMillis(60); Object orderId = queryRow("select id from @orders where account_id = ? and buyer = ? order by id desc", id, user).get("id"); update("insert into @lines (order_id, sku) values (?, ?)", orderId, "sku" + amount); $OK;''')
Case("currentorder", declarations=declare_business("currentorder:*"), is_harmed=lambda r, state, c: state["unpaid"] > 0,
     show='return Doc.of("unpaid", $S.members(toKey("orders:" + id)).stream().filter(each -> !$L.range(toKey("paid:" + id), 0, -1).contains(each)).count());',
     first='''String created = CONTROL ? order : UUID.randomUUID().toString(); $S.add(toKey("orders:" + id), created); setValue("current:" + id, created); sleepMillis(60); String current = getValue("current:" + id); createCharge(toKey(id + ":" + current), amount); $L.rightPush(toKey("paid:" + id), current); $OK;''')
Case("saltedhash", declarations=declare_business("saltedhash:*"), delays=(0, 0.04), is_harmed=lambda r, state, c: not state["valid"],
     show='return Doc.of("valid", getValue("checksum:" + id).equals("c" + Math.abs(getValue("label:" + id).hashCode())));',
     first='''String label = CONTROL ? order : UUID.randomUUID().toString(); setValue("label:" + id, label); sleepMillis(amount == 70 ? 150 : 10); setValue("checksum:" + id, "c" + Math.abs(label.hashCode())); $OK;''')
