package io.raceproof.protocol.cluster;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The operator's interface to the emitters that windows wait for. Calls block and may be retried.
 */
public interface EmitterRoster {
  /** Retires the emitters whose emitter id or instance id is {@code id}, and returns their ids. */
  default List<String> retireEmitter(String id) throws IOException {
    return retireEmitterOnce(id, RevisionSource.UNCONDITIONAL);
  }

  /** As {@link #retireEmitter}, at a {@link RevisionSource revision}. A repeat returns no id. */
  List<String> retireEmitterOnce(String id, long revision) throws IOException;

  /**
   * Retires the emitters whose instance is not in {@code liveInstanceIds}, and returns their ids.
   * An emitter that started or sealed after {@code listedAt} is kept.
   */
  List<String> syncEmitters(Set<String> liveInstanceIds, Instant listedAt) throws IOException;

  /**
   * Retires those of {@code emitterIds} that are silent, and returns their ids. The caller has an
   * orchestrator's evidence that their processes have ended.
   */
  List<String> retireEndedEmitters(Set<String> emitterIds) throws IOException;

  /**
   * Lists by service the build digests of the live emitters, in the order of their first start. A
   * service without one has the build that ended last.
   */
  Map<String, List<String>> listLiveBuilds() throws IOException;
}
