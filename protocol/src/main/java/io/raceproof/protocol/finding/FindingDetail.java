package io.raceproof.protocol.finding;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A finding and its proof, which is null unless a replay has confirmed it.
 *
 * @param variants the reports with the same root cause, or the candidates with the same question;
 *     empty if there is only this one
 */
public record FindingDetail(Finding finding, @Nullable Proof proof, List<Finding> variants) {
  public FindingDetail(Finding finding, @Nullable Proof proof) {
    this(finding, proof, List.of());
  }
}
