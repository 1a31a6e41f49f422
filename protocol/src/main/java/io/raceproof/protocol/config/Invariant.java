package io.raceproof.protocol.config;

/**
 * A CEL condition on each matching key, over {@code key} and {@code value}. An expression that uses
 * {@code previous} constrains each write, which is how a monotonic invariant is declared.
 */
public record Invariant(String name, Glob keys, String expression) {}
