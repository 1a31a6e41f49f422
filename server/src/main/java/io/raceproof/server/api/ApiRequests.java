package io.raceproof.server.api;

import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The JSON bodies of the administrative requests. */
public final class ApiRequests {
  private ApiRequests() {}

  /** {@code id} is an emitter id or an instance id. */
  public record RetireEmitter(String id) {
    public RetireEmitter {
      requireField("id", id);
    }
  }

  /** The orchestrator's live instances at {@code listedAt}. */
  public record SyncEmitters(Set<String> liveInstanceIds, Instant listedAt) {
    public SyncEmitters {
      requireField("live_instance_ids", liveInstanceIds);
      requireField("listed_at", listedAt);
    }
  }

  /** {@code decision} names a {@link io.raceproof.protocol.finding.Decision}. */
  public record DecideOutcome(String decision, @Nullable String reason) {
    public DecideOutcome {
      requireField("decision", decision);
    }
  }

  /** The emitters whose processes the orchestrator reports as ended, or has given up. */
  public record EndedEmitters(Set<String> emitterIds) {
    public EndedEmitters {
      requireField("emitter_ids", emitterIds);
    }
  }

  /** The response that precedes a command. {@code revision} is null before state format 5. */
  public record Revision(@Nullable Long revision) {}

  private static void requireField(String name, @Nullable Object value) {
    if (value == null) {
      throw new IllegalArgumentException("field " + name + " is missing");
    }
  }
}
