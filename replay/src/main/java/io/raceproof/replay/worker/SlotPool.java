package io.raceproof.replay.worker;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A worker's open sandboxes. One that minimizes a proof or has yielded does not count against the
 * slot count, for up to half of the slots, so the next race need not wait for it. The sandboxes
 * beyond that limit stay warm while jobs wait and memory is spare. Thread-safe.
 */
final class SlotPool {
  /** A validation starts many processes at once, and so uses the cores of this many slots. */
  private static final int SLOTS_PER_PROOF = 4;

  private final int slotCount;
  private final Supplier<Sandbox> slotFactory;
  private final BooleanSupplier spareMemory;
  private final Set<Sandbox> openSlots = new HashSet<>();

  /** Those that minimize a proof or have yielded. */
  private final Set<Sandbox> backgroundSlots = new HashSet<>();

  /** The others that replay an anomaly which is not likely harmless. */
  private final Set<Sandbox> provingSlots = new HashSet<>();

  /** These count against the limit until their jobs have ended. */
  private final Set<Sandbox> discardedSlots = new HashSet<>();

  /** Most recently used first. */
  private final Deque<Sandbox> idleSlots = new ArrayDeque<>();

  private long returnCount;

  /** {@code spareMemory} tells whether a sandbox beyond {@code slotCount} would fit. */
  SlotPool(int slotCount, Supplier<Sandbox> slotFactory, BooleanSupplier spareMemory) {
    this.slotCount = slotCount;
    this.slotFactory = slotFactory;
    this.spareMemory = spareMemory;
    Stream.generate(slotFactory).limit(slotCount).forEach(idleSlots::add);
    openSlots.addAll(idleSlots);
  }

  /** Returns whether {@link #takeSlot} may be called, after waiting up to {@code timeout}. */
  synchronized boolean awaitSlot(Duration timeout) throws InterruptedException {
    return awaitCondition(
        () ->
            countSlots() - idleSlots.size() < computeSlotLimit()
                && (!idleSlots.isEmpty() || spareMemory.getAsBoolean()),
        timeout);
  }

  private synchronized boolean awaitCondition(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      long remainingMillis = Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
      if (remainingMillis <= 0) {
        return false;
      }
      wait(remainingMillis);
    }
    return true;
  }

  /** Takes the idle slot whose warm services rank highest, or opens a new one if none is idle. */
  synchronized Sandbox takeSlot(Comparator<Set<String>> warmServiceOrder) {
    Sandbox selected =
        idleSlots.stream()
            .max(Comparator.comparing(Sandbox::getWarmServices, warmServiceOrder))
            .orElseGet(slotFactory);
    idleSlots.remove(selected);
    openSlots.add(selected);
    return selected;
  }

  /** Waits up to {@code timeout} for a slot to end its job, which may make other jobs leasable. */
  synchronized void awaitReturn(Duration timeout) throws InterruptedException {
    long previousCount = returnCount;
    awaitCondition(() -> returnCount != previousCount, timeout);
  }

  synchronized void markProving(Sandbox slot) {
    provingSlots.add(slot);
  }

  synchronized void markMinimizing(Sandbox slot) {
    moveToBackground(slot);
  }

  /**
   * Waits up to {@code timeout} while likely proofs need the cores. A job waits only once, and only
   * if another sandbox can replace {@code slot} meanwhile.
   */
  synchronized void yieldSlot(Sandbox slot, Duration timeout) throws InterruptedException {
    if (moveToBackground(slot)
        && backgroundSlots.size() <= slotCount / 2
        && spareMemory.getAsBoolean()) {
      awaitCondition(
          () ->
              provingSlots.size() < Math.max(1, slotCount / SLOTS_PER_PROOF)
                  || !openSlots.contains(slot),
          timeout);
    }
  }

  /** Returns false if {@code slot} was there already. */
  private boolean moveToBackground(Sandbox slot) {
    provingSlots.remove(slot);
    notifyAll();
    return backgroundSlots.add(slot);
  }

  /** Notes that {@code slot} has ended its job, whether or not it gets another. */
  synchronized void finishJob(Sandbox slot) {
    backgroundSlots.remove(slot);
    provingSlots.remove(slot);
    notifyAll();
  }

  /**
   * Makes {@code slot} idle, or a replacement if it was discarded. Closes it instead if the other
   * slots fill the limit and no memory is spare.
   */
  void returnSlot(Sandbox slot) {
    synchronized (this) {
      boolean open = openSlots.remove(slot);
      discardedSlots.remove(slot);
      returnCount++;
      notifyAll();
      if (countSlots() < computeSlotLimit() || (open && spareMemory.getAsBoolean())) {
        Sandbox idle = open ? slot : slotFactory.get();
        openSlots.add(idle);
        idleSlots.addFirst(idle);
        return;
      }
    }
    slot.close();
  }

  /** Closes the least recently used idle slots beyond the limit. */
  void closeSurplusSlots() {
    List<Sandbox> surplus = new ArrayList<>();
    synchronized (this) {
      while (countSlots() > computeSlotLimit() && !idleSlots.isEmpty()) {
        Sandbox slot = idleSlots.removeLast();
        openSlots.remove(slot);
        surplus.add(slot);
      }
    }
    surplus.forEach(Sandbox::close);
  }

  /** Closes the busy {@code slot}, which must still be returned. */
  void discardSlot(Sandbox slot) {
    synchronized (this) {
      openSlots.remove(slot);
      backgroundSlots.remove(slot);
      discardedSlots.add(slot);
      notifyAll();
    }
    slot.close();
  }

  synchronized boolean isOpen(Sandbox slot) {
    return openSlots.contains(slot);
  }

  synchronized List<Sandbox> listOpenSlots() {
    return List.copyOf(openSlots);
  }

  /** Lists the services that the idle slots have running. */
  synchronized Set<String> listWarmServices() {
    return idleSlots.stream()
        .flatMap(slot -> slot.getWarmServices().stream())
        .collect(Collectors.toSet());
  }

  private int countSlots() {
    return openSlots.size() + discardedSlots.size();
  }

  private int computeSlotLimit() {
    return slotCount + Math.min(backgroundSlots.size(), slotCount / 2);
  }
}
