# One pool for all tests

## Problem

`bin/test` took 24 to 28 minutes on 32 idle cores. It installed the servers, ran `bin/lint-programs`, and then ran `mvn verify` with three threads and six JVMs per module.
Maven builds a module only after the modules that it depends on have passed all their tests. The tests of agent, replay, server, system-tests and benchmarks, and Error Prone on each,
therefore formed one chain, and at most six JVMs ran during its longest link.

A wrapper that adopts each job's orphans and reads `getrusage` measured 14,700 CPU-seconds in all, or 7.7 minutes of 32 cores, so the schedule seemed to be the only fault. That figure proved too low, as [the result](#result) shows.

## Options

| Option | Result |
|---|---|
| More Maven threads and forks | Not built. The chain remains, and Maven bounds the JVMs of each module but not their sum |
| One Maven process per module, after one build | Not built. Maven 3.8 finds a sibling module only in its own run or in the local repository, which checkouts share |
| One module with all integration tests | Not built. The modules' class paths conflict: Ribbon's Guava, for one |
| **Build once, write each module's class path, and start JUnit's launcher from one pool** | Chosen. It costs about 550 lines. With arguments, `bin/test` still uses Surefire and Failsafe |

## Each change

The machine was shared, at load averages of 40 to 300, so all durations are inflated. Each figure is from one or two runs, and the old script was not run beside them.
A gain in this table is therefore the time that left the serial path, not a difference between two whole runs.

| Change | Gain |
|---|---|
| Error Prone, NullAway and Spotless run as a job, in `target/lint` | The first test starts after a build of 47 and 52 s. The same build with lint took 510 and 1,255 s (555 and 659 CPU-seconds; only the second includes Spotless) |
| `bin/lint-programs` runs as a job | 144 and 232 s |
| The servers are installed during the build | Up to the build's duration on a new machine; not measured |
| Modules do not wait for each other | The 92 jobs took 13,594 s together, and 1,468 s in the pool |
| The longest jobs start first | In the order of modules, `SqlFixRerunIT` started after 1,000 s, in a pool of 20 cores. It is the longest test, at 1,056 s |
| `FleetVerifyIT`, `SlicedCheckoutIT` and the unit tests of collector and controller are split | Their longest parts fell from 1,063 to 572 s (measured), and from 667 to about 340, 743 to about 350 and 379 to about 190 s (sums of their tests) |

## Result

The whole run took 1,520 s at load averages of 64 to 205. A run on a clean clone, with the servers installed and little else on the machine, took **969 s** and passed. The goal of 15 minutes is missed.

That run was bound by CPU: in two samples the machine was 81 and 89% busy, at load averages of 76 to 100. The wrapper had probably missed the processes that die with a sandbox's PID namespace.
`SqlFixRerunIT` took 829 s and `bin/lint-modules` 822 s, so they bound the run next. Three ideas are untried:

- `ServiceFixture.listFindings` starts the command line's JVM for each poll, in most end-to-end tests. An HTTP request would do, but five loops send traffic at each poll, and would send more.
- With the kernel's autogroups, all jobs share one group's CPU share, while each process that starts a session has its own. `setsid` for each job would speed up the two longest.
- The reruns of `SqlFixRerunIT` and `RerunIT` run one at a time, although most are independent.

## Tried and dropped

| Idea | Result |
|---|---|
| C2 for Error Prone, in place of C1 alone | Oracle and its dependencies took 97 and 65 s instead of 107 and 77 s, but 192 and 178 CPU-seconds instead of 95 and 93 |
| C1 alone for the nodes that tests start | `RedisReplayIT`, three alternating runs: 123, 100 and 118 CPU-seconds instead of 134, 159 and 146, and 45, 35 and 35 s instead of 44, 46 and 36. That is too little for testing nodes under other options than users run |
| One cluster for several classes | Not built. Tests assert on all of a cluster's findings, and several stop it |

## Same coverage

- A class's own JVM runs every test that no line of `costs.tsv` moves elsewhere. The first design selected by name there too, and would have lost any test that an engine names by its superclass.
- All 1,850 annotated test methods in the sources appear in a run's logs. The dependencies of system-tests, the largest class path, equal Surefire's in content and order, once a dependency of type `pom` is left out.
- A JVM that exits without writing its counts fails its job, so `System.exit(0)` in a test does not pass.
- The linters now compile into their own directory. Before, they skipped every class that a build with `-Dquick` had left up to date.
- Maven processes now overlap. `.mvn/maven.config` turns off resumed downloads, so that they share no partial file.
- At ten end-to-end tests at once, one of 4,565 tests failed. It named a log file that the [store script](store-script.md) had renamed.

Stopping the first run showed a fault: the pool started the next job in place of each one that its shutdown hook had ended. `JobPoolTest` has that case.

## `RerunIT`'s `timed-wait`

A [review](test-review.md) suspected that its 40 ms timeout makes the expected exit status depend on timing. It does not: in a replay, `Future.get` and the poller's sleeps end only when the engine releases them,
and `PauseClock` compares their durations, not real time. Load only lengthens the recorded pause, which is already at least 120 ms. `backoff` differs because it waits in a `Selector`, on the real clock.
Twenty reruns at load averages of 41 to 80 all exited with 3, so the test is unchanged.
