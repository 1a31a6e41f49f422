package io.raceproof.sandbox.archive;

/**
 * The classes that one process of {@code service} loaded, as {@code -XX:DumpLoadedClassList} writes
 * them.
 */
public record ClassList(String service, Build build, String text) {}
