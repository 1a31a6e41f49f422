package io.raceproof.protocol.config;

import java.util.List;
import java.util.Map;

/**
 * A validated configuration file.
 *
 * @param services the catalog, by service name
 */
public record Configuration(
    Map<String, ServiceEntry> services,
    Declarations declarations,
    List<Suppression> suppressions) {}
