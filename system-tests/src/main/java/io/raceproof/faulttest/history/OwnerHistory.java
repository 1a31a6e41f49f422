package io.raceproof.faulttest.history;

import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The decisions that the services' owner sent and read back, and the posts to its webhook. */
public record OwnerHistory(List<Write> writes, List<Read> reads, List<Post> posts) {
  /**
   * One request to decide an outcome. An unacknowledged one may take effect at any later time.
   *
   * @param reason unique among all writes
   * @param authorized whether it had the admin token
   * @param conditional whether it had a revision, so that it must not replace a later write
   */
  public record Write(
      String outcomeId,
      Decision decision,
      String reason,
      boolean authorized,
      boolean conditional,
      long startMicros,
      long endMicros,
      Response response) {
    public enum Response {
      ACKNOWLEDGED,
      /** No response, a refused token, or an error of a node that is unavailable. */
      UNACKNOWLEDGED,
      /** Status 409: another write has been applied since this one's revision. */
      SUPERSEDED,
      /** Status 400 or 413. */
      INVALID
    }

    public boolean acknowledged() {
      return response == Response.ACKNOWLEDGED;
    }
  }

  /**
   * What one response said of an outcome.
   *
   * @param reason empty if {@code decision} is {@code UNDECIDED}
   * @param state that of the outcome's finding, or null if the source has none
   */
  public record Read(
      Source source,
      String outcomeId,
      Decision decision,
      String reason,
      @Nullable FindingState state,
      long startMicros,
      long endMicros) {
    public enum Source {
      DECISION_LIST,
      FINDING,
      /** The API answered 404 for the outcome's finding. */
      MISSING_FINDING
    }
  }

  /** A finding that the webhook received, with its {@code Raceproof-Delivery} header. */
  public record Post(long micros, Finding finding, String deliveryId) {}
}
