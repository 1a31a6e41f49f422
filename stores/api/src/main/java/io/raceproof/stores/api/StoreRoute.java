package io.raceproof.stores.api;

/** A store's address, and the loopback port of the private server that stands in for it now. */
public record StoreRoute(StoreAddress address, int privatePort) {}
