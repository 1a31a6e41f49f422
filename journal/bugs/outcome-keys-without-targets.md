# Outcome keys of 16e159c7 have no targets

[Targets](decision-covers-another-host.md) were added to an outcome's key with one rule for older data: a key without them stands for any. The rule was applied in some lookups and not in others, and also to decisions that did not exist yet.

- **Found by:** a model tester, in `fcc82b30` (releases-1 to releases-3 in [the list](../bug-status.md)), during [upgrades from the four releases](../release-upgrades.md).
- **Test:** `EarlierOutcomeKeyTest`. Four of its tests failed before the fixes, and the others guard against the fixes' own risks.

## A new decision on an old report covered every host (releases-3)

- **How it showed:** After the upgrade, the owner accepted an old report of duplicate loyalty points. Four double card charges at another host then stayed `benign`.
- **Cause:** The decision was stored under the report's key, which had no targets. The card's proof also counted as the same variant, and replaced the report's own.
- **Fix:** `ShownTargets` completes such a key with the hosts that the report's summary and question name, which is what its owner sees. A new decision is stored under the completed key, as is an acceptance that replaces an old `bug`. A proof without those hosts is another variant.
- **Options, none of them built:** Replaying every report at the upgrade leaves the decisions before that replay unprotected, and fills the queue. Rewriting the stored keys changes every listed `outcome_id` at once. The proof's blob has all differing calls, but a state transition cannot read blobs.
- **Cost:** If the outcome has a further host that the text does not name, its next proof asks again.
- **Open:** A report whose text names no host keeps its key, so a new decision covers every host and key word. The stored report does not tell it from a new one whose key word was omitted on purpose (`unnamed-target`).

## A posted outcome id got 404 (releases-2)

- **How it showed:** A client answered a post of 16e159c7 after the upgrade and a replay.
- **Cause:** The new proof replaced the report's, and its targets changed the id.
- **Fix:** A report stores that it gained its targets (`targets_added`, in format 5), and then answers to both ids. The decision is stored under the current key, and is ordered among the commands on both ids.
- **Rejected:** Matching the old id against every key without its targets would let the points' id accept the cards.

## An entry without `targets` did not override a stored decision (releases-1)

- **How it showed:** A double charge stayed `benign` although an entry with 16e159c7's four keys said `bug`, and `decide` could contradict the entry.
- **Cause:** The lookup tried both sources for the exact key before either for the key without targets.
- **Fix:** `Configuration.findDecision` tries both keys, before any stored decision. The finding's state, the refusal of `decide` and the list of decisions all use it.
