package io.raceproof.protocol.witness;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import java.util.List;

/** Supplies recorded examples of the code in the fleet that uses a key. */
public interface ReaderSource {
  ReaderSource NONE = keys -> List.of();

  /**
   * Returns one whole trace for each endpoint, consumer or job that reads a key of the same pattern
   * or table as one of {@code keys}, and for each job that writes one. Each is followed by the
   * traces of the deliveries that it caused. Throws {@link
   * io.raceproof.protocol.finding.SandboxException} if no collector answers.
   */
  List<Trace> findReaders(List<Resource> keys);
}
