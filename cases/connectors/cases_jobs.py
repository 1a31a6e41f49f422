"""Work that reaches a worker through a queue, and jobs that race with a request."""
import time

from cases_redis import JEDIS_MEMBERS, KEY, build_jedis_start
from model import ROUND_IDS, Case

MEMBERS = JEDIS_MEMBERS + """static final ExecutorService EXECUTOR = Executors.newCachedThreadPool();
static final ScheduledExecutorService TIMER = Executors.newScheduledThreadPool(2);
static long readBalance(String key) { try (Jedis j = pool.getResource()) { return Long.parseLong(j.get(key)); } }
static long writeBalance(String key, long balance) { try { simulateWork(); } catch (InterruptedException e) {} try (Jedis j = pool.getResource()) { j.set(key, "" + balance); return balance; } }
"""
OPTIONS = {"seed": "set @:# 500", "audit": "get @:#", "strict": True}
WRITE = "writeBalance(key, old + r.amount())"
READ = KEY + "long old = readBalance(key);"


def build_loop(body):
    return f"Thread loop = new Thread(() -> {{ try {{ while (true) {{ {body} }} }} catch (Exception e) {{}} }}); loop.setDaemon(true); loop.start();"


def add_queue_case(name, queue_type, insertion):
    Case("handoff_" + name, True, ("redis",), f"{READ} var done = new CompletableFuture<Long>(); {insertion}(new Job(() -> done.complete({WRITE}))); return done.get();",
         members=MEMBERS + f"record Job(Runnable body) {{}}\nstatic final class JobQueue extends LinkedBlockingQueue<Job> {{}}\nstatic final {queue_type} QUEUE = new JobQueue();",
         start=build_jedis_start() + build_loop("QUEUE.take().body().run();"), control="handoff_queue", **OPTIONS)


add_queue_case("queue", "BlockingQueue<Job>", "QUEUE.put")
add_queue_case("subclass", "JobQueue", "QUEUE.put")
add_queue_case("collection", "BlockingQueue<Job>", "Collection<Job> sink = QUEUE; sink.add")
Case("handoff_publisher", True, ("redis",), f'{READ} var p = new SubmissionPublisher<Long>(EXECUTOR, 4); var done = p.consume(v -> {WRITE}); p.submit(1L); p.close(); done.get(); return "ok";',
     members=MEMBERS, start=build_jedis_start(), control="handoff_queue", **OPTIONS)

APPLY = """static void applyDeposits() { try (Jedis j = pool.getResource()) { for (var entry : j.hgetAll("@:inbox").entrySet()) {
String key = "@:" + entry.getKey(); long balance = Long.parseLong(j.get(key)) + Long.parseLong(entry.getValue());
Thread.sleep(600);
j.set(key, "" + balance); j.hdel("@:inbox", entry.getKey()); } } catch (Exception failure) { failure.printStackTrace(); } }
"""


def send_during_job(environment, case):
    """Alpha queues a deposit for its job, and beta deposits directly while that job sleeps."""
    accepted = {}
    for round_id in ROUND_IDS:
        first = environment.send_request(case, "alpha", round_id, 30)
        time.sleep(0.25)
        accepted[round_id] = [first, environment.send_request(case, "beta", round_id, 70)]
        time.sleep(0.9)
    return accepted


def add_job_case(name, start, members=""):
    Case("job_" + name, True, ("redis",), 'try (Jedis j = pool.getResource()) { j.hset("@:inbox", "" + r.id(), "" + r.amount()); } return "queued";', f"{READ} return {WRITE};",
         members=MEMBERS + APPLY + members, start=build_jedis_start() + f'if (Service.NAME.equals("alpha")) {{ {start} }}', traffic=send_during_job, control="job_fixed", **OPTIONS)


add_job_case("fixed", "TIMER.scheduleWithFixedDelay(() -> applyDeposits(), 100, 100, TimeUnit.MILLISECONDS);")
for name, submission in [
    ("callable", "TIMER.schedule(() -> { applyDeposits(); scheduleRun(); return null; }, 100, TimeUnit.MILLISECONDS);"),
    ("future", "CompletableFuture.runAsync(() -> { applyDeposits(); scheduleRun(); }, CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, EXECUTOR));"),
    ("resubmit", "EXECUTOR.execute(() -> { applyDeposits(); try { Thread.sleep(100); } catch (InterruptedException e) {} scheduleRun(); });"),
]:
    add_job_case(name, "scheduleRun();", f"static void scheduleRun() {{ {submission} }}")
add_job_case("poll", build_loop("applyDeposits(); SIGNAL.poll(100, TimeUnit.MILLISECONDS);"), "static final BlockingQueue<Boolean> SIGNAL = new ArrayBlockingQueue<>(1);")
add_job_case("timedwait", build_loop("applyDeposits(); synchronized (pool) { TimeUnit.MILLISECONDS.timedWait(pool, 100); }"))
add_job_case("guava", build_loop("applyDeposits(); com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly(100, TimeUnit.MILLISECONDS);"))
add_job_case("service", "new com.google.common.util.concurrent.AbstractScheduledService() { protected void runOneIteration() { applyDeposits(); }"
             " protected Scheduler scheduler() { return Scheduler.newFixedDelaySchedule(100, 100, TimeUnit.MILLISECONDS); } }.startAsync();")
