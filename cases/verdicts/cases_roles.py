"""0cc53906: the active member credits a wallet under its row lock, and a third request moves the role between two credits."""
import time
import uuid
from functools import partial
from harness import run_concurrently
from model import Case


OPEN = 'setValue("balance:" + id, 100); '
CREDIT = 'int balance = getInt("balance:" + id); sleepMillis(60); setValue("balance:" + id, balance + amount); '
STORED_CODE = {
    "roleroutine": ["@handovers (team text); create or replace procedure @toggle(name text) language sql as 'update @members set active = not active where team = name'"],
    "roletrigger": ["@handovers (team text); create or replace function @toggle() returns trigger language plpgsql as 'begin update @members set active = not active where team = new.team; return new; end'; "
                    "create or replace trigger toggle after insert on @handovers for each row execute function @toggle()"]}


class RoleCase(Case):
    def send_traffic(self, client, first_index=0):
        balances = []
        for index in range(first_index, first_index + 3):
            requests = [partial(client.post, f"/e{7100 + index}/{handler}", user=f"e{7100 + index}-{member}", order=str(uuid.uuid4()), amount=amount)
                        for handler, member, amount in (("create", "a", 1), ("first", "a", 70), ("second", "b", 1), ("first", "b", 80))]
            requests[0]()
            time.sleep(0.4)
            run_concurrently(requests[1], (0.25, requests[2]), requests[3])
            balances.append(client.get(f"/e{7100 + index}/show")["balance"])
        return sum(balance != 250 for balance in balances), balances


for name, statement in (
        ("roletoggle", '"update @members set active = not active where team = ?", id'),
        ("rolesubquery", '"update @members set active = not active where id in (select id from @members where team = ?)", id'),
        ("rolecte", '"with released as (update @members set active = false where team = ? and active returning team) update @members set active = true where id = ? and team in (select team from released)", id, user'),
        ("roleroutine", '"call @toggle(?)", id'),
        ("roletrigger", '"insert into @handovers (team) values (?)", id'),
        ("rolelike", '"update @members set active = not active where id like ?", id + "-%"')):
    RoleCase(name, schema=["@members (id text primary key, team text not null, active boolean not null)", *STORED_CODE.get(name, [])], show='return Doc.of("balance", getInt("balance:" + id));',
             create=OPEN + 'update("insert into @members (id, team, active) values (?, ?, true), (?, ?, false)", id + "-a", id, id + "-b", id); $OK;',
             first='if (amount == 80) sleepMillis(600); return tx.execute(t -> { if (!queryRow("select * from @members where id = ? for update", user).is("active")) $REFUSE; ' + CREDIT + '$OK; });',
             second='if (CONTROL) { update("update @members set active = false where id = ?", id + "-a"); update("update @members set active = true where id = ?", user); } else update(' + statement + '); $OK;')
