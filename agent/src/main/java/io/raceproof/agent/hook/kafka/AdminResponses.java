package io.raceproof.agent.hook.kafka;

import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreatePartitionsResponse;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Answers admin requests for {@link SandboxCluster}. It uses library internals, which record mode
 * never links.
 */
final class AdminResponses {
  private static final Node BROKER = SandboxCluster.BROKER;

  private AdminResponses() {}

  /** Returns the response to an admin client's {@code request}, or null if it is unsupported. */
  static @Nullable AbstractResponse answerRequest(AbstractRequest request) {
    if (request instanceof MetadataRequest metadata) {
      return new MetadataResponse(
          describeTopics(metadata.isAllTopics() ? List.of() : metadata.topics()),
          request.version());
    } else if (request instanceof CreateTopicsRequest creation) {
      CreateTopicsResponseData data = new CreateTopicsResponseData();
      creation
          .data()
          .topics()
          .forEach(
              topic ->
                  addElement(
                      data.topics(),
                      new CreateTopicsResponseData.CreatableTopicResult().setName(topic.name())));
      return new CreateTopicsResponse(data);
    } else if (request instanceof CreatePartitionsRequest creation) {
      CreatePartitionsResponseData data = new CreatePartitionsResponseData();
      creation
          .data()
          .topics()
          .forEach(
              topic ->
                  data.results()
                      .add(
                          new CreatePartitionsResponseData.CreatePartitionsTopicResult()
                              .setName(topic.name())));
      return new CreatePartitionsResponse(data);
    }
    return null;
  }

  private static MetadataResponseData describeTopics(List<String> topics) {
    MetadataResponseData data =
        new MetadataResponseData().setClusterId("raceproof-sandbox").setControllerId(BROKER.id());
    addElement(
        data.brokers(),
        new MetadataResponseData.MetadataResponseBroker()
            .setNodeId(BROKER.id())
            .setHost(BROKER.host())
            .setPort(BROKER.port()));
    MetadataResponseData.MetadataResponsePartition partition =
        new MetadataResponseData.MetadataResponsePartition()
            .setLeaderId(BROKER.id())
            .setReplicaNodes(List.of(BROKER.id()))
            .setIsrNodes(List.of(BROKER.id()));
    for (String topic : topics) {
      addElement(
          data.topics(),
          new MetadataResponseData.MetadataResponseTopic()
              .setName(topic)
              .setPartitions(List.of(partition)));
    }
    return data;
  }

  /**
   * Calls the JDK's signature, because the collections' own parameter type moves between versions.
   */
  private static <T> void addElement(Collection<T> collection, T element) {
    collection.add(element);
  }
}
