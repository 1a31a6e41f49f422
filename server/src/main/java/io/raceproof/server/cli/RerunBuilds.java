package io.raceproof.server.cli;

import io.raceproof.images.ImageNames;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.image.ImageEntry;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options that choose the builds of a rerun. */
final class RerunBuilds {
  @Option(
      names = "--image",
      paramLabel = "SERVICE=IMAGE",
      description = "Run this image in place of the catalog's, as to test a fix. Repeatable.")
  Map<String, String> imagesByService = new LinkedHashMap<>();

  @Option(
      names = "--recorded",
      description =
          "Run the builds that the bundle names. That is the default for an entry whose image has no tag or digest.")
  boolean recorded;

  Configuration replaceImages(Configuration configuration) {
    Map<String, ServiceEntry> catalog = new LinkedHashMap<>(configuration.services());
    imagesByService.forEach(
        (service, name) -> {
          ServiceEntry entry = catalog.get(service);
          if (entry == null || entry.image() == null) {
            throw new IllegalArgumentException(
                "--image names the service " + service + ", which has no `image` in the catalog");
          }
          catalog.put(
              service,
              entry.withImage(
                  entry
                      .image()
                      .withName(ImageNames.parseName(name, Path.of("").toAbsolutePath()))));
        });
    return configuration.withServices(catalog);
  }

  Set<String> listRecordedServices(Configuration configuration) {
    Set<String> services = new HashSet<>();
    configuration
        .services()
        .forEach(
            (service, entry) -> {
              ImageEntry image = entry.image();
              if (recorded || (image != null && image.name().qualifier().isEmpty())) {
                services.add(service);
              }
            });
    services.removeAll(imagesByService.keySet());
    return services;
  }
}
