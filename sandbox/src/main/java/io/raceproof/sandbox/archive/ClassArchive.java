package io.raceproof.sandbox.archive;

/**
 * A class data sharing archive: parsed classes that a JVM maps into memory instead of loading them.
 */
public record ClassArchive(Build build, String file) {}
