package io.raceproof.benchmarks.agent;

/**
 * What one agent adds to the bare service, in microseconds per request.
 *
 * @param exportMicros the part of {@code cpuMicros} on the agent's own threads
 * @param compilerShare the JIT compiler's share of the service's CPU time, which {@code cpuMicros}
 *     omits
 * @param batchBytes what Raceproof's agent sends for each request
 */
record Overhead(
    String name,
    Estimate cpuMicros,
    Estimate p99Micros,
    double exportMicros,
    double compilerShare,
    long batchBytes) {
  static Overhead of(Variant.Result variant, Variant.Result bare, Dependencies dependencies) {
    CpuUsage usage = variant.meanUsage();
    return new Overhead(
        variant.name(),
        Estimate.ofDifference(variant.cpuMicros(), bare.cpuMicros()),
        Estimate.ofDifference(variant.p99Micros(), bare.p99Micros()),
        usage.exportMicros(),
        Math.round(1000 * usage.compilerMicros() / usage.totalMicros()) / 1000.0,
        dependencies.getBatchBytes(variant.name()) / variant.sentRequestCount());
  }
}
