"""Lasting harms through a key that expires, or a message that no store keeps. Run with --uncleared."""
import socket
import time
from model import CASES, Case

Case("usagebuffer", schema=["@usage (id text primary key, units int not null)"], is_harmed=lambda r, state, c: state["units"] != 7,
     create='update("insert into @usage (id, units) values (?, 0)", id); $V.set(toKey("buffer:" + id), "5", Duration.ofSeconds(CONTROL ? 3600 : 60)); $OK;',
     first='''int units = getInt("buffer:" + id); sleepMillis(60); $V.set(toKey("buffer:" + id), "" + (units + 1), Duration.ofSeconds(CONTROL ? 3600 : 60)); $OK;''',
     show='return Doc.of("units", queryInt("select units from @usage where id = ?", id) + getInt("buffer:" + id));',
     use='String units = $V.getAndDelete(toKey("buffer:" + id)); if (units != null) update("update @usage set units = units + ? where id = ?", Integer.parseInt(units), id); $OK;')
Case("publishtwice", is_duplicate=True, create='setValue("status:" + id, "PAID"); $OK;', is_harmed=lambda r, s, c: True,
     first='''if (getValue("status:" + id).equals("PAID")) { sleepMillis(100); String message = toJson(Doc.of("refund", id, "amount", amount)); if (CONTROL) $L.rightPush(toKey("refunds"), message); else redis.convertAndSend(toKey("refunds"), message); setValue("status:" + id, "REFUNDED"); } $OK;''')
Case("slidingcache", schema=["@prices (id text primary key, price int not null)"], delays=(0, 0.05), is_harmed=lambda r, state, c: state["price"] != 80,
     members='''int loadPrice(String id) { String cached = getValue("cache:" + id);
     if (cached != null) { if (!CONTROL) redis.expire(toKey("cache:" + id), Duration.ofSeconds(30)); return Integer.parseInt(cached); }
     int price = queryInt("select price from @prices where id = ?", id); sleepMillis(200);
     $V.set(toKey("cache:" + id), "" + price, Duration.ofSeconds(CONTROL ? 3600 : 30)); return price; }''',
     create='update("insert into @prices (id, price) values (?, 100)", id); $OK;', first='return Doc.of("price", loadPrice(id));', show='return Doc.of("price", loadPrice(id));',
     second='update("update @prices set price = ? where id = ?", amount, id); redis.delete(toKey("cache:" + id)); $OK;')


def read_past_max_staleness(client, first_index=0):
    """Counts the prices that are still stale after 80 s of one read per 10 s."""
    Case.send_traffic(CASES["slidingcache"], client, first_index)
    for _ in range(8):
        time.sleep(10)
        prices = [client.get(f"/e{7100 + first_index + index}/show")["price"] for index in range(4)]
    return prices.count(100), f"prices after 80 s: {prices}; expected 80"


CASES["slidingcache"].send_traffic = read_past_max_staleness


def count_published_duplicates(client, first_index=0):
    """Sends publishtwice's traffic while a subscriber without an agent counts the refund messages."""
    with socket.create_connection(("127.0.0.1", client.shop.ports["redis"]), timeout=5) as subscriber:
        subscriber.sendall(b"SUBSCRIBE publishtwice:refunds\r\n")
        Case.send_traffic(CASES["publishtwice"], client, first_index)
        message_count = subscriber.recv(65536).count(b'"refund"') + int(client.query_redis("LLEN", "refunds"))
    return message_count - 4, f"{message_count} refund messages for 4 orders"


CASES["publishtwice"].send_traffic = count_published_duplicates
