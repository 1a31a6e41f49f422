"""The later request repeats a query only if it comes first, so no recording shows that its loop ends."""
from model import Case

Case("unrecordedloop", delays=(0, 0.2), is_harmed=lambda replies, state, calls: state["credit"] > 5,
     create='setValue("price:" + id, 45); setValue("credit:" + id, 0); $OK;', show='return Doc.of("credit", getInt("credit:" + id));',
     first='int lineCount = $V.increment(toKey("visits:" + id)) == 1 && amount == 80 ? 3 : 1; if (getValue("paid:" + id) != null) $REFUSE; '
           'for (int line = 0; line < lineCount; line++) getInt("price:" + id); sleepMillis(500); '
           'setValue("paid:" + id, 1); $V.increment(toKey("credit:" + id), 5); $OK;')
