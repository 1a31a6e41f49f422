"""Lost debits whose correct FIXED build has a refusal path that production never ran. Run with --rerun: each report must become `fixed`."""
from model import Case


def add_case(name, debit, **setup):
    Case(name, **setup, amounts=(40, 45), first=debit + ' return Doc.of("spent", amount);',
         is_harmed=lambda replies, state, calls: not 0 <= state["balance"] == 500 - sum(reply["spent"] for reply in replies if reply))


CHARGE_CARD = '{ createCharge(toKey(id + order), amount); return Doc.of("spent", 0); }'

add_case("cardfallback",
         f'int balance = queryInt("select balance from @wallets where id = ?", id); if (balance < amount) {CHARGE_CARD} sleepMillis(200); '
         f'if (FIXED) {{ if (update("update @wallets set balance = balance - ? where id = ? and balance >= ?", amount, id, amount) == 0) {CHARGE_CARD} }} '
         'else update("update @wallets set balance = ? where id = ?", balance - amount, id);',
         schema=["@wallets (id text primary key, balance int not null)"], create='update("insert into @wallets (id, balance) values (?, 500)", id); $OK;',
         show='return queryRow("select balance from @wallets where id = ?", id);')
add_case("rediscompensate",
         'int balance = getInt("balance:" + id); if (balance < amount) $REFUSE; sleepMillis(200); '
         'if (FIXED) { if ($V.decrement(toKey("balance:" + id), amount) < 0) { $V.increment(toKey("balance:" + id), amount); $REFUSE; } } '
         'else $V.set(toKey("balance:" + id), "" + (balance - amount));',
         create='$V.set(toKey("balance:" + id), "500"); $OK;', show='return Doc.of("balance", getInt("balance:" + id));')
