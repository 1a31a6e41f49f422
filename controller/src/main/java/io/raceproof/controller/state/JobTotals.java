package io.raceproof.controller.state;

/**
 * Sums over the queued jobs.
 *
 * @param byteCount the size of the candidates that only jobs refer to
 * @param overflowCount the jobs for which {@link Job#isInOverflow} holds
 * @param harmlessCount the likely harmless jobs outside the overflow
 * @param resampleCount the jobs that repeat a class with a verdict
 */
public record JobTotals(
    int jobCount,
    long byteCount,
    int overflowCount,
    long overflowByteCount,
    int harmlessCount,
    long harmlessByteCount,
    int repeatedAnomalyCount,
    int rerunCount,
    int resampleCount) {
  static final JobTotals EMPTY = new JobTotals(0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** {@code sign} is 1 to add {@code job} and -1 to remove it. */
  JobTotals withJob(Job job, int sign) {
    long bytes = job.priority() == Priority.RERUN ? 0 : (long) sign * job.candidate().byteCount();
    boolean overflow = job.isInOverflow();
    boolean harmless = !overflow && job.hints().likelyHarmless();
    return new JobTotals(
        jobCount + sign,
        byteCount + bytes,
        overflowCount + (overflow ? sign : 0),
        overflowByteCount + (overflow ? bytes : 0),
        harmlessCount + (harmless ? sign : 0),
        harmlessByteCount + (harmless ? bytes : 0),
        repeatedAnomalyCount + (job.priority() == Priority.REPEATED_ANOMALY ? sign : 0),
        rerunCount + (job.priority() == Priority.RERUN ? sign : 0),
        resampleCount + (job.priority() == Priority.RESAMPLE && !job.untested() ? sign : 0));
  }
}
