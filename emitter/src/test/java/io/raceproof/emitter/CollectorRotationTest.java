package io.raceproof.emitter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CollectorRotationTest {
  private static final List<String> ANNOUNCED = List.of("a1", "b1", "c1", "a2", "b2", "c2");

  @Test
  void roundKeepsTheAnnouncedOrderWhateverIsConfigured() {
    CollectorRotation rotation = new CollectorRotation(ANNOUNCED.stream().sorted().toList(), 1);
    rotation.setAnnouncedAddresses(ANNOUNCED);

    List<String> round = takeAddresses(rotation, 6);

    assertThat(Stream.concat(ANNOUNCED.stream(), ANNOUNCED.stream())).containsSequence(round);
  }

  @Test
  void configuredAddressIsTriedEarlyAndARepeatedAnnouncementRestartsNothing() {
    CollectorRotation rotation = new CollectorRotation(List.of("balancer"), 1);
    rotation.setAnnouncedAddresses(ANNOUNCED);

    List<String> first = takeAddresses(rotation, 2);
    rotation.setAnnouncedAddresses(ANNOUNCED);

    assertThat(first).contains("balancer");
    assertThat(takeAddresses(rotation, 5))
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(first);
  }

  @Test
  void emittersOfAFailedCollectorSpreadOverAllOthers() {
    List<String> nextAddresses =
        IntStream.range(0, 200)
            .mapToObj(
                seed -> {
                  CollectorRotation rotation = new CollectorRotation(List.of("a1"), seed);
                  rotation.takeNextAddress();
                  rotation.setAnnouncedAddresses(ANNOUNCED);
                  return rotation.takeNextAddress();
                })
            .toList();

    assertThat(nextAddresses).containsOnly("b1", "c1", "a2", "b2", "c2");
  }

  private static List<String> takeAddresses(CollectorRotation rotation, int count) {
    return Stream.generate(rotation::takeNextAddress).limit(count).toList();
  }
}
