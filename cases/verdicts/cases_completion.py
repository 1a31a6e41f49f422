"""Each request records its part and then checks whether all parts are done. CONTROL makes the response constant."""
from model import Case

ANSWER = 'return Doc.of("status", CONTROL ? "recorded" : complete ? "complete" : "waiting");'
Case("twoshipments", schema=["@payments (id text primary key, order_id text not null, amount int not null)", "@shipments (id bigserial primary key, order_id text not null, quantity int not null)"],
     is_harmed=lambda r, state, c: state["shipments"] > 1, declarations={"resources": [{"keys": "twoshipments_shipments:*", "kind": "business"}]},
     show='return Doc.of("shipments", queryRows("select * from @shipments where order_id = ?", id).size());',
     first='''update("insert into @payments (id, order_id, amount) values (?, ?, ?)", order, id, amount); sleepMillis(60); boolean complete = queryRows("select * from @payments where order_id = ?", id).stream().mapToInt(row -> row.number("amount")).sum() >= 150; if (complete) update("insert into @shipments (order_id, quantity) values (?, 3)", id); ''' + ANSWER)
Case("tworewards", create='setValue("stamps:" + id, 8); setValue("rewards:" + id, 0); $OK;', is_harmed=lambda r, state, c: state["rewards"] > 1,
     declarations={"resources": [{"keys": "tworewards:rewards:*", "kind": "business"}]},
     show='return Doc.of("rewards", getInt("rewards:" + id));', use='if ($V.decrement(toKey("rewards:" + id)) < 0) $REFUSE; setValue("voucher:" + order, id); $OK;',
     first='''$V.increment(toKey("stamps:" + id)); sleepMillis(60); boolean complete = getInt("stamps:" + id) == 10; if (complete) $V.increment(toKey("rewards:" + id)); ''' + ANSWER)
Case("twopayouts", is_harmed=lambda r, state, c: state["payouts"] > 1, declarations={"resources": [{"keys": "twopayouts:payouts:*", "kind": "business"}]},
     show='return Doc.of("payouts", $L.range(toKey("payouts:" + id), 0, -1).size());',
     use='for (String payout : $L.range(toKey("payouts:" + id), 0, -1)) createCharge(toKey(id), parseJson(payout).number("amount")); $OK;',
     first='''$S.add(toKey("approvers:" + id), user); sleepMillis(60); boolean complete = $S.members(toKey("approvers:" + id)).size() == 2; if (complete) $L.rightPush(toKey("payouts:" + id), toJson(Doc.of("invoice", id, "amount", 5000))); ''' + ANSWER)
Case("twocharges", is_harmed=lambda r, s, calls: len(calls) > 1,
     first='''$S.add(toKey("approvers:" + id), user); sleepMillis(60); boolean complete = $S.members(toKey("approvers:" + id)).size() == 2; if (complete) createCharge(toKey(id), 5000); ''' + ANSWER)
