package io.raceproof.faulttest.check;

/** One departure from a promise. */
public record Violation(Rule rule, String message) {
  /** What the checks require. */
  public enum Rule {
    NODES_RECOVER(false),
    BATCHES_ARE_ACKNOWLEDGED(true),
    ACKNOWLEDGED_BATCHES_HAVE_TWO_COPIES(false),
    ACKNOWLEDGED_EVENTS_ARE_ANALYZED(true),
    TIMELY_CONFLICTS_ARE_DECIDED(true),
    RACES_ARE_REPORTED_IN_TIME(false),
    ONLY_PROVEN_RACES_ARE_REPORTED(false),
    REPORTS_PERSIST(false),
    REPORTS_RERUN(false),
    REPORTS_ARE_POSTED(true),
    ONLY_REPORTS_ARE_POSTED(false),
    DECISIONS_ARE_ACCEPTED(false),
    DECISIONS_PERSIST(false),
    COMMANDS_APPLY_ONCE(false),
    VOTERS_AGREE(false),
    DECISIONS_NEED_THE_ADMIN_TOKEN(false),
    ANOMALIES_FOLLOW_DECISIONS(false),
    MISSING_EVENTS_BLOCK_VERDICTS(false),
    LATE_BATCHES_ARE_NAMED(true),
    LEDGER_BALANCES(false),
    LEDGER_MATCHES_CLIENTS(true),
    LOSSES_ARE_DECLARED(true),
    REQUESTS_SUCCEED(false),
    SERVICES_SHUT_DOWN(false),
    ONLY_DEATH_RETIRES_EMITTERS(false),
    SECRETS_ARE_REDACTED(false),
    WINDOW_TARGETS_HOLD(false),
    OVERLOAD_TARGETS_HOLD(false),
    ZONE_TARGETS_HOLD(false);

    private final boolean eventual;

    Rule(boolean eventual) {
      this.eventual = eventual;
    }

    /** Whether a violation can disappear as the cluster catches up. */
    public boolean isEventual() {
      return eventual;
    }

    public Violation createViolation(String message) {
      return new Violation(this, message);
    }
  }
}
