package io.raceproof.agent.callsite;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.event.ConsumedValue.Source;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * Replaces the application's draws of random values; see {@link Replacements}. A recorded value is
 * the draw's result. A value that replay derives is mapped into the draw's range.
 */
public final class RandomCalls {

  private RandomCalls() {}

  public static UUID randomUUID(int caller) {
    UUID real = UUID.randomUUID();
    long high = Tracer.consumeValue(Source.UUID_BITS, caller, real.getMostSignificantBits());
    long low = Tracer.consumeValue(Source.UUID_BITS, caller, real.getLeastSignificantBits());
    return new UUID(high, low);
  }

  public static double random(int caller) {
    return nextDouble(ThreadLocalRandom.current(), caller);
  }

  public static boolean nextBoolean(RandomGenerator generator, int caller) {
    return (consumeBits(generator, generator.nextBoolean() ? 1 : 0, caller) & 1) != 0;
  }

  public static int nextInt(RandomGenerator generator, int caller) {
    return (int) consumeBits(generator, generator.nextInt(), caller);
  }

  public static int nextInt(RandomGenerator generator, int bound, int caller) {
    return (int) fitLong(consumeBits(generator, generator.nextInt(bound), caller), 0, bound);
  }

  public static int nextInt(RandomGenerator generator, int origin, int bound, int caller) {
    return (int)
        fitLong(consumeBits(generator, generator.nextInt(origin, bound), caller), origin, bound);
  }

  public static long nextLong(RandomGenerator generator, int caller) {
    return consumeBits(generator, generator.nextLong(), caller);
  }

  public static long nextLong(RandomGenerator generator, long bound, int caller) {
    return fitLong(consumeBits(generator, generator.nextLong(bound), caller), 0, bound);
  }

  public static long nextLong(RandomGenerator generator, long origin, long bound, int caller) {
    return fitLong(
        consumeBits(generator, generator.nextLong(origin, bound), caller), origin, bound);
  }

  public static float nextFloat(RandomGenerator generator, int caller) {
    return Math.min(
        Math.nextDown(1f), (float) consumeDouble(generator, generator.nextFloat(), 0, 1, caller));
  }

  public static double nextDouble(RandomGenerator generator, int caller) {
    return consumeDouble(generator, generator.nextDouble(), 0, 1, caller);
  }

  public static double nextDouble(RandomGenerator generator, double bound, int caller) {
    return consumeDouble(generator, generator.nextDouble(bound), 0, bound, caller);
  }

  public static double nextDouble(
      RandomGenerator generator, double origin, double bound, int caller) {
    return consumeDouble(generator, generator.nextDouble(origin, bound), origin, bound, caller);
  }

  public static void nextBytes(RandomGenerator generator, byte[] bytes, int caller) {
    generator.nextBytes(bytes);
    for (int offset = 0;
        offset < bytes.length && Tracer.getCurrentTask() != null;
        offset += Long.BYTES) {
      ByteBuffer word = ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + Long.BYTES));
      word.putLong(0, consumeBits(generator, word.getLong(0), caller));
      word.get(bytes, offset, Math.min(Long.BYTES, bytes.length - offset));
    }
  }

  /** The output of a {@link SecureRandom} may be a key, so it is never recorded in production. */
  private static long consumeBits(RandomGenerator generator, long real, int caller) {
    boolean secret = generator instanceof SecureRandom && !AgentRuntime.getBackend().isReplay();
    return secret ? real : Tracer.consumeValue(Source.RANDOM_BITS, caller, real);
  }

  private static double consumeDouble(
      RandomGenerator generator, double real, double origin, double bound, int caller) {
    long realBits = (long) ((real - origin) / (bound - origin) * 0x1p53);
    long bits = consumeBits(generator, realBits, caller);
    return bits == realBits
        ? real
        : Math.min(
            Math.nextDown(bound), origin + (bits & (-1L >>> 11)) * 0x1p-53 * (bound - origin));
  }

  private static long fitLong(long value, long origin, long bound) {
    if (value >= origin && value < bound) {
      return value;
    }
    return value == -1 ? bound - 1 : origin + Long.remainderUnsigned(value, bound - origin);
  }
}
