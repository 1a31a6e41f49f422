# A map change replayed the whole log, and found races waited for it

- **Found by:** the runs on many machines (X4 and T8 in [the list](../bug-status.md)).
- **How it showed:** Rebuilds took 300 s, and races from the seconds before a change reached the queue only then.
- **Cause and fix:** See [what a map change replays](../backfill.md).
- **Tests:** `BackfillTest`.
- **Cost:** Progress messages have one more field, and nothing is left out until all collectors send it. On a large log, a departed collector's witnesses are lost if they had waited for over 105 s and do not recur. `status` lists that time.
