package io.raceproof.oracle;

import io.raceproof.protocol.finding.Harm;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The races that must not hide a further one in the same run. A run is judged by one of them only
 * if it shows no further one.
 *
 * @param isOtherRace selects the races that have a witness of their own
 * @param isAccepted selects the outcomes that their owners have accepted
 * @param reportedHarm in a rerun, the harm of its report; otherwise null
 */
public record Exemptions(
    Predicate<Judgment.Anomalous> isOtherRace,
    Predicate<Judgment.Anomalous> isAccepted,
    @Nullable Harm reportedHarm) {
  public static final Exemptions NONE = new Exemptions(anomaly -> false, anomaly -> false, null);

  boolean accepts(Judgment judgment) {
    return judgment instanceof Judgment.Anomalous anomaly && isAccepted.test(anomaly);
  }

  /**
   * Whether {@code further} replaces an accepted outcome of the same run. An outcome's key names
   * every differing location, so its decision covers the differences that no proof holds for.
   */
  boolean outweighsAcceptance(Judgment further) {
    return further instanceof Judgment.Anomalous anomaly
        ? !isAccepted.test(anomaly)
            && (anomaly.isProven() || anomaly.diagnosis().harm() == reportedHarm)
        : reportedHarm != null && further instanceof Judgment.Undecided;
  }
}
