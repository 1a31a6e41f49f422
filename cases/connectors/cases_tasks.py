"""Cases of the second clients tester. The other cases_*.py files are copies of repro/connectors."""
from cases_redis import add_redis_case, build_deposit as build_redis_deposit
from cases_sql import SELECT, UPDATE, add_sql_case, build_deposit, build_transaction


def build_update(sql, arguments="balance, r.id()"):
    return f'executeUpdate(c, "{sql}", {arguments});'


def build_query(sql, arguments="r.id()"):
    return f'queryLong(c, "{sql}", {arguments})'


for name, read, write in [
    ("plain", SELECT, UPDATE),
    ("between", build_query("select balance from @ where id between ? and ?", "r.id(), r.id()"), UPDATE),
    ("optional", build_query("select balance from @ where (?::bigint is null or id = ?)", "r.id(), r.id()"), UPDATE),
    ("coalesce", build_query("select balance from @ where id = coalesce(?, id)"), UPDATE),
    ("distinct", build_query("select balance from @ where id is not distinct from ?"), UPDATE),
    ("scalar", build_query("select coalesce((select balance from @ where id = ?), 0)"), UPDATE),
    ("lateral", build_query("select w.balance from (values (?::bigint)) v(k), lateral (select balance from @ where id = v.k) w"), UPDATE),
    ("cte", build_query("with @ as (select * from @ where id = ?) select balance from @"), UPDATE),
    ("renamed", build_query("select b from (select id k, balance b from @) d where k = ?"), UPDATE),
    ("rowjson", build_query("select to_jsonb(w)->>'balance' from @ w where id = ?"), UPDATE),
    ("tuple", SELECT, build_update("update @ set (balance) = row(?) where (id) in ((?))")),
    ("case", SELECT, build_update("update @ set balance = case id when ? then ? else balance end where id in (?)", "r.id(), balance, r.id()")),
    ("patch", SELECT, build_update("update @ set balance = coalesce(?, balance) where id = ?")),
    ("dirty", SELECT, build_update("update @ set balance = ? where id = ? and balance <> ?", "balance, r.id(), balance")),
    ("upsertselect", SELECT, build_update("insert into @ (balance, id) select ?, ? on conflict (id) do update set balance = excluded.balance")),
    ("returning", build_query("insert into @ values (?, 0) on conflict (id) do update set id = excluded.id returning balance"), UPDATE),
]:
    add_sql_case(f"pgx_{name}", True, build_deposit(read, write), control="pgx_plain")
add_sql_case("pgx_savepoint", True, build_transaction(write='executeUpdate(c, "savepoint a"); ' + UPDATE + ' executeUpdate(c, "savepoint a"); executeUpdate(c, "rollback to savepoint a");'), control="pgx_plain")
add_sql_case("pgx_touch", True, build_deposit(build_query("update @ set visits = visits + 1 where id = ? returning balance")), control="pgx_plain",
             schema="create table @ (id bigint primary key, balance bigint not null, visits bigint not null default 0)")

EXECUTOR = "static final ExecutorService EXECUTOR = Executors.newCachedThreadPool();\n"


def build_async(body):
    return f"return EXECUTOR.submit(() -> {{ {body} }}).get();"


def build_interrupted_deposit(statement):
    return build_redis_deposit(write=statement + '\nj.set(key, "" + balance);')


add_redis_case("task_plain", True, build_async(build_redis_deposit()), members=EXECUTOR, strict=True)
add_redis_case("task_deque", True, build_async(build_interrupted_deposit("RECENT.addLast(new Visit(r.id())); if (RECENT.size() > 1) RECENT.pollFirst();")),
               members=EXECUTOR + "record Visit(long id) {}\nstatic final Deque<Visit> RECENT = new ConcurrentLinkedDeque<>();", strict=True, control="task_plain")
add_redis_case("task_permit", True, build_async("String permit = PERMITS.take(); try {" + build_redis_deposit() + "} finally { PERMITS.put(permit); }"),
               members=EXECUTOR + 'static final BlockingQueue<String> PERMITS = new LinkedBlockingQueue<>(List.of("a", "b"));', strict=True, control="task_plain")
add_redis_case("task_reply", True, build_async('BlockingQueue<String> reply = new ArrayBlockingQueue<>(1); EXECUTOR.execute(() -> reply.add(j.get(key)));' + build_redis_deposit(read="reply.take()")),
               members=EXECUTOR, strict=True, control="task_plain")
