package io.raceproof.protocol.finding;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.KeyPattern;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Identifies what an owner decides. It holds no line number, build, concrete id or value, so it is
 * equal for every occurrence of one outcome. Outcomes that an owner could judge differently must
 * have different keys.
 *
 * @param shape the kinds of all lasting differences from the references, in snake_case
 * @param keyPattern the contested key as a glob, such as {@code stock:*}
 * @param field the fields or columns that differ; empty for the whole value
 * @param endpoints as {@link Proof#listOutcomeEndpoints} returns them
 * @param targets the hosts, as globs with their ports, of the calls that differ, and the keys with
 *     the words that {@code keyPattern} omits; empty in a key of an earlier release, which stands
 *     for any
 */
public record OutcomeKey(
    String shape,
    String keyPattern,
    String field,
    List<String> endpoints,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> targets) {
  public static final String ID_PREFIX = "oc-";

  /** Starts a target that is a glob of keys. */
  public static final String KEY_TARGET_PREFIX = "key ";

  private static final String UNTESTED_REPAIR_SUFFIX = "_untested_repair";

  public OutcomeKey {
    endpoints = endpoints.stream().distinct().sorted().toList();
    targets = Stream.ofNullable(targets).flatMap(List::stream).distinct().sorted().toList();
  }

  public OutcomeKey(String shape, String keyPattern, String field, List<String> endpoints) {
    this(shape, keyPattern, field, endpoints, List.of());
  }

  /** The instances of one third party have one port, and names that differ only in digits. */
  public static String formatHostTarget(String address) {
    int portIndex = address.contains(":") ? address.lastIndexOf(':') : address.length();
    return address.substring(0, portIndex).replaceAll("\\d+", "*") + address.substring(portIndex);
  }

  /** In a key whose entity another id selects, the request's word is more likely a kind of data. */
  public static Optional<String> findKeyTarget(String key, String keyPattern) {
    return Optional.of(KeyPattern.inferGlob(key))
        .filter(glob -> glob.contains("*") && !glob.equals(keyPattern))
        .map(glob -> KEY_TARGET_PREFIX + glob);
  }

  /** Returns the id under which a decision is stored. Changing it would detach stored decisions. */
  public String getId() {
    long hash = 0;
    for (String part :
        Stream.of(List.of(shape, keyPattern, field), endpoints, targets)
            .flatMap(List::stream)
            .toList()) {
      hash = Hashing.combineHashes(hash, Hashing.hashText(part));
    }
    return ID_PREFIX + HexFormat.of().toHexDigits(hash);
  }

  /** Returns the key of this outcome beside a job that may repair it, and could not be tested. */
  public OutcomeKey withUntestedRepair() {
    return new OutcomeKey(shape + UNTESTED_REPAIR_SUFFIX, keyPattern, field, endpoints, targets);
  }

  public boolean hasUntestedRepair() {
    return shape.endsWith(UNTESTED_REPAIR_SUFFIX);
  }

  public OutcomeKey withoutUntestedRepair() {
    return hasUntestedRepair()
        ? new OutcomeKey(
            shape.substring(0, shape.lastIndexOf(UNTESTED_REPAIR_SUFFIX)),
            keyPattern,
            field,
            endpoints,
            targets)
        : this;
  }

  public OutcomeKey withEndpoints(List<String> replacement) {
    return new OutcomeKey(shape, keyPattern, field, replacement, targets);
  }

  public OutcomeKey withTargets(List<String> replacement) {
    return new OutcomeKey(shape, keyPattern, field, endpoints, replacement);
  }

  public OutcomeKey withoutTargets() {
    return new OutcomeKey(shape, keyPattern, field, endpoints);
  }

  public OutcomeKey withoutKeyTargets() {
    return new OutcomeKey(
        shape,
        keyPattern,
        field,
        endpoints,
        targets.stream().filter(target -> !target.startsWith(KEY_TARGET_PREFIX)).toList());
  }

  /**
   * Whether this stored key stands for {@code other}: they are equal, or differ only in that one
   * names no targets. A key target never stands for an outcome without one, which may be of any
   * word.
   */
  public boolean isSameOutcome(OutcomeKey other) {
    return equals(other)
        || equals(other.withoutTargets())
        || (equals(withoutKeyTargets()) && withoutTargets().equals(other));
  }
}
