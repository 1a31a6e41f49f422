package io.raceproof.protocol.finding;

import io.raceproof.protocol.codec.Hashing;
import java.util.HexFormat;
import java.util.List;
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
 */
public record OutcomeKey(String shape, String keyPattern, String field, List<String> endpoints) {
  public static final String ID_PREFIX = "oc-";

  private static final String UNTESTED_REPAIR_SUFFIX = "_untested_repair";

  public OutcomeKey {
    endpoints = endpoints.stream().distinct().sorted().toList();
  }

  /** Returns the id under which a decision is stored. Changing it would detach stored decisions. */
  public String getId() {
    long hash = 0;
    for (String part :
        Stream.concat(Stream.of(shape, keyPattern, field), endpoints.stream()).toList()) {
      hash = Hashing.combineHashes(hash, Hashing.hashText(part));
    }
    return ID_PREFIX + HexFormat.of().toHexDigits(hash);
  }

  /** Returns the key of this outcome beside a job that may repair it, and could not be tested. */
  public OutcomeKey withUntestedRepair() {
    return new OutcomeKey(shape + UNTESTED_REPAIR_SUFFIX, keyPattern, field, endpoints);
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
            endpoints)
        : this;
  }

  public OutcomeKey withEndpoints(List<String> replacement) {
    return new OutcomeKey(shape, keyPattern, field, replacement);
  }
}
