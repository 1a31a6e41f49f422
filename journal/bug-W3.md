# One surplus code in a pool was reported

- **Found by** the blind sets as a kind, and reproduced by the tester of false reports, a model.
- **How it showed.** Two equal requests each topped a pool up to its minimum, and the surplus code was reported.
- **Cause.** A silent check whose cell ended as after no serial order was a harm, whether or not anything read it.
- **Fix.** A surplus generated element of equal requests raises a doubt if no other endpoint reads its key.
- **Failed attempts.** The first fix matched only a list's entries, and the original case, a set, was still reported. Doubting every surplus that no known reader acts on cleared no flow of corpus set 6, and was removed: the consumers of `distinctusage`, `incidentgrouping`, `signingkeys` and `warmpool` pass it, but a page lists each duplicate, as it lists a duplicated favorite. 14 of that set's correct flows were still reported in one run of the 16 suspected ones.
- **Wider fix.** Corpus set 6 had 14 false reports. `ToleratedRaces` now raises a doubt in three cases, each decided by runs:
  an added record that a job or a writing request reads, by which no probe decides and on which no reader fails; a surplus that another endpoint caps or consumes with the output of a serial order;
  and a shared choice that later requests get in turn. A repeated request with other ids now draws its own UUIDs. Before, its insert failed, which looked like a value that is never handed out again.
- **Cost.** Doubting every silent duplicate lost planted bugs of `RedisReplayIT` and `SqlReplayIT`, which have no reader, so the doubt needs a consumer. A duplicated favorite that a removal reads is `inconclusive` until its keys are declared. No planted bug of sets 1, 2, 3 or 6 was lost. Set 6 is not blind for these rules.
- **Still open.** `lamportnotes`, `openbatches` and, in some runs, `danglingwatcher`, `rewoundcheckpoint` and `observedremove`. Their runs equal those of a duplicated invoice number, a second payout, a stale cache fill, a lost update and mixed writes. `distinctusage`, `signingkeys` and `regionalgossip` are `low` reports again since the doubt needs a consumer; their readers were not examined.
- **Test.** "A pool that nothing reads is topped up twice" and its variant with a set, in `SplitScenarios`, and `ToleratedRaceTest`.
