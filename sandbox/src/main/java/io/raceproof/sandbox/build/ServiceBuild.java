package io.raceproof.sandbox.build;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.image.ImageEntry;
import io.raceproof.protocol.image.UnpackedImage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a process of {@code service} is started from.
 *
 * @param image null exactly if {@code entry} names none
 */
public record ServiceBuild(String service, ServiceEntry entry, @Nullable UnpackedImage image) {
  public Optional<Container> findContainer() {
    ImageEntry settings = entry.image();
    return settings == null || image == null
        ? Optional.empty()
        : Optional.of(new Container(settings, image));
  }
}
