# A constraint that is under a minute old is missed

- **Found by** the author of the constraint check as a risk, and reproduced by the tester of false reports, both models.
- **How it shows.** A busy writer's table gets a unique index, and two requests race within the minute. The sandbox lacks the index, and a `predicted` duplicate is reported. The race was real until the index was created.
- **Cause.** A write carries the constraints of the agent's last catalog read, and a busy writer reads once a minute.
- **Still open.** No fix was built. An exact one needs a catalog read after the race, and each design for that has a cost:

| Design | Cost |
|---|---|
| Hold a write's events until the next read | A minute of events exceeds the agent's memory budget |
| Doubt every write whose constraints were read before it | Almost every predicted race of a busy writer stays `inconclusive` |
| The agent publishes each change, and a proof waits for the next read | A new kind of event, and a delay of up to a minute in the replay queue. This is the one to try |

- **Test.** The cases `youngindex` and `postgres_young_index`, which are expected to fail.
