package io.raceproof.agent.weave;

import java.util.List;

/**
 * The instrumentation of one library: a package of {@link Advice} classes and their helpers.
 *
 * @param library the name under which gaps in coverage are reported
 * @param injected whether the package is defined in the instrumented class's loader, where it can
 *     reference library types. Code outside an injected package must not reference it
 * @param typePrefixes name prefixes of the instrumented classes. The package is not read until such
 *     a class loads
 */
public record Hook(
    String library, String packageName, boolean injected, List<String> typePrefixes) {
  /** Returns a hook whose advice references types that the bootstrap loader cannot see. */
  public static Hook forLibrary(String library, String packageName, String... typePrefixes) {
    return new Hook(library, packageName, true, List.of(typePrefixes));
  }

  /** Returns a hook whose advice references only {@code java.base} and the agent. */
  public static Hook forBootstrap(String library, String packageName, String... typePrefixes) {
    return new Hook(library, packageName, false, List.of(typePrefixes));
  }
}
