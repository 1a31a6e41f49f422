"""Correct flows whose answers echo a value that an idempotent write did not store."""
from model import Case

JOBS = dict(schema=["@jobs (id text primary key, requested_by text not null, status text not null)"], show='return Doc.of("status", queryRow("select * from @jobs where id = ?", id).text("status"));')
ENQUEUE = '''sleepMillis(60); update("insert into @jobs (id, requested_by, status) values (?, ?, 'QUEUED') on conflict do nothing", id, user); '''
Case("reindexrequest", **JOBS,
     first='''if (queryRow("select * from @jobs where id = ?", id) != null) return Doc.of("message", "A reindex is already queued"); ''' + ENQUEUE + '''return Doc.of("message", "Thanks " + (CONTROL ? "" : user) + ", a reindex is queued");''')
Case("cancelecho", schema=["@orders (id text primary key, status text not null, request_id text)"], create='''update("insert into @orders (id, status) values (?, 'OPEN')", id); $OK;''', show='return queryRow("select status from @orders where id = ?", id);',
     first='''if (queryRow("select * from @orders where id = ?", id).text("status").equals("CANCELLED")) $REFUSE; sleepMillis(60); update("update @orders set status = 'CANCELLED', request_id = ? where id = ? and status = 'OPEN'", order, id); return Doc.of("status", "CANCELLED", "requestId", CONTROL ? "" : order);''')
Case("dirtymarker", show='return Doc.of("dirty", getValue("dirty:" + id) != null);',
     first='''if (getValue("dirty:" + id) != null) return Doc.of("scheduled", true); sleepMillis(60); $V.setIfAbsent(toKey("dirty:" + id), order); return Doc.of("scheduled", true, "requestId", CONTROL ? "" : order);''')
