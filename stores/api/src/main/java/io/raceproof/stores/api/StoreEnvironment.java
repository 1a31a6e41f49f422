package io.raceproof.stores.api;

import io.raceproof.protocol.config.ServiceEntry;
import java.nio.file.Path;
import java.util.Map;

/**
 * What a private server may use.
 *
 * @param dataDirectory writable, and private to the sandbox
 * @param catalog the operator's service entries, by name
 */
public record StoreEnvironment(Path dataDirectory, Map<String, ServiceEntry> catalog) {}
