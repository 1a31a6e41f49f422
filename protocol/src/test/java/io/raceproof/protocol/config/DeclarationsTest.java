package io.raceproof.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeclarationsTest {
  @Test
  void fallbackAppliesOnlyWhereNoOwnDeclarationDoes() {
    ResourceDeclaration business =
        new ResourceDeclaration(new Glob("card:*"), ResourceDeclaration.Kind.BUSINESS);
    ResourceDeclaration bookkeeping =
        new ResourceDeclaration(new Glob("card:*"), ResourceDeclaration.Kind.BOOKKEEPING);
    Invariant original = new Invariant("positive", new Glob("stock:*"), "int(value) > 0");
    Invariant corrected = new Invariant("positive", new Glob("stock:*"), "int(value) >= 0");
    Declarations bundled =
        new Declarations(List.of(), List.of(business), List.of(original), Duration.ofSeconds(5));

    assertThat(Declarations.NONE.withFallback(bundled)).isEqualTo(bundled);
    Declarations merged =
        new Declarations(List.of(), List.of(bookkeeping), List.of(corrected)).withFallback(bundled);
    assertThat(merged.resources()).containsExactly(bookkeeping, business);
    assertThat(merged.invariants()).containsExactly(corrected);
  }
}
