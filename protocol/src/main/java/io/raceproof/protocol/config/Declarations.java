package io.raceproof.protocol.config;

import java.util.List;
import java.util.Optional;

/** The operator's statements that the harm oracle relies on. They hold no secrets. */
public record Declarations(
    List<Dependency> dependencies,
    List<ResourceDeclaration> resources,
    List<Invariant> invariants) {
  public static final Declarations NONE = new Declarations(List.of(), List.of(), List.of());

  /** Returns the first dependency that matches {@code method} and {@code host:port/path}. */
  public Optional<Dependency> findDependency(String method, String address) {
    return dependencies.stream()
        .filter(
            dependency ->
                dependency.method().matches(method) && dependency.address().matches(address))
        .findFirst();
  }
}
