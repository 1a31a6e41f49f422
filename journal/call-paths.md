# Code sites without backtraces

## Problem

A site is the endpoint and the innermost application frames of an access. Three backtraces cost 25 to 30 µs of each request in
`bin/bench agent`, and 56 to 80 µs in a Spring Boot service with JPA (profile shares, scaled to a bare request of 530 µs).
Two callers of one DAO method must keep different sites, because the rare caller is where races are.

## Options

| Option | Result |
|---|---|
| Predict from the task's previous site, and check a sample | Rejected: it files a rare branch under the common one |
| Maintain a hash in every application method | Not built. It is exact, but its cost grows with the number of calls, including those in unknown libraries |
| Maintain it only in methods seen on stacks | Unsound: a call site that reaches a DAO directly and, rarely, through a decorator gives both one hash |
| Also in all methods that call those, found by an index of constant pools | Chosen, with checks by backtrace for what remains |

The expected hash can be computed from a backtrace. A prediction is kept only if the two agree, which covers frames that were
running during the retransformation and methods that cannot be woven. `CallPathIT` runs a branch, a decorator and a lambda for
the first time after the common path is predicted, and compares all sites with those of backtraces.

## Gain

By itself it lowered the added CPU by 29, 42 and 47 µs per request in three runs (agent-overhead.md).

## What failed

- Retransformation on JDK 17.0.15 removed parameter names, which Spring MVC needs for every request. The first version assumed
  that JDK-8240908 was fixed in 17.0.4. A test showed `arg0`. The transformer now returns the unchanged class file at load, so that
  the JVM keeps it instead of reconstituting it. That costs memory equal to those class files.
- The first version gained little on Spring, which it was not tuned on. A `@Transactional` controller flushes and commits after its
  method returns, when no woven frame is left, so two of three accesses still took backtraces: 56 µs. A root frame that notes
  the method that returned last brought that to 3 µs.

A loop that never returns, such as a hand-written consumer's, keeps its old code, so its sites still come from backtraces.
