"""The loser of a double click runs the failure path, which undoes the winner's order. CONTROL releases two units."""
from model import Case

PAY = '''if (!queryRow("select * from @orders where id = ?", id).text("status").equals("NEW")) $REFUSE; sleepMillis(80); if (update("update @orders set status = 'PAID' where id = ? and status = 'NEW'", id) == 0) { %s $REFUSE; } createCharge(toKey(id), amount); $OK;'''
ORDER = '''update("insert into @orders (id, status) values (?, 'NEW')", id); '''
ORDERS = "@orders (id text primary key, status text not null)"
Case("releaseunit", schema=[ORDERS], is_duplicate=True, create=ORDER + 'setValue("stock:" + id, 5); $OK;', declarations={"resources": [{"keys": "releaseunit:*", "kind": "business"}]},
     first=PAY % '$V.increment(toKey("stock:" + id), CONTROL ? 2 : 1);', show='return Doc.of("stock", getInt("stock:" + id));',
     use='if ($V.decrement(toKey("stock:" + id)) < 0) $REFUSE; setValue("sale:" + order, id); $OK;', is_harmed=lambda r, state, calls: len(calls) == 1 and state["stock"] > 5)
Case("cancelshipment", schema=[ORDERS, "@shipments (id text primary key, status text not null)"], is_duplicate=True, declarations={"resources": [{"keys": "cancelshipment_*", "kind": "business"}]},
     create=ORDER + '''update("insert into @shipments (id, status) values (?, 'PLANNED')", id); $OK;''',
     first=PAY % '''queryRow("select * from @shipments where id = ?", id); update("update @shipments set status = 'CANCELLED' where id = ?", id);''',
     show='return queryRow("select * from @shipments where id = ?", id);', is_harmed=lambda r, state, calls: len(calls) == 1 and state["status"] == "CANCELLED")
Case("releaseseat", schema=[ORDERS], is_duplicate=True, create=ORDER + 'setValue("seat:" + id, user); $OK;', declarations={"resources": [{"keys": "releaseseat:*", "kind": "business"}]},
     first='if (!user.equals(getValue("seat:" + id))) $REFUSE; ' + PAY % 'redis.delete(toKey("seat:" + id));', show='return Doc.of("owner", getValue("seat:" + id));',
     is_harmed=lambda r, state, calls: len(calls) == 1 and state["owner"] is None)
