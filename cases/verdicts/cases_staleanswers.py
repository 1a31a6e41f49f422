"""Races whose stores end as after a serial order, and two idempotent flows that resemble them. CONTROL removes the condition or the rate limit."""
from model import Case
from cases_races import WALLET, has_two_winners

is_overpaid = lambda replies, state, calls: sum(reply["paid"] for reply in replies if reply) > 100
declare_business = lambda keys: {"resources": [{"keys": keys, "kind": "business"}]}

# The second write affects no row, and its result is ignored.
SEATS = dict(schema=["@seats (id text primary key, owner text)"], show='return queryRow("select owner from @seats where id = ?", id);')
SEAT_KEY = dict(show='return Doc.of("owner", getValue("seat:" + id));', is_harmed=has_two_winners)
INSERT_SEAT = '''if (queryRow("select owner from @seats where id = ?", id) != null) $REFUSE; sleepMillis(40); update("insert into @seats values (?, ?) on conflict (id) do " + (CONTROL ? "update set owner = excluded.owner" : "nothing"), id, user); return Doc.of("seat", id, "owner", user);'''
SET_SEAT = '''if (getValue("seat:" + id) != null) $REFUSE; sleepMillis(40); if (CONTROL) setValue("seat:" + id, user); else $V.setIfAbsent(toKey("seat:" + id), user); return Doc.of("seat", id, "owner", user);'''
Case("seatinsert", **SEATS, is_harmed=has_two_winners, first=INSERT_SEAT, declarations=declare_business("seatinsert_seats:*"))
Case("seatsetnx", **SEAT_KEY, first=SET_SEAT, declarations=declare_business("seatsetnx:seat:*"))
Case("fixdonothing", **SEATS, is_harmed=has_two_winners, first=INSERT_SEAT.replace("CONTROL", "CONTROL || !FIXED"))
Case("fixsetnx", **SEAT_KEY, first=SET_SEAT.replace("CONTROL", "CONTROL || !FIXED"))
Case("seatowner", **SEATS, create='update("insert into @seats (id) values (?)", id); $OK;', is_harmed=lambda replies, state, calls: all(reply["booked"] for reply in replies), declarations=declare_business("seatowner_seats:*"),
     first='''if (queryRow("select owner from @seats where id = ?", id).text("owner") != null) return Doc.of("booked", false); sleepMillis(40); update("update @seats set owner = ? where id = ?" + (CONTROL ? "" : " and owner is null"), user, id); return Doc.of("booked", true);''')
UNITS = dict(schema=["@units (id text primary key, sku text not null)"], create='update("insert into @units values (?, ?)", order, id); $OK;', show='return Doc.of("left", queryInt("select count(*) from @units where sku = ?", id));')
Case("lastunit", **UNITS, is_harmed=has_two_winners,
     first='''Doc unit = queryRow("select id from @units where sku = ? limit 1", id); if (unit == null) $REFUSE; sleepMillis(40); update("delete from @units where id = ?", unit.text("id")); return Doc.of("unit", unit.text("id"), "buyer", user);''')
Case("lastunitdelete", **UNITS, is_harmed=lambda replies, state, calls: all(reply["sold"] for reply in replies),
     first='''Doc unit = queryRow("select id from @units where sku = ? limit 1", id); if (unit == null) return Doc.of("sold", false); sleepMillis(40); update("delete from @units where id = ?", unit.text("id")); return Doc.of("sold", true);''')
Case("settlement", schema=["@earnings (id text primary key, amount int not null, settled boolean not null)"], create='update("insert into @earnings values (?, 100, false)", id); $OK;', show='return queryRow("select * from @earnings where id = ?", id);', is_harmed=is_overpaid,
     first='''Doc row = queryRow("select * from @earnings where id = ?", id); int total = row.is("settled") ? 0 : row.number("amount"); sleepMillis(40); update("update @earnings set settled = true where id = ?" + (CONTROL ? "" : " and not settled"), id); return Doc.of("paid", total);''')
Case("settlerows", schema=["@earnings (id text primary key, seller text not null, amount int not null, settled boolean not null)"], create='update("insert into @earnings values (?, ?, 100, false)", order, id); $OK;', show='return Doc.of("open", queryInt("select count(*) from @earnings where seller = ? and not settled", id));', is_harmed=is_overpaid,
     first='''int total = queryRows("select * from @earnings where seller = ? and not settled", id).stream().mapToInt(row -> row.number("amount")).sum(); sleepMillis(40); update("update @earnings set settled = true where seller = ? and not settled", id); return Doc.of("paid", total);''')

# Correct: one request arrives twice, and the handler tests the write's result.
Case("cancelrestock", schema=["@orders (id text primary key, status text not null)", "@stock (id text primary key, quantity int not null)"], is_duplicate=True,
     create='''update("insert into @orders values (?, 'PAID')", id); update("insert into @stock values (?, 7)", id); $OK;''', show='return queryRow("select quantity from @stock where id = ?", id);',
     first='''if (queryRow("select * from @orders where id = ?", id).text("status").equals("CANCELLED")) return Doc.of("note", "already cancelled"); sleepMillis(40); if (update("update @orders set status = 'CANCELLED' where id = ? and status = 'PAID'", id) == 1) update("update @stock set quantity = quantity + 2 where id = ?", id); return Doc.of("note", "refund on its way");''')
Case("removeline", create='$H.put(toKey("cart:" + id), "shoe", "3"); setValue("stock:" + id, 5); $OK;', is_duplicate=True, show='return Doc.of("stock", getInt("stock:" + id));',
     first='''String quantity = $H.get(toKey("cart:" + id), "shoe"); if (quantity == null) $REFUSE; sleepMillis(40); if ($H.delete(toKey("cart:" + id), "shoe") == 1) $V.increment(toKey("stock:" + id), Long.parseLong(quantity)); return Doc.of("removed", "shoe");''')

# A read-then-write behind a rate limit that counts with INCR.
CHECK_LIMIT = 'if (!CONTROL && getInt("recent:" + id) >= 1) $REFUSE; '
COUNT_REQUEST = 'if (!CONTROL) { $V.increment(toKey("recent:" + id)); redis.expire(toKey("recent:" + id), Duration.ofSeconds(5)); } '
Case("countedcashout", **WALLET, is_harmed=is_overpaid,
     first=CHECK_LIMIT + 'int balance = queryInt("select balance from @wallets where id = ?", id); sleepMillis(40); update("update @wallets set balance = 0 where id = ?", id); ' + COUNT_REQUEST + 'return Doc.of("paid", balance);')
Case("countedtakerest", create='setValue("stock:" + id, 60); $OK;', show='return Doc.of("stock", getInt("stock:" + id));', is_harmed=is_overpaid,
     first=CHECK_LIMIT + 'int stock = getInt("stock:" + id); int taken = Math.min(stock, amount); sleepMillis(40); setValue("stock:" + id, stock - taken); ' + COUNT_REQUEST + 'return Doc.of("paid", taken);')
Case("countedsoldflag", create='setValue("sold:" + id, 0); $OK;', show='return Doc.of("sold", getInt("sold:" + id));', is_harmed=has_two_winners,
     first=CHECK_LIMIT + 'if (getInt("sold:" + id) >= 1) $REFUSE; sleepMillis(40); setValue("sold:" + id, 1); ' + COUNT_REQUEST + 'return Doc.of("order", order);')
