package io.raceproof.protocol.witness;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.Trace;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names behind a signature's ids, taken from one candidate's traces.
 *
 * @param resources contested key first
 * @param services the services of the conflicting accesses, then those of their root entries
 * @param lineageId hash of the sites without line numbers, equal across builds; 0 if unknown
 * @param buildId hash of the build digests of the conflicting accesses
 * @param endpointPairId hash of the two requests' root endpoints; 0 if unknown
 * @param processCount the number of processes in the traces
 * @param sites the conflicting accesses, with their innermost frames
 */
public record ConflictSummary(
    String summary,
    List<String> resources,
    List<String> services,
    long lineageId,
    long buildId,
    long endpointPairId,
    int processCount,
    List<Site> sites,
    ConflictHints hints) {
  private static final int MAX_RESOURCES = 8;
  private static final int MAX_FRAMES = 5;

  /** Release 0.1.0 stored no {@code sites}, and state format 3 no {@code hints}. */
  public ConflictSummary {
    sites = Objects.requireNonNullElse(sites, List.of());
    hints = Objects.requireNonNullElse(hints, ConflictHints.NONE);
  }

  public static ConflictSummary of(Candidate candidate) {
    Witness witness = candidate.witness();
    List<Event> events =
        Stream.of(witness.first(), witness.second())
            .flatMap(id -> candidate.findEvent(id).stream())
            .toList();
    List<String> resources =
        events.stream()
            .flatMap(event -> event.accesses().stream())
            .map(Access::resource)
            .sorted(Comparator.comparing(resource -> resource.hashKey() != witness.keyHash()))
            .map(Resource::key)
            .distinct()
            .limit(MAX_RESOURCES)
            .toList();
    Stream<Event> rootEntries =
        events.stream()
            .flatMap(
                event ->
                    candidate
                        .findTrace(event.position().traceId())
                        .flatMap(Trace::findRootEntry)
                        .stream());
    List<String> services =
        Stream.concat(events.stream(), rootEntries)
            .map(event -> event.site().service())
            .distinct()
            .toList();
    String endpoints =
        events.stream()
            .map(event -> event.site().service() + " " + event.site().endpoint())
            .distinct()
            .collect(Collectors.joining(" and "));
    String summary =
        (witness.isUnpaired() ? "Unchecked access to " : "Conflicting accesses to ")
            + (resources.isEmpty() ? "an unidentified key" : resources.get(0))
            + (endpoints.isEmpty() ? "" : " in " + endpoints);
    // Sums make the hashes independent of the order of the accesses.
    long lineageId =
        events.size() < 2
            ? 0
            : witness.signature().patternId()
                + events.stream().mapToLong(ConflictSummary::hashLineage).sum();
    long buildId =
        events.stream().mapToLong(event -> Hashing.hashText(event.origin().buildDigest())).sum();
    long endpointPairId = events.stream().mapToLong(event -> event.task().rootEndpointId()).sum();
    long processCount =
        candidate.traces().stream()
            .flatMap(trace -> trace.events().stream())
            .map(Event::origin)
            .distinct()
            .count();
    List<Site> sites =
        events.stream()
            .map(Event::site)
            .distinct()
            .map(
                site ->
                    Site.of(
                        site.service(),
                        site.endpoint(),
                        site.frames().stream().limit(MAX_FRAMES).toList()))
            .toList();
    return new ConflictSummary(
        summary,
        resources,
        services,
        lineageId,
        buildId,
        endpointPairId,
        (int) processCount,
        sites,
        ConflictHints.of(candidate, events));
  }

  private static long hashLineage(Event event) {
    Site site = event.site();
    return Hashing.combineHashes(
        event.task().rootEndpointId(),
        Hashing.hashText(
            site.service() + " " + site.endpoint() + " " + ConflictHints.listMethods(site)));
  }
}
