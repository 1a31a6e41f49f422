package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The state's jobs, sorted by the ranks that they had when they were last examined. It is derived
 * from the state, and no operation reads the whole queue.
 *
 * <p>Replays only worsen the ranks of other sites' jobs, so a first job whose rank is still current
 * is the best one. Ranks improve when a job of the same sites ends, for which callers invoke {@link
 * #updateSites}, and as counts expire, which {@link #sweepRanks} notices. Callers hold the state's
 * lock.
 */
final class JobIndex {
  /** A new leader indexes a long queue in parts, so that heartbeats and leases get the lock. */
  private static final int MAX_ADDED_COUNT = 2048;

  /**
   * A search updates this many outdated ranks, and then settles for the best job that it has seen.
   */
  private static final int UPDATES_PER_SEARCH = 4;

  /**
   * The searches between two sweeps share this many further updates, so infrequent ones are exact.
   */
  private static final int SHARED_UPDATE_COUNT = 1024;

  private static final int SWEPT_COUNT = 2048;

  /** The jobs of one tier. */
  private static final class TierIndex {
    final NavigableSet<JobRank> best = new TreeSet<>(JobRank.BEST_FIRST);
    final NavigableSet<JobRank> newest = new TreeSet<>(JobRank.NEWEST_FIRST);
    final Map<String, NavigableSet<JobRank>> bestByService = new HashMap<>();

    void addRank(JobRank rank) {
      best.add(rank);
      newest.add(rank);
      bestByService
          .computeIfAbsent(rank.getService(), unused -> new TreeSet<>(JobRank.BEST_FIRST))
          .add(rank);
    }

    void removeRank(JobRank rank) {
      best.remove(rank);
      newest.remove(rank);
      bestByService.computeIfPresent(
          rank.getService(),
          (service, ranks) -> ranks.remove(rank) && ranks.isEmpty() ? null : ranks);
    }
  }

  private final JobRanker ranker;
  private final NavigableMap<Long, JobRank> ranksByJobId = new TreeMap<>();
  private final Map<RecentReplays.SitePair, List<Long>> jobIdsBySites = new HashMap<>();
  private final Map<JobTier, TierIndex> tiers = new EnumMap<>(JobTier.class);

  /** The jobs from {@code firstAddedId} through this one are indexed. */
  private long lastAddedId;

  private long firstAddedId;
  private long lastSweptId;
  private int remainingUpdateCount = SHARED_UPDATE_COUNT;

  /** {@code lastJobId} is that of the newest job that an earlier leader may have queued. */
  JobIndex(JobRanker ranker, long lastJobId) {
    this.ranker = ranker;
    lastAddedId = lastJobId;
    firstAddedId = lastJobId + 1;
  }

  /** Indexes the jobs that the state has gained. */
  void addNewJobs(ControllerState state, Instant now) {
    addJobs(state, state.getJobs().listJobsAfter(lastAddedId), now);
    if (ranksByJobId.size() - countJobs(JobTier.UNAVAILABLE) < MAX_ADDED_COUNT) {
      addEarlierJobs(state, now);
    }
  }

  /**
   * Indexes the next part of an earlier leader's queue. New bugs are at its end, which comes first.
   */
  void addEarlierJobs(ControllerState state, Instant now) {
    addJobs(state, state.getJobs().listJobsBefore(firstAddedId, MAX_ADDED_COUNT), now);
  }

  /** Updates the jobs that have the sites of {@code job}, including itself. */
  void updateSites(ControllerState state, Job job, Instant now) {
    for (long jobId :
        List.copyOf(jobIdsBySites.getOrDefault(RecentReplays.SitePair.of(job), List.of()))) {
      updateRank(state, Objects.requireNonNull(ranksByJobId.get(jobId)), now);
    }
  }

  /** Updates the next part of the queue, in a cycle. */
  void sweepRanks(ControllerState state, Instant now) {
    List<JobRank> swept = new ArrayList<>();
    for (Iterator<JobRank> ranks = ranksByJobId.tailMap(lastSweptId, false).values().iterator();
        ranks.hasNext() && swept.size() < SWEPT_COUNT; ) {
      swept.add(ranks.next());
    }
    lastSweptId = swept.size() < SWEPT_COUNT ? 0 : swept.get(SWEPT_COUNT - 1).job().id();
    swept.forEach(rank -> updateRank(state, rank, now));
    remainingUpdateCount = SHARED_UPDATE_COUNT;
  }

  /** May count jobs that have ended or belong to a lower tier by now. */
  int countJobs(JobTier tier) {
    return getTier(tier).best.size();
  }

  Optional<JobRank> findBest(ControllerState state, JobTier tier, Instant now) {
    return findFirst(state, List.of(getTier(tier).best), JobRank.BEST_FIRST, now);
  }

  Optional<JobRank> findNewest(ControllerState state, JobTier tier, Instant now) {
    return findFirst(state, List.of(getTier(tier).newest), JobRank.NEWEST_FIRST, now);
  }

  Optional<JobRank> findBestOfServices(
      ControllerState state, JobTier tier, Set<String> services, Instant now) {
    Map<String, NavigableSet<JobRank>> bestByService = getTier(tier).bestByService;
    return findFirst(
        state,
        services.stream().map(bestByService::get).filter(Objects::nonNull).toList(),
        JobRank.BEST_FIRST,
        now);
  }

  /** Returns the oldest job whose sites have no running job. */
  Optional<JobRank> findOldest(ControllerState state, Instant now) {
    Map.Entry<Long, JobRank> entry = ranksByJobId.firstEntry();
    for (int updateCount = 0;
        entry != null && updateCount < UPDATES_PER_SEARCH;
        entry = ranksByJobId.higherEntry(entry.getKey())) {
      if (isSelectable(entry.getValue())) {
        updateCount++;
        Optional<JobRank> current =
            updateRank(state, entry.getValue(), now).filter(JobIndex::isSelectable);
        if (current.isPresent()) {
          return current;
        }
      }
    }
    return Optional.empty();
  }

  /** Returns up to {@code maxCount} of the tier's first jobs, which may have ended. */
  List<Job> listFirstJobs(JobTier tier, int maxCount) {
    return getTier(tier).best.stream().limit(maxCount).map(JobRank::job).toList();
  }

  private void addJobs(ControllerState state, List<Job> jobs, Instant now) {
    jobs.forEach(ranker.recent()::recordEnqueue);
    for (Job job : jobs) {
      firstAddedId = Math.min(firstAddedId, job.id());
      lastAddedId = Math.max(lastAddedId, job.id());
      jobIdsBySites
          .computeIfAbsent(RecentReplays.SitePair.of(job), unused -> new ArrayList<>(1))
          .add(job.id());
      addRank(ranker.computeRank(state, job, now));
    }
  }

  private static boolean isSelectable(JobRank rank) {
    return rank.tier() != JobTier.UNAVAILABLE && rank.tier() != JobTier.DUPLICATE;
  }

  /** Returns the first job of some sets of one tier, which are sorted by {@code order}. */
  private Optional<JobRank> findFirst(
      ControllerState state,
      List<NavigableSet<JobRank>> sets,
      Comparator<JobRank> order,
      Instant now) {
    JobRank bestUpdated = null;
    for (int updateCount = 0;
        updateCount < UPDATES_PER_SEARCH || takeSharedUpdate();
        updateCount++) {
      JobRank first =
          sets.stream()
              .filter(ranks -> !ranks.isEmpty())
              .map(NavigableSet::first)
              .min(order)
              .orElse(null);
      if (first == null) {
        break;
      }
      JobRank current = updateRank(state, first, now).orElse(null);
      if (current != null && current.tier() == first.tier()) {
        if (order.compare(current, first) <= 0) {
          return Optional.of(current);
        }
        if (bestUpdated == null || order.compare(current, bestUpdated) < 0) {
          bestUpdated = current;
        }
      }
    }
    return Optional.ofNullable(bestUpdated);
  }

  private boolean takeSharedUpdate() {
    remainingUpdateCount = Math.max(-1, remainingUpdateCount - 1);
    return remainingUpdateCount >= 0;
  }

  /** Returns the current rank, or empty if the job has ended. */
  private Optional<JobRank> updateRank(ControllerState state, JobRank stored, Instant now) {
    Job job = stored.job();
    if (state.getJobs().findJob(job.id()).isEmpty()) {
      getTier(stored.tier()).removeRank(stored);
      ranksByJobId.remove(job.id());
      jobIdsBySites.computeIfPresent(
          RecentReplays.SitePair.of(job),
          (sites, ids) -> ids.remove(Long.valueOf(job.id())) && ids.isEmpty() ? null : ids);
      return Optional.empty();
    }
    JobRank current = ranker.computeRank(state, job, now);
    if (current.hasSamePosition(stored)) {
      return Optional.of(stored);
    }
    getTier(stored.tier()).removeRank(stored);
    addRank(current);
    return Optional.of(current);
  }

  private void addRank(JobRank rank) {
    ranksByJobId.put(rank.job().id(), rank);
    getTier(rank.tier()).addRank(rank);
  }

  private TierIndex getTier(JobTier tier) {
    return tiers.computeIfAbsent(tier, unused -> new TierIndex());
  }
}
