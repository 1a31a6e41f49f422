package io.raceproof.replay.proof;

import io.raceproof.protocol.witness.OperationQuery;
import org.jspecify.annotations.Nullable;

/**
 * Why a proof makes no report.
 *
 * @param missingOperation what the recording lacks, if the validation may pass with it
 */
public record Veto(String reason, @Nullable OperationQuery missingOperation)
    implements ReportValidation.Result {
  public Veto(String reason) {
    this(reason, null);
  }
}
