"""Production refuses the second request before its loop, so no recording shows that the loop ends."""
from model import Case

CHECK = 'if (getValue("paid:" + id) != null) $REFUSE; '
PAY = 'setValue("paid:" + id, 1); $V.increment(toKey("shipments:" + id), 5); '
Case("unrecordedloop", delays=(0, 0.2), is_harmed=lambda replies, state, calls: True, create='setValue("price:" + id, 45); setValue("shipments:" + id, 0); $OK;',
     show='return Doc.of("shipments", getInt("shipments:" + id));',
     first=CHECK + 'getInt("price:" + id); ' + PAY + 'sleepMillis(600); $OK;',
     second=CHECK + 'for (int line = 0; line < 3; line++) getInt("price:" + id); ' + PAY + '$OK;')
