package io.raceproof.replay.worker;

import com.sun.management.OperatingSystemMXBean;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.image.ImageStore;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.sandbox.testbed.MachineLoad;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a machine runs sandboxes.
 *
 * @param slotCount the number of sandboxes, each of which replays one job at a time
 * @param mayRunUnisolated must accept every catalog entry for any to run when {@code isolation} is
 *     {@code NONE}, because a service can then reach the network and the host's files
 * @param privatePaths lists the files and directories that a new sandbox must not read
 * @param images null if no catalog entry may name an image
 */
public record SandboxOptions(
    int slotCount,
    Path agentJar,
    Isolation isolation,
    Predicate<ServiceEntry> mayRunUnisolated,
    Duration jobTimeout,
    Supplier<List<Path>> privatePaths,
    @Nullable ImageStore images) {
  private static final int CORES_PER_SLOT = 2;
  private static final long MIN_SLOT_MEMORY_BYTES = 3L << 30;
  private static final int SERVICE_COUNT_PER_TIMEOUT = 6;

  public SandboxOptions {
    if (slotCount < 1) {
      throw new IllegalArgumentException("slotCount must be at least 1, found " + slotCount);
    }
  }

  /** Sizes the slots to this machine's cores and memory. */
  public static SandboxOptions createDefault(Path agentJar) {
    long slotCount =
        Math.min(
            Runtime.getRuntime().availableProcessors() / CORES_PER_SLOT,
            getMemoryBudgetBytes() / MIN_SLOT_MEMORY_BYTES);
    return new SandboxOptions(
        (int) Math.max(1, slotCount),
        agentJar.toAbsolutePath(),
        Isolation.detectAvailable(),
        entry -> false,
        Duration.ofMinutes(4),
        List::of,
        null);
  }

  public SandboxOptions withSlotCount(int count) {
    return new SandboxOptions(
        count, agentJar, isolation, mayRunUnisolated, jobTimeout, privatePaths, images);
  }

  public SandboxOptions withIsolation(Isolation kind) {
    return new SandboxOptions(
        slotCount, agentJar, kind, mayRunUnisolated, jobTimeout, privatePaths, images);
  }

  public SandboxOptions withUnisolatedFallback(Predicate<ServiceEntry> filter) {
    return new SandboxOptions(
        slotCount, agentJar, isolation, filter, jobTimeout, privatePaths, images);
  }

  public SandboxOptions withJobTimeout(Duration timeout) {
    return new SandboxOptions(
        slotCount, agentJar, isolation, mayRunUnisolated, timeout, privatePaths, images);
  }

  public SandboxOptions withPrivatePaths(Supplier<List<Path>> paths) {
    return new SandboxOptions(
        slotCount, agentJar, isolation, mayRunUnisolated, jobTimeout, paths, images);
  }

  public SandboxOptions withImages(ImageStore store) {
    return new SandboxOptions(
        slotCount, agentJar, isolation, mayRunUnisolated, jobTimeout, privatePaths, store);
  }

  /** A validation or a rerun starts all services of its requests, and its runs grow with them. */
  Duration computeJobTimeout(int serviceCount) {
    return jobTimeout
        .multipliedBy(Math.max(serviceCount, SERVICE_COUNT_PER_TIMEOUT))
        .dividedBy(SERVICE_COUNT_PER_TIMEOUT);
  }

  long getSlotMemoryBytes() {
    long budgetBytes = getMemoryBudgetBytes();
    return Math.max(Math.min(MIN_SLOT_MEMORY_BYTES, budgetBytes), budgetBytes / slotCount);
  }

  /**
   * A checkout of dozens of services exceeds a slot's share, and few jobs run all of one. A sandbox
   * cannot see how much of a container's limit is free, so there it keeps to its share.
   */
  long getBurstMemoryBytes() {
    return isLimitedByContainer()
        ? getSlotMemoryBytes()
        : Math.max(getSlotMemoryBytes(), getMemoryBudgetBytes() / 2);
  }

  /** Whether the machine has memory for a sandbox beyond {@link #slotCount}. */
  boolean hasMemoryForExtraSlot() {
    return !isLimitedByContainer() && MachineLoad.hasSpareMemory();
  }

  private static boolean isLimitedByContainer() {
    return getMemoryBudgetBytes() < MachineLoad.getTotalMemoryBytes() * 0.45;
  }

  /**
   * Half of the machine's memory or of the cgroup's limit: the rest is left to the node's other
   * roles.
   */
  private static long getMemoryBudgetBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        / 2;
  }
}
