package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.io.ProcessTrees;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** One measurement of the private resident memory of this process's children. Immutable. */
final class ProcessMemory {
  /** Includes each child's descendants. */
  private final Map<Long, Long> bytesByChildId = new HashMap<>();

  /** Lists the descendants once, because each listing reads every process of the sandbox. */
  ProcessMemory() {
    ProcessHandle.current()
        .descendants()
        .forEach(
            process ->
                bytesByChildId.merge(
                    findChildId(process), ProcessTrees.readResidentBytes(process), Long::sum));
  }

  long getBytes(ServiceProcess process) {
    return bytesByChildId.getOrDefault(process.getHandle().pid(), 0L);
  }

  private static long findChildId(ProcessHandle descendant) {
    Optional<ProcessHandle> parent = descendant.parent();
    return parent.isEmpty() || parent.get().pid() == ProcessHandle.current().pid()
        ? descendant.pid()
        : findChildId(parent.get());
  }
}
