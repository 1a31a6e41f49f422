# One surplus code in a pool was reported

- **Found by** the blind sets as a kind, and reproduced by the tester of false reports, a model.
- **How it showed.** Two equal requests each topped a pool up to its minimum, and the surplus code was reported.
- **Cause.** A silent check whose cell ended as after no serial order was a harm, whether or not anything read it.
- **Fix.** A surplus generated element of equal requests raises a doubt if no other endpoint reads its key.
- **Failed attempts.** The first fix matched only a list's entries, and the original case, a set, was still reported. Doubting every surplus that no known reader acts on cleared no flow of corpus set 6, and was removed: the consumers of `distinctusage`, `incidentgrouping`, `signingkeys` and `warmpool` pass it, but a page lists each duplicate, as it lists a duplicated favorite. 14 of that set's correct flows were still reported in one run of the 16 suspected ones.
- **Cost.** A pool whose surplus some reader shows is still reported `low`: no experiment tells a minimum from a maximum. The wider kind, unseen correct code, stays open.
- **Test.** "A pool that nothing reads is topped up twice" and its variant with a set, in `SplitScenarios`.
