package io.raceproof.sandbox.quiescence;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * This process and its descendants, except the owning thread. Confined to the thread that created
 * it.
 */
final class ProcessTree extends ScanGroup<KernelProcess> {
  private static final long UNRELATED = -1;

  /** For each process id, the id of its ancestor that is a child of this process. */
  private final Map<Long, Long> rootIds = new HashMap<>();

  private Set<Long> excludedRootIds = Set.of();

  ProcessTree(Scan scan) throws IOException {
    super(scan);
    long ownId = ProcessHandle.current().pid();
    KernelProcess ownProcess = new KernelProcess(ownId, ownId, scan);
    ownProcess.ignoreThread(
        Long.parseLong(ProcFile.PROC.resolve("thread-self").toRealPath().getFileName().toString()));
    members.add(ownProcess);
  }

  void setExcludedProcesses(Set<Long> childProcessIds) {
    if (!childProcessIds.equals(excludedRootIds)) {
      excludedRootIds = childProcessIds;
      listMembers();
      invalidateListing();
    }
  }

  /** Makes the next scan begin with all threads of process {@code rootId} and its descendants. */
  void markWoken(long rootId) {
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).getRootId() == rootId) {
        members.get(index).markWoken();
        moveToFront(index);
      }
    }
  }

  List<KernelThread> listThreads() {
    return members.stream().flatMap(process -> process.members.stream()).toList();
  }

  @Override
  Activity checkMember(KernelProcess process) {
    return process.checkActivity();
  }

  @Override
  void listMembers() {
    Set<Long> ids = ProcFile.listIds(ProcFile.PROC);
    rootIds.keySet().retainAll(ids);
    ids.removeIf(
        id -> {
          long rootId = rootIds.computeIfAbsent(id, ProcessTree::findRootId);
          return rootId == UNRELATED || excludedRootIds.contains(rootId);
        });
    for (var processes = members.iterator(); processes.hasNext(); ) {
      KernelProcess process = processes.next();
      if (!ids.remove(process.getId())) {
        process.close();
        processes.remove();
      }
    }
    for (long id : ids) {
      members.add(0, new KernelProcess(id, rootIds.getOrDefault(id, id), scan));
    }
  }

  private static long findRootId(long processId) {
    long rootId = processId;
    Optional<ProcessHandle> process = ProcessHandle.of(rootId);
    while (process.isPresent() && process.get().pid() != ProcessHandle.current().pid()) {
      rootId = process.get().pid();
      process = process.get().parent();
    }
    return process.isPresent() ? rootId : UNRELATED;
  }
}
