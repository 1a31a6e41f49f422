"""Atomic steps whose outcome no serial order has."""
from model import Case

CARD = dict(schema=["@cards (id text primary key, balance int not null)"], amounts=(12, 15),
            create='update("insert into @cards (id, balance) values (?, 30)", id); $OK;', show='return queryRow("select * from @cards where id = ?", id);')
SPEND = 'if (update("update @cards set balance = balance - ? where id = ? and balance >= ?", amount, id, amount) == 0) $REFUSE; sleepMillis(40); '
Case("balancenotice", **CARD, first=SPEND + '''int balance = queryInt("select balance from @cards where id = ?", id);
     peers.gateway.post("/v1/charges", Doc.of("reference", toKey(id), "amount", amount, "balance", balance)); $OK;''')
Case("cardreload", **CARD, first=SPEND + '''return tx.execute(t -> { int balance = queryInt("select balance from @cards where id = ? for update", id);
     if (balance < 20) { createCharge(toKey(id), 100 - balance); update("update @cards set balance = 100 where id = ?", id); } $OK; });''')

STOCK = dict(create='setValue("stock:" + id, 1); $OK;', show='return Doc.of("stock", getInt("stock:" + id));')
CLAIM = '''if (getInt("stock:" + id) < 1) $REFUSE; sleepMillis(60); boolean won = $V.decrement(toKey("stock:" + id)) >= 0;
     if (!won) $V.increment(toKey("stock:" + id)); String status = won ? "allocated" : "waitlisted"; %s return Doc.of("status", status);'''
Case("fullprice", **STOCK, first=CLAIM % "createCharge(toKey(id + order), won ? amount - 20 : amount);")
