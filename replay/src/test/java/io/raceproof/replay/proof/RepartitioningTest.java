package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.kafka.model.ConsumerIdentity;
import io.raceproof.stores.kafka.model.KafkaOperation;
import io.raceproof.stores.kafka.model.KafkaRecord;
import io.raceproof.testsupport.KnownBug;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RepartitioningTest {
  @Test
  void publisherThatFailsToStartIsNotTakenToBeUnchanged() {
    assertThatThrownBy(() -> applyWithCatalog(Set.of("shop", "payments")))
        .isInstanceOf(SandboxException.class)
        .hasMessageContaining("payments did not start");
  }

  @Test
  void publisherOutsideTheCatalogLeavesTheDeliveries() {
    assertThat(applyWithCatalog(Set.of("shop"))).isEmpty();
  }

  /**
   * Only a custom partitioner separates equal keys, and only its publisher can show its removal.
   */
  @Test
  @KnownBug("custom-partitioner")
  void publisherOfSeparatedEqualKeysIsStarted() {
    assertThatThrownBy(() -> applyWithCatalog(Set.of("shop", "payments"), Bytes.ofUtf8("wallet-7")))
        .hasMessageContaining("payments did not start");
  }

  private static Optional<Candidate> applyWithCatalog(Set<String> services) {
    return applyWithCatalog(services, null);
  }

  private static Optional<Candidate> applyWithCatalog(Set<String> services, @Nullable Bytes key) {
    Testbed testbed =
        (Testbed)
            Proxy.newProxyInstance(
                Testbed.class.getClassLoader(),
                new Class<?>[] {Testbed.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("canStartService")) {
                    return services.contains(arguments[0]);
                  }
                  throw new SandboxException("payments did not start", "");
                });
    return new Repartitioning(testbed, null, Declarations.NONE)
        .applyTo(
            TraceBuilder.createCandidate(
                createDelivery(1, key),
                createDelivery(2, key),
                createPublisher(1, key),
                createPublisher(2, key)));
  }

  private static TraceBuilder createPublisher(int id, @Nullable Bytes key) {
    return new TraceBuilder(id + 2, 10, 30)
        .addAccess(20, AccessType.APPEND, "deposits", id)
        .setMessage(
            createOperation(KafkaOperation.Type.SEND, KafkaRecord.UNASSIGNED, key),
            new MessageLink(id, 0))
        .setService("payments");
  }

  private static TraceBuilder createDelivery(int id, @Nullable Bytes key) {
    return new TraceBuilder(id, 100, 140)
        .setMessage(createOperation(KafkaOperation.Type.DELIVERY, id, key), new MessageLink(id, id))
        .addAccess(120, AccessType.WRITE, "balance", id);
  }

  private static Operation createOperation(
      KafkaOperation.Type type, int partition, @Nullable Bytes key) {
    KafkaRecord record =
        new KafkaRecord(
            "deposits", new KafkaRecord.Position(partition, 0, 0), key, Bytes.EMPTY, List.of());
    return new KafkaOperation(type, ConsumerIdentity.NONE, List.of(record))
        .toOperation(Completion.REPLIED);
  }
}
