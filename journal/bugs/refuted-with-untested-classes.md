# A signature is `refuted` although a class was never decided

- **Found by** the design review.
- **Shown by** the tests below: a class that was deferred and then shed, and a fourth inconclusive class after the other three were refuted. Behind a backlog, no refuted class was ever replayed again.
- **Cause.** `refuted` was the state when nothing else was known. Deferred classes existed only in the leader's memory, and an inconclusive verdict only in one of three kept candidates.
  Resamples were admitted only while fewer than four jobs per slot were queued, and got only idle slots.
- **Fix.** The leader commits `MarkUntested` for newly deferred classes once per second, and the signature is `incomplete` until each has a verdict. A signature without a candidate has no finding,
  so its marks wait in a table of 100,000. `MarkIncomplete` did not fit, because it needs the traces. A displaced inconclusive candidate marks its class.
  Four resamples per slot may wait beside any backlog, and they get one lease in 20. A share of the admissions alone would have left them in the queue.
- **Test.** `UntestedClassTest`.
- **Cost.** State format 5. Behind a backlog many signatures are `incomplete` that were `refuted`, and past 128 deferred classes they stay so.
  A mark is lost if the leader fails within a second of the deferral and the class is never offered again.
