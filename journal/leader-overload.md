# An overloaded leader

## The problem

At full size, the first wave of candidates stalled the leader at a quarter of the peak. The Raft term reached 30, and almost no window was decided for four minutes.
A model tester reproduced that on one machine with 42 collectors, 2,500 emitters and half a core for each controller (the case `collapse`). Its traffic is model-labelled.

The loop had five steps. The leader accepted about 500 offers at once. 168 uploads then took its CPU and the state's lock. Heartbeats exceeded their 2 s, and a later reply counted for nothing.
Each timeout closed a TLS connection, went on to both followers, and made the next heartbeat ask for the whole roster. Finally the slow leader handed its role to a colder controller.

## Options

The tester tried the first four, each by itself. The others ran on a half-size variant: 21 collectors on three cores, and all three controllers on 0.55 of one core of a busy machine.
That is harder than the full case, because the leader's fixed costs do not halve. Each row is one run.

| Change | Largest window lag | Result |
|---|---|---|
| No TLS | 53 s | Collapses |
| No leadership transfer | 58 s | Collapses |
| 256 idle connections, kept for 240 s | 55 s | Collapses |
| Four candidates stored at a time, after parsing | 35 s | Collapses |
| Half size: none | 55 s | Collapses. One candidate is stored, and server-side TLS handshakes are a quarter of the leader's samples |
| Half size: the design below, with fair locks and fixed intervals | 7 s | No collapse, but 3 of 6 planted conflicts are not leased within 30 s, and one status has no answer |
| The same, and controllers with only the C1 compiler | 5 s | No gain: 2 of 6 are late. Rejected |
| The design below, two runs | 9; 5 s | Passes. Leases take 4 to 17 s |

The parts of the design were not measured one by one.

Two guesses were wrong:

- **The compilers.** They were 50 to 64% of a young idle leader's samples. Without C2 it used 0.15 cores instead of 0.3, but under load it was as saturated as before.
- **The candidates' bytes.** The plan was to have collectors upload them to the followers. Once uploads were bounded, `submitCandidate` took 110 ms of CPU in 10 s, of about 1,000 for all request handlers.
  Offers took 260, reading sites 155 and heartbeats 145. A second upload protocol would have saved under 4% of the leader's CPU, so it was not built. The bytes still pass the leader, but in a bounded queue and outside the lock.

With fair locks, offers had 4% of the leader's CPU and reached only 100 per second. A fair lock is handed to a sleeping thread, which first waits for the CPU, and every later caller queues behind it.
Taking a free lock at once, together with the longer heartbeat interval, raised that to 150 per second, which was the rate at which classes appeared.

## The design

| Rule | Mechanism |
|---|---|
| Bound work where it starts | `QuotaScale` halves the accepted offers while a candidate takes over 0.5 s to store. It starts at the quota of four collectors. `OfferSpacing` keeps repeated offers to an eighth of a thread |
| Refuse early | `RequestQueue` runs 8 candidates, 2 requests of offers and 1 of reading sites at a time, before parsing. The body is read first, so that a refusal keeps its connection |
| Heartbeats never wait behind bulk work | All other callers queue for a second lock in `StateAccess`. Offers hold the lock for 32 at a time, and a status only to copy references. A follower gets at most 64 blobs at a time |
| A late reply counts | `LeaderCall` asks the other controllers after 2 s, but keeps waiting for 10 s. A collector that waits for its reply is not expired |
| A timeout makes nothing dearer | The connection stays for the late response. A reply names its leader, so only a new leader causes a full roster. Bulk calls wait 20 s unless another leader has answered |
| Recovery costs less than the overload | `TransferPolicy` keeps a leader whose own threads saturate its CPU, and one that took over from a slow leader in the last minute |
| Retries back off | `CandidateSubmitter` pauses for up to 4 s and then tries one candidate. Reports of reading sites back off to 32 s. Both have jitter |
| An idle leader is cheap | Heartbeats share 10 read-index rounds per second. Collectors repeat a node report every 2 s and an empty report of sites every 5 s. For 42 of them that is 122 requests per second instead of 219. Only changed assignments are sent, workers read the nodes instead of the status, and replies are encoded once instead of twice |

A heartbeat without a reply was first repeated after 2 and 6 s. With replies that took 12 s, the gap of 4 s then expired three running collectors within a minute.
It is now repeated every 2 s, which is still less than the normal rate. The repetitions set the leader's cluster time back by 4 s, until it ignored a status that it already has.

`CpuSaturation` first only timed 20 ms of computing. A process that was stopped for 250 ms of every 300 then counted as saturated in 8 of 8 measurements, and would have kept its role.
It now sleeps first, and a late wake-up means a pause: 0 of 8. With 8 or 30 busy threads on one core it finds 8 of 8, and none when idle.

## Results

The full case on a machine with 32 cores that ran two cases at a time, old and new alternately. Each cell has both runs. The new build is a24be24a, whose status still waited for a commit.

| Case | Build | Leader changes | Largest window lag | Candidates stored | New connections | Conflict to lease | Statuses without an answer |
|---|---|---|---|---|---|---|---|
| Default | 16e159c7 | 8; 10 | 77; 75 s | 186; 179 | 6,934; 14,455 | 20 of 21 never | 8 of 10 |
| Default | New | 0; 0 | 5; 5 s | 2,628; 2,630 | 179; 343 | 3 to 8 s | 0 of 28 |
| `--flows 1400 --seconds 95` | 16e159c7 | 11; 9 | 92; 92 s | 339; 95 | 8,597; 16,157 | 25 of 26 never | 9 of 12 |
| `--flows 1400 --seconds 95` | New | 0; 0 | 8; 10 s | 2,678; 2,668 | 392; 366 | 3 to 9 s | 0 of 33 |
| `--controller-share 0.25` | New, one run | 0 | 7 s | 234 | 368 | 11 to 41 s | 2 of 7 |

The count of connections includes the other case on the machine. Before the load, the leader used 0.33 to 0.43 cores on 16e159c7 and 0.25 to 0.37 now, mostly to compile.
With a quarter of a core, the case's limits of 10 and 30 s are missed, but no heartbeat fails. The case refused to start the load in a second such run, and in both of 16e159c7, because the first lease took over 5 to 10 s.
The lags of 8 and 10 s came while the collectors' cores were 9% idle. In one of those runs a collector refused batches at the end.

## What it costs

- A burst starts with the quotas of four collectors, which double with each round of prompt candidates. Disks that take over 0.5 s keep them at an eighth.
- A leader that shares its CPU with other programs and has load keeps its role, even if a follower's machine is faster, unless it gets under a tenth of a core.
- A heartbeat's reply waits up to 100 ms for its read-index round in a cluster of over four collectors.
- With 500 emitters or more, a status is up to 0.5 s old, and its event counts up to 5 s.
