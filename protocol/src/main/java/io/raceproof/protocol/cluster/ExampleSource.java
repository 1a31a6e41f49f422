package io.raceproof.protocol.cluster;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.ReaderSite;
import java.io.IOException;
import java.util.List;

/** The example traces that one collector holds. Calls block. */
public interface ExampleSource {
  /**
   * The trace that shows {@code site}.
   *
   * @param keyHash the key that the site used in that trace
   */
  record Example(ReaderSite site, long traceId, long keyHash, long startMicros) {}

  /** Returns the examples of the sites that use keys like one of {@code keys}. */
  List<Example> listExamples(List<Resource> keys) throws IOException;

  /**
   * Returns an example's trace and then those of the deliveries that it caused, or nothing if it
   * was replaced.
   */
  List<Trace> readTraces(long traceId) throws IOException;
}
