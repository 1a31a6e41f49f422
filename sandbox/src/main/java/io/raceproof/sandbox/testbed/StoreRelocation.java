package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.protocol.witness.Witness;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Aborts a replay on finding that the catalog reaches a store at another {@code host:port} than
 * production did. The job starts again on the result of {@link #applyTo}.
 */
public final class StoreRelocation extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String recordedAuthority;
  private final String catalogAuthority;

  StoreRelocation(String recordedAuthority, String catalogAuthority) {
    super(
        "the store recorded at "
            + recordedAuthority
            + " is at "
            + catalogAuthority
            + " in the catalog");
    this.recordedAuthority = recordedAuthority;
    this.catalogAuthority = catalogAuthority;
  }

  /** Returns {@code candidate} as if production had used the catalog's address. */
  public Candidate applyTo(Candidate candidate) {
    Witness witness = candidate.witness();
    List<Resource> resources =
        candidate.traces().stream()
            .flatMap(trace -> trace.events().stream())
            .flatMap(event -> event.accesses().stream())
            .map(access -> access.resource().withoutField())
            .distinct()
            .toList();
    long keyHash = witness.keyHash();
    for (Resource resource : resources) {
      Resource relocated = relocateResource(resource);
      if (!relocated.equals(resource) && resources.contains(relocated)) {
        throw new SandboxException(
            getMessage() + ", which merges two copies of " + resource.key(),
            "give each store its own address in the catalog");
      }
      if (resource.hashKey() == witness.keyHash()) {
        keyHash = relocated.hashKey();
      }
    }
    return new Candidate(
        new Witness(
            witness.signature(),
            witness.classId(),
            witness.anomaly(),
            keyHash,
            witness.first(),
            witness.second(),
            witness.relatedTraceIds(),
            witness.startMicros(),
            witness.endMicros()),
        relocateTraces(candidate.traces()),
        candidate.missingEvidence(),
        candidate.patternUsages());
  }

  /** Returns {@code readers} as if production had used the catalog's address. */
  public ReaderSource applyTo(ReaderSource readers) {
    StoreRelocation inverse =
        new StoreRelocation(
            /* recordedAuthority= */ catalogAuthority, /* catalogAuthority= */ recordedAuthority);
    return keys ->
        relocateTraces(readers.findReaders(keys.stream().map(inverse::relocateResource).toList()));
  }

  private List<Trace> relocateTraces(List<Trace> traces) {
    return traces.stream()
        .map(
            trace ->
                new Trace(
                    trace.traceId(), trace.events().stream().map(this::relocateEvent).toList()))
        .toList();
  }

  private Event relocateEvent(Event event) {
    return new Event(
        event.kind(),
        event.origin(),
        event.site(),
        event.position(),
        event.task(),
        event.operation().withTarget(relocateText(event.operation().target())),
        event.accesses().stream()
            .map(
                access ->
                    new Access(
                        relocateResource(access.resource()),
                        access.type(),
                        access.before(),
                        access.after()))
            .toList(),
        event.messages());
  }

  private Resource relocateResource(Resource resource) {
    return new Resource(relocateText(resource.store()), resource.key(), resource.field());
  }

  private String relocateText(String identity) {
    return identity.replaceFirst(
        "(?<![\\w.])" + Pattern.quote(recordedAuthority) + "(?!\\d)",
        Matcher.quoteReplacement(catalogAuthority));
  }
}
