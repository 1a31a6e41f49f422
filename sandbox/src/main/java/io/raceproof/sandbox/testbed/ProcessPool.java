package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.sandbox.build.BuildSelector;
import io.raceproof.sandbox.build.ServiceBuild;
import io.raceproof.sandbox.testbed.ServiceProcess.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The service processes of one sandbox. Distinct origins always have distinct processes. Unassigned
 * processes stay warm until memory runs short. Thread-safe.
 */
public final class ProcessPool {
  /** The memory reserved for a process that has not started yet. */
  private static final long STARTING_PROCESS_BYTES = 256L << 20;

  /** Each instance of a service holds its own database connections. */
  private static final int MAX_PARALLEL_SET_COUNT = 5;

  private final BuildSelector builds;
  private final ClassSharing sharing;
  private final ServiceLauncher launcher;
  private final long memoryLimitBytes;
  private final long burstLimitBytes;

  /** By process key, least recently assigned first. */
  private final Map<Long, ServiceProcess> processes = new LinkedHashMap<>();

  /**
   * The processes that the current job has reserved for a later step. They may exceed the slot's
   * share.
   */
  private final Set<ServiceProcess> jobProcesses = new HashSet<>();

  private final Set<String> databaseServices = new HashSet<>();
  private Map<String, Set<String>> buildPaths = new HashMap<>();
  private final StartFailures startFailures = new StartFailures();
  private Map<Origin, Map<String, String>> overridesByOrigin = Map.of();
  private boolean discardedKilledProcess;
  private long nextProcessKey;
  private int gatePort;

  ProcessPool(TestbedSettings settings, BuildSelector builds) {
    this.builds = builds;
    sharing = new ClassSharing(settings);
    launcher = new ServiceLauncher(settings, sharing);
    memoryLimitBytes = settings.memoryLimitBytes();
    burstLimitBytes = settings.burstLimitBytes();
  }

  public ClassSharing getClassSharing() {
    return sharing;
  }

  /**
   * Returns whether a process failed that had class sharing options, which its service then loses.
   */
  synchronized boolean disableSharingAfterFailure() {
    boolean disabled = false;
    for (ServiceProcess process : listProcesses(ServiceProcess::hasFailed)) {
      disabled |= sharing.disableService(process.getService());
    }
    return disabled;
  }

  StartFailures getStartFailures() {
    return startFailures;
  }

  /** Discards the processes that have ended, including any that was killed while it was idle. */
  public synchronized void beginJob() {
    discardEndedProcesses();
    discardedKilledProcess = false;
  }

  /** From now on, the job's processes stay warm only within the slot's share of the memory. */
  public synchronized void endJob() {
    jobProcesses.clear();
  }

  /** Whether a signal from outside has ended a process since {@link #beginJob}. */
  public synchronized boolean hasKilledProcess() {
    return discardedKilledProcess || !listProcesses(ServiceProcess::wasKilledFromOutside).isEmpty();
  }

  private void discardEndedProcesses() {
    listProcesses(ServiceProcess::isHeldTooLong).forEach(ServiceProcess::kill);
    disableSharingAfterFailure();
    List<ServiceProcess> ended = listProcesses(process -> !process.isAlive());
    discardedKilledProcess |= ended.stream().anyMatch(ServiceProcess::wasKilledFromOutside);
    processes.values().removeAll(ended);
    ended.forEach(jobProcesses::remove);
  }

  /** Must precede the first launch. */
  synchronized void setGatePort(int gatePort) {
    this.gatePort = gatePort;
  }

  /** Unassigns each process whose settings no longer fit its origin. */
  synchronized void overrideSettings(Map<Origin, Map<String, String>> settingsByOrigin) {
    // A start that hung on other settings says nothing of the catalog's.
    overridesByOrigin.keySet().forEach(origin -> startFailures.removeFailure(origin.service()));
    overridesByOrigin = Map.copyOf(settingsByOrigin);
    for (ServiceProcess process : processes.values()) {
      Origin origin = process.getOrigin();
      if (origin != null && !canServe(process, origin)) {
        process.setOrigin(null);
      }
    }
  }

  private boolean canServe(ServiceProcess process, Origin origin) {
    return process.getService().equals(origin.service())
        && process.getBuild().equals(builds.selectBuild(origin))
        && process.getOverrides().equals(getOverrides(origin));
  }

  private Map<String, String> getOverrides(Origin origin) {
    return overridesByOrigin.getOrDefault(origin, Map.of());
  }

