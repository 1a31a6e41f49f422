package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.AgentRuntime;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that clients see in replay mode: one broker, on which every topic exists with one
 * partition.
 */
final class SandboxCluster {
  static final Node BROKER = new Node(0, "localhost", 9092);

  private SandboxCluster() {}

  /** Returns what makes advice skip a void method's body in replay mode only. */
  static @Nullable Object skipInReplay() {
    return answerInReplay(Boolean.TRUE);
  }

  static <T> @Nullable T answerInReplay(T answer) {
    return AgentRuntime.getBackend().isReplay() ? answer : null;
  }

  static List<PartitionInfo> listPartitions(String topic) {
    Node[] replicas = {BROKER};
    return List.of(new PartitionInfo(topic, 0, BROKER, replicas, replicas));
  }
}
