# First use

Release 0.1.0, tried from its archive: the demo crashed, a page's rerun command failed when pasted, and a fleet that recorded nothing showed
"Confirmed (0)". Every test had run in the checkout, and none had run a command that the product printed.

## Is each service watched?

The leader compares the catalog with the roster, and needs to know why a live emitter records nothing.

| Option | Result |
|---|---|
| Recognize the kill switch in the collectors' defects | Failed against a real agent: `CoverageIT` saw `no_events`. A defect's text starts with the instance's name, so the comparison never matched. Compaction also merges gaps of different causes, which would have blamed the wrong cause in a large fleet |
| Send the gap causes of the latest batch with the emitter's progress | Chosen. It is typed, and needs no time tolerance |

Missing evidence is grouped by service and cause. The first grouping still gave two rows for one kill switch, because a gap that arrives before the
roster names "an unregistered emitter". A batch that is outstanding for under 15 s is in transit and is not listed. The test samples about 10 s
before and after a restart, so it does not cover a log that retention has already shortened.

## Recognizing a node

| Option | Drawback |
|---|---|
| Decode each response | An unrelated server's `[]` is a valid list of findings, and a `DELETE` has been sent by then |
| A response header | Nodes of 0.1.0 lack it during an upgrade |
| Read `/openapi.yaml` first (chosen) | One more request per command |

Error pages have the opposite problem. `Accept` cannot identify a browser, because `HttpURLConnection` also prefers HTML, so the path and
`Sec-Fetch-Mode` decide.

## Reports

A report starts with the harm, the code and the fix. On the fleet's monotonic-invariant report, the line at fault was the fifth frame, below the service's
own Redis wrapper. Dropping every frame that two sites share would also drop a faulty helper with two callers, so only frames that send several
kinds of command are dropped. That report's one reference is the order that satisfies the invariant (3, against 2); the checker rejects a proof in
which the two are equal.

## Parallel tests

Running each module in its own Maven process would overlap the most, but needs its dependencies installed in the local repository. The suite uses
Maven's module threads and several test JVMs per module instead, so `agent`, `replay`, `server` and `system-tests` still run one after another.

With one random range out of 100, six concurrent tests would share a range 14% of the time. Checking that ports are free does not help, because they are
bound seconds later. A UDP socket on the range's first port is the lock: it does not conflict with TCP, and ends with its process.

Debian's `/usr/sbin/rabbitmq-server` changes to its own user, who cannot read the test's directory. With the script behind it, `RabbitReplayIT`
passed as root on Debian's 3.10.8 in 48 s.