  /** Replaces all assignments. Processes that are not ready yet are left {@code STARTING}. */
  synchronized void assignProcesses(Collection<Origin> origins) {
    for (ServiceProcess process : processes.values()) {
      Origin origin = process.getOrigin();
      if (origin != null && !(origins.contains(origin) && canServe(process, origin))) {
        process.setOrigin(null);
      }
    }
    serveOrigins(origins, State.USED);
  }

  /** Gives a process that has served no request to each of {@code origins} that has none. */
  synchronized void assignFreshProcesses(Collection<Origin> origins) {
    serveOrigins(origins, State.FRESH);
  }

  /**
   * Gives each origin a process that has served no request. If that takes new processes, spares
   * start beside them as far as {@code idleCoreCount} and the memory limit allow.
   */
  synchronized void replaceUsedProcesses(Collection<Origin> origins, int idleCoreCount) {
    List<ServiceProcess> used =
        listProcesses(process -> process.getOrigin() != null && process.getState() == State.USED);
    long usedBytes = used.stream().mapToLong(new ProcessMemory()::getBytes).sum();
    used.forEach(ServiceProcess::kill);
    List<Origin> launched = serveOrigins(origins, State.FRESH);
    if (launched.isEmpty()) {
      return;
    }
    long bytesPerSet = Math.max(usedBytes, launched.size() * STARTING_PROCESS_BYTES);
    long setCount =
        Math.min(
            Math.min(MAX_PARALLEL_SET_COUNT, idleCoreCount / launched.size()),
            computeFreeBytes(new ProcessMemory()) / bytesPerSet);
    for (int setIndex = 1; setIndex < setCount; setIndex++) {
      launched.forEach(origin -> launchProcess(builds.selectBuild(origin), getOverrides(origin)));
    }
  }

  /**
   * Launches a {@code HELD} process for each assigned one that has been used and has no fresh
   * replacement, if the memory limit allows all of them.
   */
  synchronized void launchSpares() {
    discardEndedProcesses();
    List<ServiceProcess> spares =
        new ArrayList<>(
            listProcesses(
                process -> process.getOrigin() == null && process.getState() != State.USED));
    List<ServiceProcess> uncovered = new ArrayList<>();
    for (ServiceProcess used : listAssignedProcesses()) {
      if (used.getState() == State.USED) {
        spares.stream()
            .filter(
                spare ->
                    spare.getBuild().equals(used.getBuild())
                        && spare.getOverrides().equals(used.getOverrides()))
            .findFirst()
            .ifPresentOrElse(spares::remove, () -> uncovered.add(used));
      }
    }
    if (!uncovered.isEmpty()
        && evictProcesses(uncovered.stream().mapToLong(new ProcessMemory()::getBytes).sum())) {
      // No agent can register before this method returns.
      uncovered.forEach(used -> launchHeldProcess(used.getBuild(), used.getOverrides()));
    }
  }

  /** Unassigns the used processes, which stay warm, and returns them by their former origins. */
  synchronized Map<Origin, ServiceProcess> unassignUsedProcesses() {
    Map<Origin, ServiceProcess> used = new HashMap<>();
    for (ServiceProcess process : listAssignedProcesses()) {
      if (process.getState() == State.USED) {
        used.put(process.getOrigin(), process);
        process.setOrigin(null);
      }
    }
    return used;
  }

  /**
   * Gives {@code origin} its {@code previous} process again, if that is alive and unassigned, and
   * ends the substitute.
   */
  synchronized void restoreAssignment(Origin origin, ServiceProcess previous) {
    if (previous.isAlive() && previous.getOrigin() == null) {
      findProcess(origin)
          .ifPresent(
              substitute -> {
                substitute.setOrigin(null);
                substitute.kill();
              });
      previous.setOrigin(origin);
    }
  }

  /** Whether some service has fewer processes than {@code origins} need. */
  synchronized boolean needsLaunch(Collection<Origin> origins) {
    return !listMissingBuilds(origins).isEmpty();
  }

  /**
   * Launches a {@code HELD} process for each that {@code origins} lack, as far as the memory
   * allows, and keeps the warm ones of their builds.
   */
  synchronized void launchMissingProcesses(Collection<Origin> origins) {
    List<ServiceBuild> missing = listMissingBuilds(origins);
    Set<ServiceBuild> needed =
        origins.stream().map(builds::selectBuild).collect(Collectors.toSet());
    jobProcesses.addAll(listProcesses(process -> needed.contains(process.getBuild())));
    long freeBytes =
        getJobLimitBytes(MachineLoad.hasSpareMemory()) - evictOtherJobs(0, new ProcessMemory());
    missing.stream()
        .limit(Math.max(0, freeBytes / STARTING_PROCESS_BYTES))
        .forEach(build -> launchHeldProcess(build, Map.of()));
  }

