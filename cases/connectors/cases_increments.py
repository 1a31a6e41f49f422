"""Code that decides on the result of an increment."""
from cases_redis import add_redis_case
from cases_sql import CHARGE, is_charged_twice, send_both_to_alpha

add_redis_case("count_top_up", True, f'long left = j.decrBy(key, r.amount()); if (left < 480) {{ simulateWork(); {CHARGE}\nj.incrBy(key, 900); }} return "ok";', audit=is_charged_twice, strict=True)
add_redis_case("count_one_statement", True, 'if (j.decrBy(key, r.amount()) < 480) j.incrBy(key, buyCredit(r));\nreturn "ok";', members=f"static long buyCredit(Request r) throws Exception {{ simulateWork(); {CHARGE} return 900; }}", audit=is_charged_twice, strict=True, control="count_top_up")
REMOTE_START = 'Service.addRoute("/@/adjust", r -> { try (Jedis j = pool.getResource()) { return j.incrBy("@:" + r.id(), r.amount()); } });'
REMOTE_MEMBERS = 'static long adjustBalance(String path, long id, long amount) throws Exception { return Long.parseLong(Service.callBeta("/@/" + path + "?id=" + id + "&amount=" + amount).replaceAll("[^0-9-]", "")); }'
for name, path in (("count_remote", "adjust"), ("count_remote_two_endpoints", "adjustup")):
    add_redis_case(name, True, f'long left = adjustBalance("adjust", r.id(), -r.amount());\nif (left < 480) {{ simulateWork(); {CHARGE}\nadjustBalance("{path}", r.id(), 900); }} return "ok";',
                   members=REMOTE_MEMBERS, start=REMOTE_START, audit=is_charged_twice, strict=True, traffic=send_both_to_alpha, control="count_remote_two_endpoints")
add_redis_case("count_safe_gauge", False, 'j.incr("@:active");\ntry { simulateWork(); j.incrBy(key, r.amount()); return "ok"; } finally {\nj.decr("@:active"); }')
add_redis_case("count_safe_limit", False, 'long active = j.incr("@:active");\ntry { if (active > 1) throw new Refusal(); long old = Long.parseLong(j.get(key)); simulateWork();\nj.set(key, "" + (old + r.amount())); return "ok"; } finally {\nj.decr("@:active"); }')
add_redis_case("count_safe_compensation", False, f'if (j.decrBy(key, r.amount() * 6) < 0) {{ simulateWork();\nj.incrBy(key, r.amount() * 6); throw new Refusal(); }} {CHARGE} return "ok";', audit=is_charged_twice)
