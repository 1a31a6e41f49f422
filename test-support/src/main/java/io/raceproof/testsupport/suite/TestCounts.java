package io.raceproof.testsupport.suite;

/**
 * The results of tests. A class or method that fails or is skipped before its tests start counts as
 * one test.
 */
record TestCounts(long passed, long failed, long skipped) {
  static final TestCounts NONE = new TestCounts(0, 0, 0);

  static TestCounts parseLine(String line) {
    String[] fields = line.split(" ", -1);
    return new TestCounts(
        Long.parseLong(fields[0]), Long.parseLong(fields[2]), Long.parseLong(fields[4]));
  }

  TestCounts plus(TestCounts other) {
    return new TestCounts(passed + other.passed, failed + other.failed, skipped + other.skipped);
  }

  @Override
  public String toString() {
    return passed + " passed, " + failed + " failed, " + skipped + " skipped";
  }
}
