package io.raceproof.collector.example;

import io.raceproof.collector.replication.ZoneGuess;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.ExampleHolder;
import io.raceproof.protocol.cluster.ExampleSource.Example;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.KeyTemplate;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps each example on two collectors that do not drain, in two zones if those have two. Examples
 * outlive their batches, and a start-up call recurs only when its service restarts. In each round,
 * a collector compares all holders' lists and copies what has too few holders.
 *
 * <p>Thread-safe. One thread calls {@link #runRoundIfDue}.
 */
public final class ExampleRepair {
  private static final int COPY_COUNT = 2;
  private static final int MAX_TRACES_PER_REQUEST = 64;

  /** With a stable map, a round runs at every this many calls. */
  private static final int CALLS_PER_IDLE_ROUND = 240;

  private final Member self;
  private final ExampleService local;
  private final Supplier<ClusterMap> maps;
  private final Function<Member, ExampleHolder> holders;
  private volatile long repairedEpoch;
  private int idleCallCount;
  private long knownCorruptFileCount;

  /** Whether a corrupt file was deleted after the last complete round. */
  private boolean restoring;

  private volatile boolean recovered;
  private volatile long drainedEpoch = -1;

  /** Of two examples with one key, the one with the higher rank replaces the other. */
  private record SiteKey(long siteId, String store, KeyTemplate keys) {
    static SiteKey of(Example example) {
      return new SiteKey(example.site().id(), example.site().store(), example.site().keys());
    }
  }

  private record Copy(Member holder, Example example) {}

  public ExampleRepair(
      Member self,
      ExampleService local,
      Supplier<ClusterMap> maps,
      Function<Member, ExampleHolder> holders) {
    this.self = self;
    this.local = local;
    this.maps = maps;
    this.holders = holders;
  }

  /** Whether this process has copied every example that had too few holders when it joined. */
  public boolean isRecovered() {
    return recovered;
  }

  /** Returns the map's epoch in the last complete round, or 0. */
  public long getRepairedEpoch() {
    return repairedEpoch;
  }

  /** Whether, under the current map, the other collectors hold every example of this one. */
  public boolean isDrained() {
    return drainedEpoch == maps.get().epoch();
  }

  /** Throws if a collector of the map does not answer, and repeats the round at the next call. */
  public void runRoundIfDue() throws IOException {
    local.scrubFiles();
    long corruptFileCount = local.getCorruptFileCount();
    restoring |= corruptFileCount > knownCorruptFileCount;
    knownCorruptFileCount = corruptFileCount;
    ClusterMap map = maps.get();
    Set<String> ownerIds = Set.copyOf(map.partitionOwners());
    List<Member> active =
        map.collectors().stream().filter(member -> ownerIds.contains(member.id())).toList();
    boolean stable = map.epoch() == repairedEpoch && active.size() == map.collectors().size();
    if (map.findCollector(self.incarnation()).isEmpty()
        || (stable && !restoring && ++idleCallCount < CALLS_PER_IDLE_ROUND)) {
      return;
    }
    Collection<List<Copy>> sites = listBestCopies(map);
    if (ownerIds.contains(self.id())) {
      if (!copyExamples(sites.stream().filter(copies -> isNextHolder(copies, active)).toList())) {
        return;
      }
    } else {
      boolean drained =
          sites.stream()
              .filter(this::isHeldLocally)
              .allMatch(
                  copies -> listEligible(listActiveHolders(copies, active), active).isEmpty());
      drainedEpoch = drained ? map.epoch() : -1;
    }
    recovered = true;
    restoring = false;
    repairedEpoch = map.epoch();
    // A new map starts all collectors' rounds together, and their idle rounds must not stay so.
    idleCallCount = stable ? 0 : Math.floorMod(self.incarnation(), CALLS_PER_IDLE_ROUND);
  }

  /** Returns, for each site, the copies with its highest rank. */
  private Collection<List<Copy>> listBestCopies(ClusterMap map) throws IOException {
    Map<SiteKey, List<Copy>> copiesBySite = new HashMap<>();
    for (Member member : map.collectors()) {
      for (Example example :
          (isSelf(member) ? local : holders.apply(member)).listStoredExamples()) {
        List<Copy> copies =
            copiesBySite.computeIfAbsent(SiteKey.of(example), key -> new ArrayList<>());
        copies.removeIf(copy -> copy.example.site().rank() < example.site().rank());
        if (copies.isEmpty() || copies.get(0).example.site().rank() == example.site().rank()) {
          copies.add(new Copy(member, example));
        }
      }
    }
    return copiesBySite.values();
  }

  /**
   * A process that is new or has lost a file takes every copy that is missing, so that it depends
   * on no peer's round.
   */
  private boolean isNextHolder(List<Copy> copies, List<Member> active) {
    if (isHeldLocally(copies)) {
      return false;
    }
    List<Member> held = listActiveHolders(copies, active);
    long siteId = copies.get(0).example.site().id();
    for (List<Member> eligible = listEligible(held, active);
        !eligible.isEmpty();
        eligible = listEligible(held, active)) {
      Set<String> guessedIds =
          held.isEmpty() ? Set.of() : ZoneGuess.selectPeerIds(held.get(0), active);
      Member next =
          Collections.min(
              eligible,
              Comparator.comparing((Member member) -> (recovered && !restoring) || !isSelf(member))
                  .thenComparing(member -> !guessedIds.contains(member.id()))
                  .thenComparingLong(
                      member -> Hashing.combineHashes(siteId, Hashing.hashText(member.id()))));
      if (isSelf(next)) {
        return true;
      }
      held.add(next);
    }
    return false;
  }

  /** Returns the members that may hold the next copy. It is empty if {@code held} is enough. */
  private static List<Member> listEligible(List<Member> held, List<Member> active) {
    List<Member> otherZone = listOutside(held, active, Member::getZoneOrDomain);
    return otherZone.isEmpty() ? listOutside(held, active, Member::failureDomain) : otherZone;
  }

  private static List<Member> listOutside(
      List<Member> held, List<Member> active, Function<Member, String> groups) {
    Set<String> heldGroups = held.stream().map(groups).collect(Collectors.toSet());
    return heldGroups.size() >= COPY_COUNT
        ? List.of()
        : active.stream().filter(member -> !heldGroups.contains(groups.apply(member))).toList();
  }

  private static List<Member> listActiveHolders(List<Copy> copies, List<Member> active) {
    return copies.stream()
        .map(Copy::holder)
        .filter(active::contains)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns false if a holder has replaced an example since it listed it. */
  private boolean copyExamples(List<List<Copy>> sites) throws IOException {
    Map<Member, Map<Long, List<Example>>> examplesByHolder = new LinkedHashMap<>();
    for (List<Copy> copies : sites) {
      Copy copy = copies.get(0);
      examplesByHolder
          .computeIfAbsent(copy.holder, key -> new LinkedHashMap<>())
          .computeIfAbsent(copy.example.traceId(), key -> new ArrayList<>())
          .add(copy.example);
    }
    boolean complete = true;
    for (Map.Entry<Member, Map<Long, List<Example>>> entry : examplesByHolder.entrySet()) {
      complete &= copyTraces(holders.apply(entry.getKey()), entry.getValue());
    }
    return complete;
  }

  private boolean copyTraces(ExampleHolder holder, Map<Long, List<Example>> examplesByTrace)
      throws IOException {
    boolean complete = true;
    Queue<Long> traceIds = new ArrayDeque<>(examplesByTrace.keySet());
    while (!traceIds.isEmpty()) {
      for (List<Trace> traces :
          holder.readTraceBatch(traceIds.stream().limit(MAX_TRACES_PER_REQUEST).toList())) {
        List<Example> examples = Objects.requireNonNull(examplesByTrace.get(traceIds.remove()));
        if (traces.isEmpty()) {
          complete = false;
        } else {
          local.storeCopy(examples, traces);
        }
      }
    }
    return complete;
  }

  private boolean isHeldLocally(List<Copy> copies) {
    return copies.stream().map(Copy::holder).anyMatch(this::isSelf);
  }

  private boolean isSelf(Member member) {
    return member.incarnation() == self.incarnation();
  }
}
