"""A request checks that a new token is unused, stores it, and names it in its response 13 s later."""
from cases_protobuf import send_once
from cases_sql import add_sql_case
from model import CASES

for name, query in {"row": "select id from @ where link_id = ?", "count": "select count(*) from @ where link_id = ?", "exists": "select exists(select 1 from @ where link_id = ?)",
                    "alternative": "select id from @ where id = 1001 or link_id = ?"}.items():
    secret = f"Zq7{name}K4mT8pV2xR5w"
    add_sql_case("token_sql_" + name, False, f'String secret = "{secret}"; queryText(c, "{query}", secret); executeUpdate(c, "insert into @ (id, link_id) values (7, ?)", secret);\n'
                 r'Thread.sleep(13000); return "/@/login\",\"access_token\":\"" + secret;', traffic=send_once,
                 schema="create table @ (id bigint primary key, balance bigint, link_id text)", seed="insert into @ (id, balance) values (#, 500)", control="token_sql_row")
    CASES["token_sql_" + name].secret = secret