add_redis_case("task_failedselect", True, build_redis_deposit(), build_redis_deposit(before="try { j.select(20); } catch (RuntimeException outOfRange) {}"), strict=True, control="task_plain")
for name, commands in [("multi", 'var t = j.multi(); t.sendCommand(Protocol.Command.SELECT, "20"); t.exec();'), ("discard", 'var t = j.multi(); t.sendCommand(Protocol.Command.SELECT, "3"); t.discard();'),
                       ("twice", 'var p = j.pipelined(); p.sendCommand(Protocol.Command.SELECT, "20"); p.sendCommand(Protocol.Command.SELECT, "21"); p.sync();')]:
    add_redis_case("task_select_" + name, True, build_redis_deposit(), build_redis_deposit(before=commands), strict=True, control="task_plain")
    add_redis_case("alone_startup_select_" + name, True, build_redis_deposit(), start=f'if (Service.NAME.equals("beta")) try (Jedis j = pool.getResource()) {{ {commands} }}', strict=True, control="task_plain")
add_redis_case("task_rename", True, build_redis_deposit(write='String temporary = "@:tmp:" + UUID.randomUUID(); j.set(temporary, "" + balance); j.rename(temporary, key);'), strict=True, control="task_plain")
add_redis_case("task_unwatch", True, build_redis_deposit(write='j.watch(key); Transaction t = j.multi(); t.set(key, "" + balance); if (t.exec() == null) throw new Refusal();'), strict=True, control="task_plain")


def send_after_warm_up(environment, case):
    """Sends 10 serial requests for other keys to each service, then the racing pairs."""
    for key_id in range(2001, 2021):
        environment.query_store("redis", f"set {case.name}:{key_id} 500")
        environment.send_request(case, ("alpha", "beta")[key_id % 2], key_id, 10)
    return {round_id: environment.send_pair(case, round_id) for round_id in range(1001, 1007)}


HISTORY = "RECENT.addLast(new Visit(r.id())); if (RECENT.size() > 8) RECENT.pollFirst();"
HISTORY_MEMBERS = EXECUTOR + "record Visit(long id) {}\nstatic final Deque<Visit> RECENT = new ConcurrentLinkedDeque<>();"
for name, body in [("between", build_interrupted_deposit(HISTORY)), ("before", build_redis_deposit(before=HISTORY)),
                   ("control", build_interrupted_deposit("RECENT.addLast(new Visit(r.id()));"))]:
    add_redis_case(f"history_{name}", True, build_async(body), members=HISTORY_MEMBERS, strict=True, control="history_control", traffic=send_after_warm_up)
add_redis_case("history_pool", True, build_async(build_interrupted_deposit("StringBuilder buffer = POOL.take(); POOL.put(buffer);")), strict=True, control="history_control", traffic=send_after_warm_up,
               members=EXECUTOR + "static final BlockingQueue<StringBuilder> POOL = new LinkedBlockingQueue<>(List.of(new StringBuilder(), new StringBuilder()));")
LOCKED = 'if (j.set("@:lock:" + r.id(), "1", SetParams.setParams().nx().ex(30)) == null) return "busy"; try { %s } finally { j.del("@:lock:" + r.id()); }'
add_redis_case("history_safe", False, build_async(LOCKED % build_interrupted_deposit(HISTORY)).replace("return EXECUTOR", "Object result = EXECUTOR") + 'if (result.equals("busy")) throw new Refusal(); return result;',
               members=HISTORY_MEMBERS, traffic=send_after_warm_up)


def add_loop_case(name, wait):
    """Each service's loop applies the deposits that its own handler has stored in a hash."""
    loop = ('Thread loop = new Thread(() -> { while (true) { try { try (Jedis j = pool.getResource()) { for (var entry : j.hgetAll("@:inbox:" + Service.NAME).entrySet()) {\n'
            'String key = "@:" + entry.getKey(); long balance = Long.parseLong(j.get(key)) + Long.parseLong(entry.getValue());\n'
            'CountDownLatch done = new CountDownLatch(1); EXECUTOR.submit(() -> { Thread.sleep(400); done.countDown(); return 0; });\n'
            f'{wait}\nj.set(key, "" + balance);\nj.hdel("@:inbox:" + Service.NAME, entry.getKey()); }} }} Thread.sleep(100); }} catch (Exception failure) {{ failure.printStackTrace(); }} }} }}); loop.setDaemon(true); loop.start();')

    def send_spaced_pairs(environment, case):
        import time
        return {round_id: (environment.send_pair(case, round_id), time.sleep(1))[0] for round_id in range(1001, 1007)}
    add_redis_case(name, True, 'j.hset("@:inbox:" + Service.NAME, "" + r.id(), "" + r.amount()); return "queued";', members=EXECUTOR, start=loop, strict=True, control="loop_untimed", traffic=send_spaced_pairs)


add_loop_case("loop_untimed", "done.await();")
add_loop_case("loop_timed", "done.await(5, TimeUnit.SECONDS);")
