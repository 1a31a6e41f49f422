package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.cluster.ServiceLoss;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.replay.plan.Events;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Searches the collectors' logs for the writes within {@code max_staleness} that may undo a
 * candidate's race. A result is a {@link LaterCalls} of one {@link PossibleRepair}, whose routes
 * are the fields that it has repaired, or an empty text for the whole key. It counts as a sibling,
 * since it says nothing of an effect. Each search continues the previous one.
 */
public record LaterWriteSearch(
    OperationSource operations, Candidate candidate, Declarations declarations) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LaterWriteSearch.class);

  /** Each key costs a query for its writers. */
  private static final int MAX_KEY_COUNT = 4;

  /**
   * Returns {@code callResults}, and those for all repairs of the keys that the candidate's traces
   * share. A repair whose search has a gap gets no result. A failure discards no call's result.
   *
   * @param complete whether every batch up to the end of {@code max_staleness} has arrived
   * @param losses of that time
   */
  public List<LaterCalls> addResults(
      List<LaterCalls> callResults,
      WriterCache examples,
      List<LaterCalls> known,
      boolean complete,
      List<ServiceLoss> losses)
      throws IOException {
    List<LaterCalls> results = new ArrayList<>(callResults);
    try {
      results.addAll(searchWrites(examples, known, complete, losses));
    } catch (IOException | SandboxException e) {
      if (callResults.isEmpty() && e instanceof IOException failure) {
        throw failure;
      }
      LOGGER.warn("Cannot search the writes after {}: {}", candidate.witness(), e.getMessage());
    }
    return results;
  }

  private List<LaterCalls> searchWrites(
      WriterCache examples, List<LaterCalls> known, boolean complete, List<ServiceLoss> losses)
      throws IOException {
    List<LaterCalls> results = new ArrayList<>();
    for (RacedKey raced :
        RacedKey.listKeys(candidate).stream()
            .filter(RacedKey::isShared)
            .limit(MAX_KEY_COUNT)
            .toList()) {
      for (PossibleRepair repair :
          PossibleRepair.listRepairs(raced, examples.fetchWriters(raced.key()))) {
        searchRepair(repair, known, complete)
            .filter(result -> !result.routes().isEmpty() || !mayHideRepair(losses, repair))
            .ifPresent(results::add);
      }
    }
    return results;
  }

  private static boolean mayHideRepair(List<ServiceLoss> losses, PossibleRepair repair) {
    return losses.stream()
        .anyMatch(
            loss ->
                loss.service().equals(repair.getService())
                    && loss.lastEventMicros()
                        >= repair.raced().getLastWrite().position().startMicros());
  }

  long getDeadlineMicros() {
    return candidate.witness().endMicros()
        + TimeUnit.MICROSECONDS.convert(declarations.maxStaleness());
  }

  /** Returns nothing if no repair was found, and some batches can no longer be searched. */
  Optional<LaterCalls> searchRepair(PossibleRepair repair, List<LaterCalls> known, boolean complete)
      throws IOException {
    Event lastWrite = repair.raced().getLastWrite();
    long startMicros = lastWrite.position().startMicros();
    long id = computeResultId(repair);
    LaterCalls previous =
        known.stream()
            .filter(result -> result.callId() == id)
            .findFirst()
            .orElse(new LaterCalls(id, id, List.of(), startMicros, false, false));
    if (previous.complete()) {
      return Optional.of(previous);
    }
    long searchedMicros = operations.readLogRange().nowMicros();
    Resource key = repair.namesRacedKey() ? repair.raced().key() : null;
    List<Event> found = new ArrayList<>();
    boolean truncated =
        !OperationPages.readAllPages(
            operations,
            OperationQuery.ofWriter(
                repair.example().event(), repair.sharesEndpoint(), key, startMicros),
            getDeadlineMicros(),
            found);
    Set<String> fields = new TreeSet<>(previous.routes());
    found.stream()
        .filter(write -> repair.isSameWriter(write, repair.sharesEndpoint()))
        .filter(
            write ->
                !Events.isCertainlyBefore(
                    write.position().endMicros(), write, startMicros, lastWrite))
        .flatMap(
            write -> write.accesses().stream().filter(access -> repair.isRepair(write, access)))
        .forEach(access -> fields.add(access.schedulesDeletion() ? "" : access.resource().field()));
    // A log may delete batches during the lookups.
    boolean missedBatches =
        truncated
            || (previous.searchedMicros() < getDeadlineMicros()
                && previous.searchedMicros() <= operations.readLogRange().deletedThroughMicros());
    return missedBatches && fields.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new LaterCalls(id, id, List.copyOf(fields), searchedMicros, false, complete)
                .asSibling());
  }

  private static long computeResultId(PossibleRepair repair) {
    return Hashing.combineHashes(
        Hashing.combineHashes(repair.raced().key().hashKey(), repair.getWriterId()),
        Hashing.hashText(repair.kind() + " " + repair.example().access().type()));
  }
}
