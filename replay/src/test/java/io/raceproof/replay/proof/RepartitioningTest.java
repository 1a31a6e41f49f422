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
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  private static Optional<Candidate> applyWithCatalog(Set<String> services) {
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
                createDelivery(1), createDelivery(2), createPublisher(1), createPublisher(2)));
  }

  private static TraceBuilder createPublisher(int id) {
    return new TraceBuilder(id + 2, 10, 30)
        .addAccess(20, AccessType.APPEND, "deposits", id)
        .setMessage(
            createOperation(KafkaOperation.Type.SEND, KafkaRecord.UNASSIGNED),
            new MessageLink(id, 0))
        .setService("payments");
  }

  private static TraceBuilder createDelivery(int id) {
    return new TraceBuilder(id, 100, 140)
        .setMessage(createOperation(KafkaOperation.Type.DELIVERY, id), new MessageLink(id, id))
        .addAccess(120, AccessType.WRITE, "balance", id);
  }

  private static Operation createOperation(KafkaOperation.Type type, int partition) {
    KafkaRecord record =
        new KafkaRecord(
            "deposits", new KafkaRecord.Position(partition, 0, 0), null, Bytes.EMPTY, List.of());
    return new KafkaOperation(type, ConsumerIdentity.NONE, List.of(record))
        .toOperation(Completion.REPLIED);
  }
}