  private List<ServiceBuild> listMissingBuilds(Collection<Origin> origins) {
    List<ServiceBuild> needed = new ArrayList<>(origins.stream().map(builds::selectBuild).toList());
    listProcesses(ServiceProcess::isAlive).forEach(process -> needed.remove(process.getBuild()));
    return needed;
  }

  /** Moves each origin to the next assigned process with its build and settings. */
  synchronized void rotateAssignments() {
    for (List<ServiceProcess> instances :
        listAssignedProcesses().stream()
            .collect(
                Collectors.groupingBy(
                    process -> List.of(process.getBuild(), process.getOverrides())))
            .values()) {
      Origin previous = instances.get(instances.size() - 1).getOrigin();
      for (ServiceProcess process : instances) {
        Origin current = process.getOrigin();
        process.setOrigin(previous);
        previous = current;
      }
    }
  }

  public synchronized void stopProcesses() {
    processes.values().forEach(ServiceProcess::kill);
  }

  /** Returns the number of processes launched so far. */
  public synchronized long countLaunches() {
    return nextProcessKey;
  }

  /** Returns a process of {@code service} that is ready or starting, and starts one if needed. */
  synchronized ServiceProcess obtainProcess(String service) {
    ServiceBuild build = builds.selectBuild(service);
    return listProcesses(other -> other.getBuild().equals(build) && other.isAlive()).stream()
        .filter(process -> process.getOverrides().isEmpty() && process.getState() != State.HELD)
        .max(Comparator.comparing(ServiceProcess::getState))
        .orElseGet(() -> launchProcess(build, Map.of()));
  }

  /** Returns the process whose agent sent {@code hello}, or empty if it has been discarded. */
  synchronized Optional<ServiceProcess> registerAgent(AgentMessage.Hello hello) {
    ServiceProcess process = processes.get(hello.processKey());
    if (process != null) {
      process.setHello(hello);
      addBuildPaths(process);
      builds.addProcess(process.getBuild(), hello);
      if (process.getBuild().image() == null) {
        sharing.addProcess(process, hello);
      }
    }
    return Optional.ofNullable(process);
  }

  /** Returns the ids of the child processes that are not assigned, starting or {@code involved}. */
  Set<Long> listUninvolvedProcessIds(List<ServiceProcess> involved) {
    return listProcesses(
            process -> process.getOrigin() == null && process.getState() != State.STARTING)
        .stream()
        .filter(process -> !involved.contains(process))
        .map(process -> process.getHandle().pid())
        .collect(Collectors.toSet());
  }

  ServiceProcess getProcess(Origin origin) {
    return findProcess(origin)
        .orElseThrow(() -> new IllegalArgumentException("no process is assigned to " + origin));
  }

  synchronized List<ServiceProcess> listProcesses(Predicate<ServiceProcess> filter) {
    return processes.values().stream().filter(filter).toList();
  }

  List<ServiceProcess> listAssignedProcesses() {
    return listProcesses(process -> process.getOrigin() != null);
  }

  public Set<String> listWarmServices() {
    return listProcesses(ServiceProcess::isAlive).stream()
        .map(ServiceProcess::getService)
        .collect(Collectors.toSet());
  }

  /** Returns the images that have a process. */
  public List<UnpackedImage> listRunningImages() {
    return listProcesses(ServiceProcess::isAlive).stream()
        .flatMap(process -> Stream.ofNullable(process.getBuild().image()))
        .toList();
  }

  /**
   * Returns by service the jars, class directories and scripts of the starts since the last call.
   */
  public synchronized Map<String, Set<String>> takeBuildPaths() {
    Map<String, Set<String>> taken = buildPaths;
    buildPaths = new HashMap<>();
    return taken;
  }

  private void addBuildPaths(ServiceProcess process) {
    buildPaths
        .computeIfAbsent(process.getService(), service -> new HashSet<>())
        .addAll(process.listBuildPaths());
  }

  synchronized void addDatabaseService(String service) {
    databaseServices.add(service);
  }

  synchronized boolean hasOpenedDatabase(String service) {
    return databaseServices.contains(service);
  }

  /** Ends the processes of {@code service}, and forgets its failures. */
  synchronized void discardService(String service) {
    listProcesses(process -> process.getService().equals(service)).forEach(ServiceProcess::kill);
    discardEndedProcesses();
    startFailures.removeFailure(service);
    sharing.enableService(service);
  }

  /** Ends unassigned processes, then the largest one, while the sandbox exceeds its limits. */
  public void enforceMemoryLimit() {
    enforceMemoryLimit(MachineLoad.hasSpareMemory());
  }

