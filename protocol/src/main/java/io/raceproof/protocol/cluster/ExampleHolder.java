package io.raceproof.protocol.cluster;

import java.io.IOException;
import java.util.List;

/** The stored examples of one collector, as its peers see them. Calls block. */
public interface ExampleHolder extends ExampleSource {
  List<Example> listStoredExamples() throws IOException;
}
