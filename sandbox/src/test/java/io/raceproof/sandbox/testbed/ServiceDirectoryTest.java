package io.raceproof.sandbox.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.ServiceEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServiceDirectoryTest {
  private final ServiceDirectory directory =
      new ServiceDirectory(
          Map.of(
              "payments",
              new ServiceEntry(
                  List.of("java"), Map.of(), "/srv", 8080, null, Duration.ofMinutes(1), Map.of())));

  @ParameterizedTest
  @CsvSource({
    "payments:80, payments",
    "payments.shop.svc.cluster.local:80, payments",
    "127.0.0.1:8080, payments",
    "localhost:8081, none",
    "payments.example.com:443, none",
    "ledger:8080, none",
    "10.0.0.5:8080, none"
  })
  void neverTakesAnotherHostForACatalogService(String target, String expected) {
    assertThat(directory.findCertainService(target).orElse("none")).isEqualTo(expected);
  }
}
