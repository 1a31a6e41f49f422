package io.raceproof.sandbox.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.ServiceEntry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogPathsTest {
  /** No locale can encode a lone surrogate, as the POSIX locale cannot encode an umlaut. */
  @Test
  void skipsATokenThatCannotBeAPath() {
    ServiceEntry entry =
        new ServiceEntry(
            List.of("shop.jar"),
            Map.of("DEPOT", "Z" + Character.MIN_HIGH_SURROGATE + "rich"),
            "/srv",
            null,
            null,
            Duration.ofMinutes(1),
            Map.of());

    assertThat(CatalogPaths.listPaths(entry)).containsOnly(Path.of("/srv/shop.jar"));
  }
}
