"""Stale checks whose FIXED build replaces the check. Run with --rerun: a report must become `fixed` exactly if that build does no harm."""
from model import Case


def add_case(name, guard):
    debit = 'update("update @wallets set balance = balance - ? where id = ?{}", amount, id)'
    Case(name, schema=["@wallets (id text primary key, balance int not null)"], create='update("insert into @wallets values (?, 100)", id); $OK;',
         show='return queryRow("select balance from @wallets where id = ?", id);', is_harmed=lambda replies, state, calls: state["balance"] < 0,
         first=f'if (FIXED) {{ if ({debit.format(guard)} == 0) $REFUSE; $OK; }} '
               f'if (queryInt("select balance from @wallets where id = ?", id) < amount) $REFUSE; sleepMillis(300); {debit.format("")}; $OK;')


# Wrong fixes: two requests overdraw the wallet without overlapping.
add_case("positiveguard", " and balance > 0")
add_case("omittedguard", "")

# A correct fix.
add_case("amountguard", ' and balance >= " + amount + "')
