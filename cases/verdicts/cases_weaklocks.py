"""Lost updates whose FIXED build adds a guard. Run with --rerun: a report must become `fixed` exactly if that build does no harm."""
from model import Case

BALANCE = dict(create='setValue("balance:" + id, 1000); $OK;', show='return Doc.of("balance", getInt("balance:" + id));',
               is_harmed=lambda replies, state, calls: state["balance"] != 1000 + sum(reply["added"] for reply in replies if reply))
READ, WRITE, REPLY = 'int balance = getInt("balance:" + id); sleepMillis(300); ', 'setValue("balance:" + id, balance + amount); ', 'return Doc.of("added", amount);'
UNLOCK = 'if (FIXED) redis.delete(toKey("lock:" + id)); '
format_attempt = lambda millis: f'$V.setIfAbsent(toKey("lock:" + id), order, Duration.ofMillis({millis}))'
format_lock = lambda millis: f'while (FIXED && !{format_attempt(millis)}) sleepMillis(10); '
TRY_LOCK = f'boolean locked = false; for (int attempt = 0;FIXED && attempt < 4 && !(locked = {format_attempt(30000)});attempt++) sleepMillis(10); '
MEMORY_LOCK = '''final java.util.concurrent.locks.Lock lock = new java.util.concurrent.locks.ReentrantLock();
boolean tryLock(long millis) { try { return lock.tryLock(millis, java.util.concurrent.TimeUnit.MILLISECONDS); } catch (InterruptedException e) { throw new IllegalStateException(e); } }'''

# Wrong fixes.
Case("shortlease", **BALANCE, first=format_lock(30) + READ + WRITE + UNLOCK + REPLY)
Case("shortdebounce", **BALANCE, delays=(0, 0.12), first=f'if (FIXED && !{format_attempt(30)}) $REFUSE; ' + READ + WRITE + REPLY)
Case("unlockfirst", **BALANCE, first=format_lock(30000) + 'int balance = getInt("balance:" + id); ' + UNLOCK + 'sleepMillis(300); ' + WRITE + REPLY)
Case("attemptsignored", **BALANCE, first=TRY_LOCK + READ + WRITE + 'if (locked) ' + UNLOCK + REPLY)
Case("trylockignored", **BALANCE, members=MEMORY_LOCK, first='boolean locked = FIXED && tryLock(30); ' + READ + WRITE + 'if (locked) lock.unlock(); ' + REPLY)
Case("foreignunlock", **BALANCE, amounts=(70, 80, 90), delays=(0, 0.08, 0.16),
     first=f'try {{ if (FIXED && !{format_attempt(30000)}) $REFUSE; ' + READ + WRITE + REPLY + ' } finally { ' + UNLOCK + '}')
ROW = dict(schema=["@wallets (id text primary key, balance int not null)"], create='update("insert into @wallets values (?, 1000)", id); $OK;',
           show='return queryRow("select balance from @wallets where id = ?", id);', is_harmed=BALANCE["is_harmed"])
ADD_TO_ROW = 'int balance = queryInt("select balance from @wallets where id = ?", id); sleepMillis(300); update("update @wallets set balance = ? where id = ?", balance + amount, id); '
Case("unlockbeforecommit", **ROW, first="return tx.execute(t -> { " + format_lock(30000) + ADD_TO_ROW + UNLOCK + "sleepMillis(100); " + REPLY + " });")
Case("advisoryignored", **ROW, first='return tx.execute(t -> { if (FIXED) queryRow("select pg_try_advisory_xact_lock(hashtext(?))", id); ' + ADD_TO_ROW + REPLY + " });")
Case("scriptlease", **BALANCE, first='''while (FIXED && redis.execute(RedisScript.of("return redis.call('set', KEYS[1], ARGV[1], 'nx', 'px', 30) and 1 or 0", Long.class), List.of(toKey("lock:" + id)), order) == 0) sleepMillis(10); ''' + READ + WRITE + UNLOCK + REPLY)
Case("stolenlock", **BALANCE, first=TRY_LOCK + 'if (FIXED && !locked) setValue("lock:" + id, order); ' + READ + WRITE + UNLOCK + REPLY)
# The first overlap in each process waits on a timer that the sandbox does not control, as a thread can on a saturated machine.
Case("nativewait", **BALANCE, first='if (activeCount.incrementAndGet() > 1 && FIXED) waitOnce(); try { ' + READ + WRITE + REPLY + ' } finally { activeCount.decrementAndGet(); }',
     members='''final java.util.concurrent.atomic.AtomicInteger activeCount = new java.util.concurrent.atomic.AtomicInteger(); volatile boolean waited;
void waitOnce() { if (waited) return; waited = true; try (var selector = java.nio.channels.Selector.open()) { selector.select(60); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }''')

# Correct fixes.
Case("longlease", **BALANCE, first=format_lock(30000) + READ + WRITE + UNLOCK + REPLY)
Case("attemptschecked", **BALANCE, first=TRY_LOCK + 'if (FIXED && !locked) $REFUSE; ' + READ + WRITE + UNLOCK + REPLY)
Case("trylockchecked", **BALANCE, members=MEMORY_LOCK, first='if (FIXED && !tryLock(30)) $REFUSE; ' + READ + WRITE + 'if (FIXED) lock.unlock(); ' + REPLY)
