"""Lost updates whose FIXED build adds a lock and reads a Redis key that exists for each entity. Run with --fix."""
from model import Case
from cases_weaklocks import ADD_TO_ROW, REPLY, ROW


def add_case(name, setup, lock_condition, **options):
    lock = f'if (FIXED && {lock_condition}) queryRow("select balance from @wallets where id = ? for update", id); '
    Case(name, **{**ROW, "create": setup + ROW["create"]}, first="return tx.execute(t -> { " + lock + ADD_TO_ROW + REPLY + " });", **options)


TRANSACTION_CONDITION = ('!redis.execute(new SessionCallback<List<Object>>() { public List<Object> execute(RedisOperations operations) {'
                         ' redis.multi(); getValue("locking:" + id); getValue("locale:" + id); return redis.exec(); } }).contains("off")')

# A correct fix.
add_case("globalvalue", 'setValue("locking", "on"); ', '!"off".equals(getValue("locking"))')

# An entity that sends no traffic may have the value that disables the lock.
add_case("entityvalue", 'setValue("locking:" + id, "on"); ', '!"off".equals(getValue("locking:" + id))', has_partial_fix=True)
add_case("multivalue", 'setValue("locking:" + id, "on"); ', TRANSACTION_CONDITION, has_partial_fix=True)

# Wrong fixes: production's value disables the lock.
add_case("entityexempt", 'setValue("locking:" + id, "off"); ', '!"off".equals(getValue("locking:" + id))')
add_case("multiexempt", 'setValue("locking:" + id, "off"); ', TRANSACTION_CONDITION)
add_case("nestedexempt", 'setValue("plan:" + id, "custom"); setValue("locking:" + id, "off"); ', '(getValue("plan:" + id) == null || !"off".equals(getValue("locking:" + id)))')
add_case("globalexempt", 'setValue("locking", "off"); ', '!"off".equals(getValue("locking"))')
