package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.Glob;
import java.util.regex.Pattern;

/**
 * A unit of shared state.
 *
 * @param store the store's identity, equal for every client of it, such as {@code
 *     redis://8371b4fb1155b71f/0}
 * @param key a Redis key, or a SQL row or predicate
 * @param field a hash field, set member or column; empty for the whole key
 */
public record Resource(String store, String key, String field) {
  private static final Pattern SERVER = Pattern.compile("://[^/]*");

  /**
   * The field of a library's lock. Contention for it is no race, so analysis never receives its
   * accesses; replay orders them like any others.
   */
  public static final String LOCK_FIELD = "(lock holder)";

  /** The field of a key's time to live. */
  public static final String TTL_FIELD = "(time to live)";

  /**
   * As the field of every key in a query for readers, permits an answer with only the jobs if very
   * many requests read those keys. No access has this field.
   */
  public static final String JOBS_SUFFICE_FIELD = "(jobs suffice)";

  /**
   * Returns the part of an identity {@code store} that all shards share and no failover changes.
   */
  public static String omitServer(String store) {
    return SERVER.matcher(store).replaceFirst("://");
  }

  public boolean isLock() {
    return field.equals(LOCK_FIELD);
  }

  /** Whether the field is one of the constants, and so no recorded text. */
  public boolean hasSyntheticField() {
    return isLock() || field.equals(TTL_FIELD) || field.equals(JOBS_SUFFICE_FIELD);
  }

  /** Returns the hash of store and key, which selects the shard. */
  public long hashKey() {
    return Hashing.combineHashes(Hashing.hashText(store), Hashing.hashText(key));
  }

  public Resource withoutField() {
    return field.isEmpty() ? this : new Resource(store, key, "");
  }

  /** Whether this stands for all keys that match it, as {@code price:*} does. */
  public boolean isPattern() {
    return field.isEmpty() && key.contains("*");
  }

  public boolean selectsKey(Resource other) {
    return isPattern() && store.equals(other.store) && new Glob(key).matches(other.key);
  }

  public boolean overlaps(Resource other) {
    return key.equals(other.key)
        && store.equals(other.store)
        && (field.isEmpty() || other.field.isEmpty() || field.equals(other.field));
  }
}
