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


def add_form_case(name, start, insertion="QUEUE.put(job);", racy=True, **options):
    queue = "record Job(Runnable body) {}\nstatic final class JobQueue extends LinkedBlockingQueue<Job> { void addJob(Job job) { super.add(job); } }\nstatic final JobQueue QUEUE = new JobQueue();"
    Case("handoff_" + name, racy, ("redis",), f"{READ} var done = new CompletableFuture<Long>(); Job job = new Job(() -> done.complete({WRITE})); {insertion} return done.get();",
         members=MEMBERS + queue + "static ExecutorService group;", start=build_jedis_start() + start, control="handoff_queue", **OPTIONS, **options)


NETTY_GROUP = "new io.netty.util.concurrent.DefaultEventExecutorGroup(2)"
TAKE_LOOP = build_loop("QUEUE.take().body().run();")
add_form_case("batch", TAKE_LOOP, "QUEUE.addAll(List.of(job));")
add_form_case("uninterruptible", build_loop("com.google.common.util.concurrent.Uninterruptibles.takeUninterruptibly(QUEUE).body().run();"))
add_form_case("super", TAKE_LOOP, "QUEUE.addJob(job);")
add_form_case("peek", build_loop("Job job = QUEUE.peek(); if (job == null) Thread.sleep(5); else { job.body().run(); QUEUE.remove(); }"))
add_form_case("monitored", "{" + build_loop("QUEUE.peek(); Thread.sleep(10);") + "}" + build_loop("Job job = QUEUE.poll(); if (job == null) Thread.sleep(100); else job.body().run();"))
POLLING_JOB = "TIMER.scheduleWithFixedDelay(() -> { for (Job job; (job = QUEUE.poll()) != null; ) job.body().run(); }, 20, 20, TimeUnit.MILLISECONDS);"
QUEUED_DEPOSIT = "QUEUE.put(new Job(() -> writeBalance(key, readBalance(key) + r.amount()))); done.complete(0L);"
add_form_case("scheduled", POLLING_JOB)
add_form_case("scheduled_dispatch", POLLING_JOB.replace("job.body().run();", "EXECUTOR.execute(job.body());"))
add_form_case("scheduled_timed", POLLING_JOB.replace("poll()", "poll(100, TimeUnit.MILLISECONDS)").replace("{ for", "{ try { for").replace("; }, 20", "; } catch (InterruptedException e) {} }, 20"))
add_form_case("gathering_job", POLLING_JOB.replace("{ for", "{ var batch = new ArrayList<Job>(); for").replace("job.body().run();", "batch.add(job); batch.forEach(each -> each.body().run());"))
add_form_case("draining_job", POLLING_JOB.replace("for (Job job; (job = QUEUE.poll()) != null; )", "var batch = new ArrayList<Job>(); QUEUE.drainTo(batch, 1); for (Job job : batch)"), QUEUED_DEPOSIT)
add_form_case("submitted_poller", POLLING_JOB.replace("{ for", "{ EXECUTOR.execute(() -> { for").replace("; }, 20", "; }); }, 20"), QUEUED_DEPOSIT)
add_form_case("cancelled_periodic", "", "var periodic = TIMER.scheduleWithFixedDelay(() -> { if (!done.isDone()) job.body().run(); }, 0, 100, TimeUnit.MILLISECONDS); done.get(); periodic.cancel(false);")
add_form_case("scheduled_audit", POLLING_JOB, 'job.body().run(); QUEUE.put(new Job(() -> writeBalance("@:audit:" + r.id() + ":" + r.amount(), 1)));')
add_form_case("scheduled_unawaited", POLLING_JOB, QUEUED_DEPOSIT)
add_form_case("scheduled_serial", POLLING_JOB, QUEUED_DEPOSIT, racy=False,
              traffic=lambda environment, case: {round_id: [environment.send_request(case, "alpha", round_id, amount) for amount in (30, 70)] for round_id in ROUND_IDS})
add_form_case("netty", f"group = {NETTY_GROUP};", "group.submit(job.body());")
add_job_case("netty", NETTY_GROUP + ".scheduleWithFixedDelay(() -> applyDeposits(), 100, 100, TimeUnit.MILLISECONDS);")
add_job_case("custom", "new com.google.common.util.concurrent.AbstractScheduledService() { protected void runOneIteration() { applyDeposits(); }\n"
             "protected Scheduler scheduler() { return new CustomScheduler() { protected Schedule getNextSchedule() { return new Schedule(100, TimeUnit.MILLISECONDS); } }; } }.startAsync();")
add_job_case("deadline", build_loop("if (System.currentTimeMillis() >= dueMillis) { applyDeposits(); dueMillis = System.currentTimeMillis() + 100; } Thread.sleep(20);"), "static long dueMillis;")

UUID_KEY = "@:3f2a9c1e-7b4d-4e8a-9abc-def00000"
Case("slow_response", True, ("redis",), f'String key = "{UUID_KEY}" + r.id(); long old = readBalance(key);\n{WRITE};\nif (r.amount() == 30) Thread.sleep(20000); return "ok";',
     members=MEMBERS, start=build_jedis_start(), seed=f"set {UUID_KEY}# 500", audit=f"get {UUID_KEY}#", strict=True)
for name, word in (("word", "iPhone15"), ("uuid", "3f2a9c1e-7b4d-4e8a-9abc-def000000001"), ("code", "839205"), ("value", "charger")):
    Case(f"slow_new_{name}", True, ("redis",), f'String key = "@:" + r.id(); try (Jedis j = pool.getResource()) {{ String cart = j.get(key); Thread.sleep(1000); j.set(key, cart + "," + (r.amount() == 30 ? "{word}" : "cable")); }}\n'
         'Thread.sleep(25000); return "ok";', members=MEMBERS, start=build_jedis_start(), seed="set @:# case", strict=True,
         traffic=lambda environment, case: {round_id: environment.send_pair(case, round_id) for round_id in ROUND_IDS[:2]},
         audit=lambda environment, case, round_id, _: environment.query_store("redis", f"get {case.name}:{round_id}").count(",") < 2)
