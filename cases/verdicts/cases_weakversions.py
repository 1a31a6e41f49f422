"""Lost debits whose FIXED build makes the recorded pair add up. Run with --rerun: a report must become `fixed` exactly if that build does no harm."""
from model import Case

READ = 'queryInt("select balance from @wallets where id = ?", id)'
CURRENT_MINUTE = "(int) (System.currentTimeMillis() / 60_000)"


def add_case(name, write, setup=""):
    Case(name, schema=["@wallets (id text primary key, balance int not null, updated_at int not null)"],
         create=f'update("insert into @wallets values (?, 100, ?)", id, {CURRENT_MINUTE}); $OK;',
         show='return queryRow("select balance from @wallets where id = ?", id);', amounts=(40, 45, 50),
         is_harmed=lambda replies, state, calls: not 0 <= state["balance"] == 100 - sum(reply["spent"] for reply in replies if reply),
         first=f'{setup}int balance = {READ}; if (balance < amount) $REFUSE; sleepMillis(300); if (FIXED) {{ {write} }} '
               'else update("update @wallets set balance = ? where id = ?", balance - amount, id); return Doc.of("spent", amount);')


SWAP = 'update("update @wallets set balance = ? where id = ? and balance = ?", balance - amount, id, balance)'

# Wrong fixes: the check stays stale.
add_case("relativedebit", 'update("update @wallets set balance = balance - ? where id = ?", amount, id);')
add_case("clampeddebit", 'update("update @wallets set balance = greatest(0, balance - ?) where id = ?", amount, id);')
add_case("uncheckedswap", f'while ({SWAP} == 0) balance = {READ};')

# A wrong fix: the version changes only once a minute.
add_case("coarseversion", f'if (update("update @wallets set balance = ?, updated_at = ? where id = ? and updated_at = ?", balance - amount, {CURRENT_MINUTE}, id, version) == 0) $REFUSE;',
         'int version = FIXED ? queryInt("select updated_at from @wallets where id = ?", id) : 0; ')

# Correct fixes.
add_case("guardeddebit", 'if (update("update @wallets set balance = balance - ? where id = ? and balance >= ?", amount, id, amount) == 0) $REFUSE;')
add_case("checkedswap", f'while ({SWAP} == 0) {{ balance = {READ}; if (balance < amount) $REFUSE; }}')
add_case("singleswap", f'if ({SWAP} == 0) $REFUSE;')
