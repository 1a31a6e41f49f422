package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.util.Reflection;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiError;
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

  /** False before kafka-clients 2.5. */
  private static final boolean HAS_PARTITION_MESSAGES =
      Stream.of(CreatePartitionsRequest.class.getMethods())
          .anyMatch(method -> method.getName().equals("data"));

  private AdminResponses() {}

  /** Returns the response to an admin client's {@code request}, or null if it is unsupported. */
  static @Nullable AbstractResponse answerRequest(AbstractRequest request) {
    if (request instanceof MetadataRequest metadata) {
      MetadataResponseData data =
          describeTopics(metadata.isAllTopics() ? List.of() : metadata.topics());
      return Constructors.tryCreateInstance(MetadataResponse.class, data, request.version())
          .orElseGet(() -> Constructors.createInstance(MetadataResponse.class, data));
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
    } else if (request instanceof CreatePartitionsRequest creation && HAS_PARTITION_MESSAGES) {
      CreatePartitionsResponseData data = new CreatePartitionsResponseData();
      ((Collection<?>)
              Reflection.requireProperty(Reflection.requireProperty(creation, "data"), "topics"))
          .forEach(
              topic ->
                  data.results()
                      .add(
                          new CreatePartitionsResponseData.CreatePartitionsTopicResult()
                              .setName((String) Reflection.requireProperty(topic, "name"))));
      return Constructors.createInstance(CreatePartitionsResponse.class, data);
    } else if (request instanceof CreatePartitionsRequest creation) {
      Map<Object, ApiError> errors = new HashMap<>();
      ((Map<?, ?>) Reflection.requireProperty(creation, "newPartitions"))
          .keySet()
          .forEach(topic -> errors.put(topic, ApiError.NONE));
      return Constructors.createInstance(CreatePartitionsResponse.class, 0, errors);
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
    List<MetadataResponseData.MetadataResponsePartition> partitions =
        IntStream.range(0, SandboxCluster.PARTITION_COUNT)
            .mapToObj(
                index ->
                    new MetadataResponseData.MetadataResponsePartition()
                        .setPartitionIndex(index)
                        .setLeaderId(BROKER.id())
                        .setReplicaNodes(List.of(BROKER.id()))
                        .setIsrNodes(List.of(BROKER.id())))
            .toList();
    for (String topic : topics) {
      addElement(
          data.topics(),
          new MetadataResponseData.MetadataResponseTopic()
              .setName(topic)
              .setPartitions(partitions));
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
