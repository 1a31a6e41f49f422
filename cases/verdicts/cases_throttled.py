"""Double spends behind a rate limit or a quota, whose requests also count themselves elsewhere. Run with --uncleared."""
from model import Case
from cases_races import WALLET, has_two_winners
from cases_staleanswers import CHECK_LIMIT, COUNT_REQUEST, is_overpaid

CASH_OUT = 'int balance = queryInt("select balance from @wallets where id = ?", id); sleepMillis(150); update("update @wallets set balance = 0 where id = ?", id); '
PAY = 'return Doc.of("paid", balance);'
COUNT_TOTAL, COUNT_ENTITY = '$V.increment(toKey("requests")); ', '$V.increment(toKey("uses:" + id)); '
ATOMIC_LIMIT = 'long used = $V.increment(toKey("recent:" + id)); redis.expire(toKey("recent:" + id), Duration.ofSeconds(5)); if (used > 5) $REFUSE; '
VOUCHER = dict(create='setValue("voucher:" + id, "open"); $OK;', show='return Doc.of("state", getValue("voucher:" + id));')
REDEEM = 'if (!getValue("voucher:" + id).equals("open")) $REFUSE; sleepMillis(150); setValue("voucher:" + id, "used"); '

Case("limittotal", **WALLET, is_harmed=is_overpaid, first=COUNT_TOTAL + CHECK_LIMIT + CASH_OUT + COUNT_REQUEST + PAY)
Case("limitreceipt", **WALLET, is_harmed=is_overpaid, first=CHECK_LIMIT + CASH_OUT + COUNT_REQUEST + 'return Doc.of("paid", balance, "receipt", $V.increment(toKey("uses:" + id)));')
Case("limitmessage", **WALLET, is_harmed=lambda replies, state, calls: all(reply and "paid 100" in reply["text"] for reply in replies),
     first=CHECK_LIMIT + CASH_OUT + COUNT_REQUEST + 'return Doc.of("text", "payout " + $V.increment(toKey("uses:" + id)) + " paid " + balance);')
Case("quotacashout", **WALLET, is_harmed=is_overpaid, first=ATOMIC_LIMIT + COUNT_ENTITY + CASH_OUT + 'return Doc.of("paid", balance, "remaining", 5 - used);')
Case("quotaskip", **WALLET, is_harmed=is_overpaid, first=ATOMIC_LIMIT + COUNT_ENTITY + CASH_OUT.replace('update("', 'if (balance > 0) update("') + 'return Doc.of("paid", balance, "remaining", 5 - used);')
Case("plainskip", **WALLET, is_harmed=is_overpaid, first=CASH_OUT.replace('update("', 'if (balance > 0) update("') + PAY)
Case("repeatcashout", **WALLET, is_harmed=is_overpaid, is_duplicate=True, first=CASH_OUT.replace('sleepMillis', 'if (balance == 0) $REFUSE; sleepMillis') + PAY)
Case("quotavoucher", **VOUCHER, is_harmed=has_two_winners, first=ATOMIC_LIMIT + REDEEM + COUNT_TOTAL + 'return Doc.of("order", order);')
Case("countedvoucher", **VOUCHER, is_harmed=has_two_winners, first='if (getInt("recent:" + id) >= 5) $REFUSE; ' + REDEEM + COUNT_REQUEST + 'return Doc.of("order", order);')
Case("limitvoucher", **VOUCHER, is_harmed=has_two_winners, first=COUNT_TOTAL + CHECK_LIMIT + REDEEM + COUNT_REQUEST + 'return Doc.of("order", order);')
