"""Lost updates whose FIXED build retries a conditional write, more often than two requests can make it fail. Run with --rerun."""
from model import Case
from cases_weaklocks import ADD_TO_ROW, BALANCE, READ, REPLY, ROW, WRITE

AMOUNTS = dict(amounts=(70, 80, 90, 100, 110, 120))
SWAP_ROW = '''int seen = queryInt("select balance from @wallets where id = ?", id); sleepMillis(300); if (update("update @wallets set balance = ? where id = ? and balance = ?", seen + amount, id, seen) == 1) ''' + REPLY
SWAP_KEY = '''int seen = getInt("balance:" + id); sleepMillis(300); if (redis.execute(RedisScript.of("if redis.call('get', KEYS[1]) ~= ARGV[1] then return 0 end redis.call('set', KEYS[1], ARGV[2]) return 1", Long.class), List.of(toKey("balance:" + id)), "" + seen, "" + (seen + amount)) == 1) ''' + REPLY
SERIALIZE = 'try { return tx.execute(t -> { update("set transaction isolation level repeatable read"); ' + ADD_TO_ROW + REPLY + " }); } catch (ConcurrencyFailureException conflict) { sleepMillis(5); }"
LOCK_ROW = "if (FIXED) return tx.execute(t -> { " + ADD_TO_ROW.replace('where id = ?", id); sleep', 'where id = ? for update", id); sleep') + REPLY + " }); "
REFUSE, IGNORE = "if (FIXED) $REFUSE; ", f"if (FIXED) {REPLY} "


def add_case(name, attempt, exhaustion, attempt_count=3):
    store, unguarded = (BALANCE, READ + WRITE) if attempt is SWAP_KEY else (ROW, ADD_TO_ROW)
    Case(name, **store, **AMOUNTS, first=f"for (int attempt = 0;FIXED && attempt < {attempt_count};attempt++) {{ {attempt} }} " + exhaustion + unguarded + REPLY)


# Wrong fixes.
add_case("rowretryignored", SWAP_ROW, IGNORE)
add_case("rowretryunguarded", SWAP_ROW, "")
add_case("keyretryignored", SWAP_KEY, IGNORE)
add_case("abortignored", SERIALIZE, IGNORE)

# Correct fixes.
add_case("rowretryrefused", SWAP_ROW, REFUSE)
add_case("rowretrylocked", SWAP_ROW, LOCK_ROW)
add_case("keyretryrefused", SWAP_KEY, REFUSE, attempt_count=20)
add_case("keyretryunbounded", SWAP_KEY, REFUSE, attempt_count=1000000)
add_case("abortrefused", SERIALIZE, REFUSE)
