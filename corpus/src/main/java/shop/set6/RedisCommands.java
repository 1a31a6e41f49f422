package shop.set6;

import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import shop.Context;

/** Single Redis commands on the entity's key named {@code part}. */
final class RedisCommands {
  private RedisCommands() {}

  static boolean deleteKey(Context context, String part) {
    return context.redis.del(context.toKey(part)) == 1;
  }

  static boolean hasValue(Context context, String part, String expected) {
    return expected.equals(context.getString(part));
  }

  static void putField(Context context, String part, Object field, Object value) {
    context.redis.hset(context.toKey(part), field.toString(), value.toString());
  }

  static boolean claimField(Context context, String part, Object field, Object value) {
    return context.redis.hsetnx(context.toKey(part), field.toString(), value.toString()) == 1;
  }

  static boolean deleteField(Context context, String part, Object field) {
    return context.redis.hdel(context.toKey(part), field.toString()) == 1;
  }

  static long incrementField(Context context, String part, Object field, long delta) {
    return context.redis.hincrBy(context.toKey(part), field.toString(), delta);
  }

  static SortedMap<String, String> getFields(Context context, String part) {
    return new TreeMap<>(context.redis.hgetAll(context.toKey(part)));
  }

  static long sumFields(Context context, String part) {
    return context.redis.hvals(context.toKey(part)).stream().mapToLong(Long::parseLong).sum();
  }

  static boolean addMember(Context context, String part, Object member) {
    return context.redis.sadd(context.toKey(part), member.toString()) == 1;
  }

  static boolean removeMember(Context context, String part, Object member) {
    return context.redis.srem(context.toKey(part), member.toString()) == 1;
  }

  static boolean hasMember(Context context, String part, Object member) {
    return context.redis.sismember(context.toKey(part), member.toString());
  }

  static SortedSet<String> getMembers(Context context, String part) {
    return new TreeSet<>(context.redis.smembers(context.toKey(part)));
  }

  /** Returns the new length of the list. */
  static long appendEntry(Context context, String part, Object entry) {
    return context.redis.rpush(context.toKey(part), entry.toString());
  }

  static List<String> getEntries(Context context, String part) {
    return context.redis.lrange(context.toKey(part), 0, -1);
  }

  /** Subtracts {@code quantity} atomically, unless the result would be negative. */
  static boolean deductIfAvailable(Context context, String part, long quantity) {
    return context.evalScript(
            "if tonumber(redis.call('get', KEYS[1]) or '0') < tonumber(ARGV[1]) then return -1 end return redis.call('decrby', KEYS[1], ARGV[1])",
            part,
            quantity)
        >= 0;
  }

  static boolean compareAndSet(Context context, String part, Object expected, Object next) {
    return context.evalScript(
            "if redis.call('get', KEYS[1]) ~= ARGV[1] then return 0 end redis.call('set', KEYS[1], ARGV[2]) return 1",
            part,
            expected,
            next)
        == 1;
  }
}
