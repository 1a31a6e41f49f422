# One surplus code in a pool was reported

- **Found by** the blind sets as a kind, and reproduced by the tester of false reports, a model.
- **How it showed.** Two equal requests each topped a pool up to its minimum, and the surplus code was reported.
- **Cause.** A silent check whose cell ended as after no serial order was a harm, whether or not anything read it.
- **Fix.** A surplus generated element of equal requests raises a doubt if no other endpoint reads its key.
- **Cost.** A pool with a recorded consumer is still reported `low`: no experiment tells a minimum from a maximum. The wider kind, unseen correct code, stays open.
- **Test.** "A pool that nothing reads is topped up twice" in `SplitScenarios`.
