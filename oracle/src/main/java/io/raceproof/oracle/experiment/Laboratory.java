package io.raceproof.oracle.experiment;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.Run;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** All that the oracle learns beyond a {@link Trial}. Equal arguments give equal results. */
public interface Laboratory {
  /**
   * Returns the run, or empty if the recording cannot serve it. With probes, the run holds only the
   * steps of the last one, as actor 0.
   */
  Optional<Run> runExperiment(Experiment experiment);

  /**
   * Returns the recorded branches of an experiment without probes that has run. Libraries' branches
   * are not recorded.
   */
  Set<Branch> findBranches(Experiment experiment);

  List<Reader> findReaders(Resource key);

  /**
   * Whether a probe of {@code reader} would run none of its recorded accesses to keys like {@code
   * key}.
   */
  default boolean stubsAccesses(Reader reader, Resource key) {
    return false;
  }

  /** Whether a trial of the same race on other data has found no repair of {@code key}. */
  default boolean isKnownUnrepaired(Resource key) {
    return false;
  }

  /** Whether the stubbed {@code call} goes to a service whose accesses are recorded. */
  default boolean hasWatchedCallee(Event call) {
    return false;
  }

  /** Whether {@code command} takes a limited number of the rows that match. */
  default boolean hasBatchLimit(Event command) {
    return false;
  }

  /** Returns the words in the actors' request paths that are parameters, not parts of a route. */
  List<String> findPathParameters();

  /** Returns a name that all keys of one kind share, such as a table's rows and predicates. */
  String getPattern(Resource key);
}
