package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The code location of an operation.
 *
 * @param id the hash that {@link #of} computes; equal in every instance of one build
 * @param endpoint the entry's route with ids generalized, such as {@code POST /orders/{}/pay}
 * @param frames application frames, innermost first
 */
public record Site(long id, String service, String endpoint, List<CodeFrame> frames) {
  /**
   * The id stands for all components, so encoders can look a site up without hashing its frames.
   */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Site site && id == site.id;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  public static Site of(String service, String endpoint, List<CodeFrame> frames) {
    long id = Hashing.combineHashes(Hashing.hashText(service), Hashing.hashText(endpoint));
    for (CodeFrame frame : frames) {
      id = Hashing.combineHashes(id, Hashing.hashText(frame.toString()));
    }
    return new Site(id, service, endpoint, List.copyOf(frames));
  }
}
