"""Deposits that depend on the settings, stored code and column types of MariaDB or MySQL."""
from cases_sql import TABLE, add_sql_case, build_deposit


def add_case(name, racy, *arguments, **options):
    add_sql_case("maria_" + name, racy, *arguments, strict=True, **options)


def build_update(sql):
    return f'executeUpdate(c, "{sql}", balance, r.id());'


def build_query(sql):
    return f'queryLong(c, "{sql}", r.id())'


def describe_table(column, value):
    return {"schema": f"create table @ (id bigint primary key, balance bigint not null, {column})", "seed": f"insert into @ values (#, 500, {value})"}


add_case("definer_trigger", True, schema=TABLE + ";\ncreate definer=`shop`@@`%` trigger @_floor before update on @ for each row set new.balance = greatest(new.balance, 0)")
add_case("definer_view", True, build_deposit(build_query("select balance from @_view where id = ?")), schema=TABLE + ";\ncreate definer=`shop`@@`%` view @_view as select id, balance from @")
add_case("sql_mode", True, build_deposit(build_query("select balance from @ where id = ? and 'a' || 'b' = 'ab'")), setup="set global sql_mode = 'PIPES_AS_CONCAT'")
add_case("type_json", True, build_deposit(build_query("select json_value(doc, '$.balance') from @ where id = ?"), build_update("update @ set doc = json_set(doc, '$.balance', ?) where id = ?")),
         audit="select json_value(doc, '$.balance') from @ where id = #", **describe_table("doc json not null", """'{"balance":500}'"""))
add_case("type_bits", True, build_deposit(build_query("select balance, flags from @ where id = ?")), **describe_table("flags bit(8) not null", "5"))
add_case("type_point", True, **describe_table("location point not null", "point(1, 2)"))

# The server and the services' code use +08:00. The zone is global, so these cases need a run of their own.
SET_ZONE = "set global time_zone = '+08:00'"
SERVICE_NOW = 'java.time.LocalDateTime.now(java.time.ZoneId.of("+08:00"))'
SERVICE_CLAIM = f'if (executeUpdate(c, "update @ set locked_at = ? where id = ? and (locked_at is null or locked_at < now() - interval 30 minute)", {SERVICE_NOW}, r.id()) == 0) throw new Refusal();'
add_case("zone_filter", True, build_deposit(build_query("select balance, opened_at from @ where id = ? and opened_at <= now()")), setup=SET_ZONE,
         **describe_table("opened_at datetime not null", "utc_timestamp() + interval 7 hour"))
for name, claim in {
    "server_time": f'if (executeUpdate(c, "update @ set locked_at = now() where id = ? and (locked_at is null or locked_at < ?)", r.id(), {SERVICE_NOW}.minusMinutes(30)) == 0) throw new Refusal();',
    "service_time": SERVICE_CLAIM,
    "java_check": 'c.setAutoCommit(false); String lockedAt = queryText(c, "select locked_at from @ where id = ? for update", r.id());\n'
                  f'if (lockedAt != null && java.time.LocalDateTime.parse(lockedAt.replace(" ", "T")).isAfter({SERVICE_NOW}.minusMinutes(30))) {{ c.rollback(); throw new Refusal(); }}\n'
                  'executeUpdate(c, "update @ set locked_at = now() where id = ?", r.id()); c.commit(); c.setAutoCommit(true);',
}.items():
    add_case("zone_" + name, False, build_deposit(write=build_update("update @ set balance = ?, locked_at = null where id = ?"), before=claim), setup=SET_ZONE, **describe_table("locked_at datetime(6)", "null"))
