package io.raceproof.protocol.cluster;

import io.raceproof.protocol.event.Trace;
import java.io.IOException;
import java.util.List;

/** The stored examples of one collector, as its peers see them. Calls block. */
public interface ExampleHolder extends ExampleSource {
  List<Example> listStoredExamples() throws IOException;

  /** Returns {@link #readTraces} for each id of a non-empty prefix of {@code traceIds}. */
  List<List<Trace>> readTraceBatch(List<Long> traceIds) throws IOException;
}
