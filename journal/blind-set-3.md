# Blind set 3

Sets 1 and 2 had been scored, so an unbiased estimate needed new flows. Set 3 has 100 correct flows in five coding styles, 30 bugs and 6
accepted races. They are model-labelled, and were written without sight of the detector, its tests or the earlier flows (but for one example).
The set shares the corpus's plumbing, so it covers only Jedis, JDBC on PostgreSQL and the JDK's HTTP server and client.

## Audit

Trials that violated the flow's invariant. No flow or label changed after an audit or a verdict.

| Run | Bugs | Correct | Accepted |
|---|---|---|---|
| `--audit-only`, twice with the same result | 120 of 120 | 0 of 400 | 24 of 24 |
| `--serial` | 0 of 360 | 0 of 400 | 0 of 24 |
| The scored run | 94 of 121, at least one per bug | 0 of 400 | 19 of 24 |

## First score

One run of `RACEPROOF_SANDBOX_LOG=trials corpus/verify --set 3` with the detector at commit af01862, on 32 shared cores at a load average
of 66 before and 194 after. The replay queue drained.

**28 of 30 bugs were confirmed (18 `high`, 10 `low`), with 1 false report (`high`) on 100 correct flows.** Three accepted races were
confirmed as `low`, and none as `high`.

| Flow | Error | Evidence |
|---|---|---|
| `sharelink` | False report, `stale_check` | Two cache misses each create a share code. Both codes stay valid, and no request is refused in any order. The report says that a check "would have refused" the second request, and that the hash entry "occurs twice instead of once" |
| `returnrestock` | Miss, inconclusive | Two scans of one return both restock it. The replay reproduced that (`on_hand` 4 instead of 2; the real values are 14 and 12), but "no experiment shows whether that matters". The only reader is a stock page |
| `rebatecursor` | Miss, refuted after 4 schedules | An outbox cursor passes an uncommitted row, so a payout is lost. It needs three concurrent requests |

34 findings were inconclusive: 30 on 23 correct flows, 3 on 2 bugs (`tariffcache` was also confirmed), and 1 on an accepted race.

| Reason | Findings |
|---|---|
| The recording does not determine a SQL row or column | 17 |
| The recording does not reveal a part of a Redis value | 6 |
| A difference was reproduced but not decided | 5 |
| The sandbox accepts an `on conflict do nothing` insert that production refused | 3 |
| Neither request writes the resource in the sandbox | 3 |
