package io.raceproof.replay.worker;

import java.time.Duration;
import java.util.ArrayDeque;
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
 * A worker's open sandboxes. One that minimizes a proof does not count against the slot count, for
 * up to half of the slots, so the next race need not wait for it. Thread-safe.
 */
final class SlotPool {
  private final int slotCount;
  private final Supplier<Sandbox> slotFactory;
  private final BooleanSupplier spareMemory;
  private final Set<Sandbox> openSlots = new HashSet<>();
  private final Set<Sandbox> minimizingSlots = new HashSet<>();

  /** These count against the limit until their jobs have ended. */
  private final Set<Sandbox> discardedSlots = new HashSet<>();

  /** Most recently used first. */
  private final Deque<Sandbox> idleSlots = new ArrayDeque<>();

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
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (idleSlots.isEmpty() && (isFull() || !spareMemory.getAsBoolean())) {
      long remainingMillis = Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
      if (remainingMillis <= 0) {
        return false;
      }
      wait(remainingMillis);
    }
    return true;
  }

  /** Takes the idle slot with the most warm {@code services}, or else opens a new one. */
  synchronized Sandbox takeSlot(Set<String> services) {
    Sandbox selected =
        idleSlots.stream()
            .max(
                Comparator.comparingLong(
                    slot -> slot.getWarmServices().stream().filter(services::contains).count()))
            .orElseGet(slotFactory);
    idleSlots.remove(selected);
    openSlots.add(selected);
    return selected;
  }

  synchronized void markMinimizing(Sandbox slot) {
    minimizingSlots.add(slot);
    notifyAll();
  }

  /** Notes that {@code slot} has ended its job, whether or not it gets another. */
  synchronized void finishJob(Sandbox slot) {
    minimizingSlots.remove(slot);
  }

  /**
   * Makes {@code slot} idle, or a replacement if it was discarded. Closes it instead if the other
   * slots fill the limit.
   */
  void returnSlot(Sandbox slot) {
    synchronized (this) {
      boolean open = openSlots.remove(slot);
      discardedSlots.remove(slot);
      if (!isFull()) {
        Sandbox idle = open ? slot : slotFactory.get();
        openSlots.add(idle);
        idleSlots.addFirst(idle);
        notifyAll();
        return;
      }
    }
    slot.close();
  }

  /** Closes the busy {@code slot}, which must still be returned. */
  void discardSlot(Sandbox slot) {
    synchronized (this) {
      openSlots.remove(slot);
      minimizingSlots.remove(slot);
      discardedSlots.add(slot);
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

  private boolean isFull() {
    return openSlots.size() + discardedSlots.size()
        >= slotCount + Math.min(minimizingSlots.size(), slotCount / 2);
  }
}
