"""Correct code: every step is atomic, and every client pays for exactly what it gets."""
from model import Case

POOLS = dict(schema=["@discounts (id text primary key, remaining int not null, version int not null)", "@deliveries (id text primary key, remaining int not null, version int not null)", "@orders (id text primary key, sale_id text not null, total int not null)"],
             create='update("insert into @discounts (id, remaining, version) values (?, 1, 1)", id); update("insert into @deliveries (id, remaining, version) values (?, 1, 1)", id); $OK;',
             show='return Doc.of("totals", queryRows("select * from @orders where sale_id = ? order by total", id).stream().map(row -> row.get("total")).toList());')
BUY = '''int total = amount; if (takeUnit("@discounts", id)) total -= 20; sleepMillis(40); if (!CONTROL && takeUnit("@deliveries", id)) total -= 5; %s update("insert into @orders (id, sale_id, total) values (?, ?, ?)", order, id, total); return Doc.of("total", total);'''
CHARGE = "createCharge(toKey(id + order), total);"
ROW_LOCK = '''boolean takeUnit(String table, String id) { return tx.execute(t -> { int remaining = queryInt("select remaining from " + table + " where id = ? for update", id);
    if (remaining < 1) return false;
    update("update " + table + " set remaining = ? where id = ?", remaining - 1, id); return true; }); }'''
Case("deltabilling", schema=["@accounts (id text primary key, accrued int not null, billed int not null)"], create='update("insert into @accounts (id, accrued, billed) values (?, 0, 0)", id); $OK;',
     show='return queryRow("select * from @accounts where id = ?", id);',
     first='''update("update @accounts set accrued = accrued + ? where id = ?", amount, id); sleepMillis(40); int due = tx.execute(t -> { Doc row = queryRow("select * from @accounts where id = ? for update", id); int open = CONTROL ? amount : row.number("accrued") - row.number("billed"); update("update @accounts set billed = ? where id = ?", row.number("billed") + open, id); return open; }); if (due > 0) createCharge(toKey(id), due); $OK;''')
Case("twolockednumbers", schema=["@counters (id text primary key, next int not null)", "@documents (id text primary key, shop_id text not null, invoice int not null, parcel int not null)"],
     members='''int drawNumber(String id) { return tx.execute(t -> { int next = queryInt("select next from @counters where id = ? for update", id);
     update("update @counters set next = ? where id = ?", next + 1, id); return next; }); }''',
     create='update("insert into @counters (id, next) values (?, 100)", id + "-invoice"); update("insert into @counters (id, next) values (?, 500)", id + "-parcel"); $OK;',
     show='return Doc.of("documents", queryRows("select * from @documents where shop_id = ? order by invoice", id));',
     first='''int invoice = drawNumber(id + "-invoice"); sleepMillis(40); int parcel = CONTROL ? 0 : drawNumber(id + "-parcel"); createCharge(toKey(id + "/" + invoice + "/" + parcel), amount); update("insert into @documents (id, shop_id, invoice, parcel) values (?, ?, ?, ?)", order, id, invoice, parcel); return Doc.of("invoice", invoice, "parcel", parcel);''')
Case("doublechecked", **POOLS, first=BUY.replace("!CONTROL && ", "") % CHARGE,
     members=ROW_LOCK.replace("{ return tx", '{ if (!CONTROL && queryInt("select remaining from " + table + " where id = ?", id) < 1) return false;\n return tx'))
Case("refundrest", schema=["@orders (id text primary key, paid int not null, due int not null)"], create='update("insert into @orders (id, paid, due) values (?, 500, 500)", id); $OK;',
     show='return queryRow("select * from @orders where id = ?", id);',
     first='''update("update @orders set due = due - ? where id = ?", amount, id); sleepMillis(40); return tx.execute(t -> { Doc row = queryRow("select * from @orders where id = ? for update", id); int surplus = CONTROL ? amount : row.number("paid") - row.number("due"); if (surplus > 0) { peers.gateway.post("/v1/refunds", Doc.of("reference", toKey(id), "amount", surplus)); update("update @orders set paid = ? where id = ?", row.number("paid") - surplus, id); } $OK; });''')
