package io.raceproof.stores.api;

/**
 * Tells the sandbox to resolve the address's names to its host, and to redirect connections to its
 * host and port to {@code privatePort} on loopback.
 */
public record StoreRoute(StoreAddress address, int privatePort) {}
