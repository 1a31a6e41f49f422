"""Harms that need a state beyond the one that any pair of requests saw."""
from functools import partial
from harness import run_concurrently
from model import Case

BURST = dict(amounts=(1, 1, 1, 1, 1), is_harmed=lambda replies, state, calls: len(calls) > 3)
BOOK = "if (%s >= 3) $REFUSE; sleepMillis(150); %s; createCharge(toKey(id + order), amount); $OK;"
for name, aggregate in (("limitcount", "count(*)"), ("limitsum", "coalesce(sum(seats), 0)")):
    Case(name, **BURST, schema=["@bookings (id text primary key, slot_id text not null, seats int not null)"],
         first=BOOK % (f'queryInt("select {aggregate} from @bookings where slot_id = ?", id)', 'update("insert into @bookings (id, slot_id, seats) values (?, ?, ?)", order, id, amount)'))
Case("limitset", **BURST, first=BOOK % ('$S.size(toKey("guests:" + id))', '$S.add(toKey("guests:" + id), user)'))
Case("limitlist", **BURST, first=BOOK % ('$L.size(toKey("guests:" + id))', '$L.rightPush(toKey("guests:" + id), user)'))


class MilestoneCase(Case):
    """Sends five pairs to one entity without a pause. Only the last pair passes the ninth order."""

    def send_traffic(self, client, first_index=0):
        entity = f"e{7100 + first_index}"
        order = (0, partial(client.post, f"/{entity}/first", user="ann", order="any", amount=1))
        for _ in range(5):
            run_concurrently(order, order)
        gifts = [entry for _, entry in client.gateway.ledger if entry["reference"].startswith(f"{self.name}:{entity}")]
        return int(self.is_harmed(None, None, gifts)), gifts


MilestoneCase("milestone", is_harmed=lambda replies, state, calls: len(calls) != 1,
              first='$V.increment(toKey("orders:" + id)); sleepMillis(80); if (getInt("orders:" + id) == 9) createCharge(toKey(id), 5); $OK;')
