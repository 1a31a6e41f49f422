# Kept candidates and report variants

## Problem

Release 0.1.0 asked for a declaration and then discarded the candidate, so answering did nothing until the race recurred. It also merged proofs
transitively and showed only the first: a double charge could hide behind a double cancellation.

## Decisions

- A verdict is stored with its inputs: the settings' hash, the builds and the ranks of the consulted readers. The leader compares them with the
  present every second. Reacting to change events instead would lose a reader that appears during the replay, and any event at a change of leader.
- The hash comes from the workers, not from the leader's file. Otherwise differing files would cause retries without end.
- Collectors push new sites with a cursor that a new leader resets. Sites stay out of Raft, and no slow collector is waited for.
- A retry uses the build that production now runs. On the recorded build, every deploy would replace a question with a digest mismatch.
- A later refutation of the same class used to clear `inconclusive`. For an anomaly it now causes one retry, and the question stays if that is undecided too.
- A variant is a whole report with a group id, so reruns, fixes and blobs needed no second implementation. A group keeps the intersection of its root causes.
- Version 1 log entries still merge transitively. Otherwise a controller that replays its log and one that loads a snapshot would disagree after an upgrade.
- Grouping every equal remedy would have merged unrelated failures under "run doctor". Only a line of configuration groups across key patterns.

## Result

With Spring Boot services on a busy machine, a lost update on `points:alice` was `low`. Eight seconds after the first payout request, which
was for another user, it was `high`. The race had occurred once.
