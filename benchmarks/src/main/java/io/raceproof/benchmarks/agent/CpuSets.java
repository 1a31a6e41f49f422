package io.raceproof.benchmarks.agent;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Divides the CPUs that this JVM may use between the measured service and its load. */
record CpuSets(BigInteger allowedMask, BigInteger serviceMask) {
  static final int SERVICE_CPU_COUNT = 2;

  static CpuSets readAllowed() throws IOException {
    BigInteger allowedMask = BigInteger.ZERO;
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith("Cpus_allowed:")) {
        allowedMask = new BigInteger(line.replaceAll(".*:|[\\s,]", ""), 16);
      }
    }
    BigInteger serviceMask = allowedMask;
    while (serviceMask.bitCount() > SERVICE_CPU_COUNT) {
      serviceMask = serviceMask.clearBit(serviceMask.getLowestSetBit());
    }
    return new CpuSets(allowedMask, serviceMask);
  }

  void pinToServiceCpus(ProcessHandle process) throws IOException, InterruptedException {
    setAffinity(process, serviceMask);
  }

  /** With no other CPU, the load shares the service's. */
  void pinToLoadCpus(ProcessHandle process) throws IOException, InterruptedException {
    setAffinity(
        process, allowedMask.equals(serviceMask) ? allowedMask : allowedMask.andNot(serviceMask));
  }

  void unpinProcess(ProcessHandle process) throws IOException, InterruptedException {
    setAffinity(process, allowedMask);
  }

  private static void setAffinity(ProcessHandle process, BigInteger mask)
      throws IOException, InterruptedException {
    List<String> command =
        List.of("taskset", "-ap", mask.toString(16), Long.toString(process.pid()));
    int exitCode = ServerProcess.startProcess(command).waitFor();
    if (exitCode != 0) {
      throw new IOException(command + " exited with code " + exitCode);
    }
  }
}
