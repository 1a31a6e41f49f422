package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.AgentRuntime;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.jspecify.annotations.Nullable;

/** The cluster that clients see in replay mode: one broker, on which every topic exists. */
final class SandboxCluster {
  static final Node BROKER = new Node(0, "localhost", 9092);

  /** Frameworks such as Spring Cloud Stream start no more consumers than a topic has partitions. */
  static final int PARTITION_COUNT = 64;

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
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(index -> new PartitionInfo(topic, index, BROKER, replicas, replicas))
        .toList();
  }
}