  synchronized void enforceMemoryLimit(boolean machineHasSpareMemory) {
    long limitBytes = getJobLimitBytes(machineHasSpareMemory);
    if (!evictProcesses(0, limitBytes)) {
      processes.values().stream()
          .max(Comparator.comparingLong(new ProcessMemory()::getBytes))
          .ifPresent(
              process ->
                  process.kill(
                      "was ended because the sandbox exceeded its memory limit of "
                          + (limitBytes >> 20)
                          + " MiB",
                      "lower the service's heap size or `--sandbox-slots`"));
    }
  }

  private long getJobLimitBytes(boolean machineHasSpareMemory) {
    return machineHasSpareMemory ? burstLimitBytes : memoryLimitBytes;
  }

  private boolean evictProcesses(long neededBytes) {
    return evictProcesses(neededBytes, getJobLimitBytes(MachineLoad.hasSpareMemory()));
  }

  /**
   * Ends unassigned processes until {@code neededBytes} of {@code jobLimitBytes} are free, and
   * returns whether they are.
   */
  private boolean evictProcesses(long neededBytes, long jobLimitBytes) {
    ProcessMemory memory = new ProcessMemory();
    long maxUsedBytes = jobLimitBytes - neededBytes;
    return endUnassigned(
            jobProcesses::contains, evictOtherJobs(neededBytes, memory), maxUsedBytes, memory)
        <= maxUsedBytes;
  }

  /** Frees {@code neededBytes} of the slot's share if it can, and returns the bytes in use. */
  private long evictOtherJobs(long neededBytes, ProcessMemory memory) {
    return endUnassigned(
        process -> !jobProcesses.contains(process),
        memoryLimitBytes - computeFreeBytes(memory),
        memoryLimitBytes - neededBytes,
        memory);
  }

  /** Ends processes while over {@code maxUsedBytes} are in use, and returns the bytes in use. */
  private long endUnassigned(
      Predicate<ServiceProcess> filter, long usedBytes, long maxUsedBytes, ProcessMemory memory) {
    for (ServiceProcess process : listProcesses(filter.and(each -> each.getOrigin() == null))) {
      if (usedBytes > maxUsedBytes) {
        usedBytes -= memory.getBytes(process);
        process.kill();
      }
    }
    return usedBytes;
  }

  private long computeFreeBytes(ProcessMemory memory) {
    return memoryLimitBytes - processes.values().stream().mapToLong(memory::getBytes).sum();
  }

  /** Reuses processes up to {@code latestState}, and returns the origins that needed a new one. */
  private List<Origin> serveOrigins(Collection<Origin> origins, State latestState) {
    discardEndedProcesses();
    List<Origin> unserved = new ArrayList<>();
    for (Origin origin : origins) {
      if (findProcess(origin).isEmpty() && !assignWarmProcess(origin, latestState)) {
        unserved.add(origin);
      }
    }
    if (!unserved.isEmpty()) {
      evictProcesses(unserved.size() * STARTING_PROCESS_BYTES);
    }
    unserved.forEach(
        origin ->
            launchProcess(builds.selectBuild(origin), getOverrides(origin)).setOrigin(origin));
    return unserved;
  }

  /** Prefers a used process, which leaves fresh ones for restarts. */
  private boolean assignWarmProcess(Origin origin, State latestState) {
    Optional<Map.Entry<Long, ServiceProcess>> warm =
        processes.entrySet().stream()
            .filter(entry -> entry.getValue().getOrigin() == null)
            .filter(entry -> entry.getValue().getState().compareTo(latestState) <= 0)
            .filter(entry -> canServe(entry.getValue(), origin))
            .max(Comparator.comparing(entry -> entry.getValue().getState()))
            .map(Map.Entry::copyOf);
    warm.ifPresent(
        entry -> {
          processes.remove(entry.getKey());
          processes.put(entry.getKey(), entry.getValue());
          entry.getValue().setOrigin(origin);
          entry.getValue().resumeStartup();
        });
    return warm.isPresent();
  }

  private void launchHeldProcess(ServiceBuild build, Map<String, String> overrides) {
    ServiceProcess process = launchProcess(build, overrides);
    process.holdStartup();
    jobProcesses.add(process);
  }

  private ServiceProcess launchProcess(ServiceBuild build, Map<String, String> overrides) {
    startFailures.requireNoRecentFailure(build);
    long processKey = nextProcessKey++;
    ServiceProcess process = launcher.launchProcess(build, overrides, processKey, gatePort);
    processes.put(processKey, process);
    addBuildPaths(process);
    return process;
  }

  private Optional<ServiceProcess> findProcess(Origin origin) {
    return listProcesses(process -> origin.equals(process.getOrigin())).stream().findFirst();
  }
}
