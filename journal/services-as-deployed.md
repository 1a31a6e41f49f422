# Services as deployed

## Problem

Release 0.1.0 left races undecided, with misleading advice, for services behind a gateway, with a registry, from an unpacked jar, without a
`port`, or with a handler that ignores its body and fails.

## Decisions

| Case | Chosen | Rejected |
|---|---|---|
| Start-up calls | Each is a read of a per-service key, so reader examples store it, serve it and put it in bundles | A separate store and protocol. Starting the registry in the sandbox, where it is empty |
| Library calls in the background | Answered from the start-up recording if the path matches | Recording them: the agent would touch every exporter and secret client, and their callees' traces would be partial |
| Gateway | Repeat the difference between a recorded call and its callee's entry | Sending the recorded path, which is wrong when an argument depends on the schedule |
| Unpacked jar | Hash the classes of nested jars from their central directories | Inflating them at each start. Keeping the old digest, which needs launcher classes that `extract` drops |
| Unread body | Read what has arrived, without blocking | Replaying with an empty body: a schedule that does read it would give a wrong reference |

## Failures on the way

- `DeploymentIT` first had both real double charges `refuted`. The card processor and the ledger shared the gateway's address, and a surplus call
  was sent live to whichever service had been seen at its address, here the ledger. Callees are now chosen by path prefix.
- The unread-body test also failed on Jetty 9 with status 200, which no report had mentioned.

## A Spring Cloud application

Boot 3.5.6 with Eureka and a configuration server; production ran one service unzipped and one extracted, and the catalog named the packed jar.
On the first try the double charge (`POST {}`, loser 500) was `high`, its twin `refuted`, and the bundle reproduced with cluster and registry stopped.

With the caller started 20 s before its callee, the recorded registry lacked the callee. Both flows were `inconclusive`, with advice that blames `env` or credentials. A restart of
the caller replayed them without new traffic. At first that took 15 process starts and 106 s for the twin: warm processes had the old
registry and fresh ones the new, which looked like leaked state. Outdated processes now end before a job. Recording the registry's later deltas would remove that step.
