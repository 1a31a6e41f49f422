package io.raceproof.agent.memory;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Charges the budget for objects that are too small and too frequent for a reservation each. It
 * keeps weak references to a random sample of them, and charges those that have survived a garbage
 * collection and have not ended. Thread-safe.
 */
public final class SampledAccount {
  private static final int SAMPLE_INTERVAL = 512;
  private static final int SAMPLES_PER_UPDATE = 16;

  /** The survivors among this many samples exceed the budget. */
  private static final int MAX_SAMPLE_COUNT = 2048;

  private final MemoryAccount account = new MemoryAccount();
  private final List<Sample> samples = new ArrayList<>();
  private final long maxYoungBytes;

  /** Cleared by the next garbage collection. */
  private WeakReference<Object> collectionMarker = new WeakReference<>(new Object());

  private long reservedBytes;
  private int addedSampleCount;
  private volatile boolean full;

  /** An object of the account. */
  public interface Member {
    /** Whether it is probably garbage, which a collection of the young generation may not find. */
    boolean hasEnded();

    /** Whether it counts before it has survived a garbage collection, unless it has ended. */
    default boolean isProbablyAlive() {
      return true;
    }
  }

  private static final class Sample extends WeakReference<Member> {
    final long bytes;
    boolean survivor;

    Sample(Member member, long bytes) {
      super(member);
      this.bytes = bytes;
    }
  }

  /** {@code maxYoungBytes} bounds the growth between two garbage collections. */
  public SampledAccount(long maxYoungBytes) {
    this.maxYoungBytes = maxYoungBytes;
  }

  /** Whether no further member may be added. */
  public boolean isFull() {
    return full;
  }

  public void addMember(Member member, int bytes) {
    if ((ThreadLocalRandom.current().nextInt() & (SAMPLE_INTERVAL - 1)) == 0) {
      addSample(new Sample(member, (long) bytes * SAMPLE_INTERVAL));
    }
  }

  /** Releases the members that have ended or were collected, and charges new survivors. */
  public synchronized void updateBalance() {
    boolean collected = collectionMarker.refersTo(null);
    if (collected) {
      collectionMarker = new WeakReference<>(new Object());
    }
    long survivorBytes = 0;
    long youngBytes = 0;
    int keptCount = 0;
    for (Sample sample : samples) {
      Member member = sample.get();
      if (member != null && !member.hasEnded()) {
        sample.survivor |= collected;
        survivorBytes += sample.survivor ? sample.bytes : 0;
        youngBytes += !sample.survivor && member.isProbablyAlive() ? sample.bytes : 0;
        samples.set(keptCount++, sample);
      }
    }
    samples.subList(keptCount, samples.size()).clear();
    full = !tryResize(survivorBytes) || youngBytes > maxYoungBytes;
  }

  private synchronized void addSample(Sample sample) {
    if (++addedSampleCount % SAMPLES_PER_UPDATE == 0 || collectionMarker.refersTo(null)) {
      updateBalance();
    }
    if (samples.size() < MAX_SAMPLE_COUNT) {
      samples.add(sample);
    }
  }

  /** Past the budget, it reserves at least half of what is left. */
  private boolean tryResize(long bytes) {
    if (bytes <= reservedBytes) {
      account.releaseBytes(reservedBytes - bytes);
      reservedBytes = bytes;
    }
    for (long added = bytes - reservedBytes; added > 0; added = added / 2 & -SAMPLE_INTERVAL) {
      if (account.tryReserveOptionalBytes(added)) {
        reservedBytes += added;
        break;
      }
    }
    return reservedBytes == bytes;
  }
}
