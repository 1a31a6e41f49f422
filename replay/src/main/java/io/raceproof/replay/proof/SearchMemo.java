package io.raceproof.replay.proof;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import io.raceproof.replay.proof.DismissalStore.Dismissal;
import io.raceproof.replay.proof.DismissalStore.ReaderLookup;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Searches each plan once. The witnesses of several signatures on one key often have equal plans,
 * and so does a job that is leased again. A search must get its readers from this source. Not
 * thread-safe.
 */
final class SearchMemo implements ReaderSource {
  private final DismissalStore store;
  private final ReaderSource readers;
  private final Set<ReaderLookup> lookups = new LinkedHashSet<>();
  private boolean lookupFailed;

  SearchMemo(DismissalStore store, ReaderSource readers) {
    this.store = store;
    this.readers = readers;
  }

  @Override
  public List<Trace> findReaders(List<Resource> keys) {
    try {
      List<Trace> traces = readers.findReaders(keys);
      lookups.add(new ReaderLookup(keys, hashSites(traces)));
      return traces;
    } catch (SandboxException e) {
      lookupFailed = true;
      throw e;
    }
  }

  /**
   * Returns the verdict with which an equal plan was dismissed, or else that of {@code search}.
   *
   * @param explainsAnomaly as in {@link Exploration.Goal}
   */
  Verdict obtainVerdict(ReplayPlan plan, boolean explainsAnomaly, Supplier<Verdict> search) {
    long planHash = hashPlan(plan, explainsAnomaly);
    Optional<Dismissal> known = store.findDismissal(planHash).filter(this::hasSameReaders);
    if (known.isPresent()) {
      return known.get().verdict();
    }
    lookups.clear();
    lookupFailed = false;
    Verdict verdict = search.get();
    if (verdict.dismissesWitness() && !lookupFailed) {
      store.addDismissal(planHash, new Dismissal(verdict, List.copyOf(lookups)));
    }
    return verdict;
  }

  /** The lookups also tell the controller which new readers must reopen this job's verdict. */
  private boolean hasSameReaders(Dismissal dismissal) {
    return dismissal.lookups().stream()
        .allMatch(lookup -> hashSites(readers.findReaders(lookup.keys())) == lookup.siteHash());
  }

  private static long hashSites(List<Trace> traces) {
    return traces.stream()
        .flatMap(trace -> trace.events().stream())
        .mapToLong(event -> event.site().id() + Hashing.hashText(event.origin().buildDigest()))
        .distinct()
        .map(Hashing::mixBits)
        .sum();
  }

  /** Covers all that a search depends on, apart from the catalog and the readers. */
  private static long hashPlan(ReplayPlan plan, boolean explainsAnomaly) {
    return Hashing.hashBytes(
        Json.encodeValue(
            List.of(
                plan.recording().listTraces(),
                plan.declarations(),
                plan.contested(),
                plan.actors(),
                plan.issueOrder(),
                plan.recording().streamEvents().map(plan.liveSet()::contains).toList(),
                listAnchorEntries(plan),
                explainsAnomaly)));
  }

  /** A slice may consist of only the entries that enclose its witness's accesses. */
  private static List<String> listAnchorEntries(ReplayPlan plan) {
    return plan.liveSet().getScope() == Scope.WHOLE
        ? List.of()
        : plan.liveSet().listAnchors(plan.contested(), /* withCoupled= */ false).stream()
            .flatMap(anchor -> plan.recording().findEnclosingEntry(anchor).stream())
            .map(entry -> entry.position().traceId() + " " + entry.getPath())
            .distinct()
            .sorted()
            .toList();
  }
}
