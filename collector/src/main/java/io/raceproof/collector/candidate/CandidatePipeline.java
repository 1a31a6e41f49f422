package io.raceproof.collector.candidate;

import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.candidate.OfferSelector.DueOffer;
import io.raceproof.collector.lookup.Lookups;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.CoverageGap;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.cluster.OfferBacklog;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.io.Timeline;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.MissingEvidence.Cause;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds witnesses until their windows are decided, offers them to the controller, and has the
 * accepted ones assembled. Confined to the candidates' thread.
 */
final class CandidatePipeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(CandidatePipeline.class);
  private static final int MAX_OFFER_COUNT = 256;
  private static final int MAX_ASSEMBLY_COUNT = 256;

  /** Further assemblies for expedited offers, so that a new race does not wait for a backlog. */
  private static final int MAX_EXPEDITED_COUNT = 64;

  private static final long RETRY_MICROS = 1_000_000;

  /** Limits the judging of witnesses to a tenth of the thread, which also assembles. */
  private static final int PAUSE_FACTOR = 9;

  private static final long MAX_PAUSE_MICROS = 3_000_000;
  private static final long MAX_RETRY_MICROS = 15_000_000;

  /**
   * Offers are batched for this long unless one {@link #isUrgent}, because each request costs the
   * leader more than ten offers do.
   */
  private static final long REPEAT_INTERVAL_MICROS = 500_000;

  /** Windows that are this much overdue show an outage of the controllers, or a replay. */
  private static final long OUTAGE_MICROS = 10_000_000;

  private static final Set<Cause> PERMANENT_CAUSES =
      Set.of(Cause.GAP, Cause.EVICTED, Cause.INDETERMINATE_WRITE, Cause.UNRECORDED_WRITE);

  private record QueueKey(Signature signature, long classId, Anomaly anomaly) {
    static QueueKey of(Witness witness) {
      return new QueueKey(witness.signature(), witness.classId(), witness.anomaly());
    }
  }

  private final Platform platform;
  private final CollectorSettings settings;
  private final Supplier<WindowView> views;
  private final Predicate<Witness> hasLateAccess;
  private final Worker worker;
  private final CandidateAssembler assembler;
  private final Map<QueueKey, WitnessQueue> queues = new LinkedHashMap<>();
  private final DelayedWitnesses delayed =
      new DelayedWitnesses(witness -> getQueue(witness).addWitness(witness));
  private final ConsumerDirectory consumers = new ConsumerDirectory();
  private final UnsentTallies tallies = new UnsentTallies();
  private final PatternTurns turns = new PatternTurns();
  private final OfferSelector selector = new OfferSelector(turns);
  private final WitnessBudget budget;
  private final DroppedClasses dropped = new DroppedClasses();
  private long evictedMicros;
  private WitnessJudge judge = new WitnessJudge(WindowView.NONE);
  private boolean hasOverdueOffer;
  private boolean offering;
  private long nextJudgementMicros;
  private long nextRepeatMicros;

  CandidatePipeline(
      Platform platform,
      CollectorSettings settings,
      Lookups lookups,
      Supplier<WindowView> views,
      Predicate<Witness> hasLateAccess,
      Consumer<CoverageGap> onGap) {
    this.hasLateAccess = hasLateAccess;
    this.platform = platform;
    this.settings = settings;
    this.views = views;
    this.budget = new WitnessBudget(settings.memoryBytes());
    this.evictedMicros = getNowMicros();
    this.worker = platform.createWorker("offer");
    this.assembler = new CandidateAssembler(platform, lookups, views, this::retryWitness, onGap);
  }

  /** Any thread may call it. */
  ConsumerDirectory getConsumers() {
    return consumers;
  }

  void addTally(OccurrenceTally.Key key, OccurrenceTally tally) {
    tallies.addTally(key, tally);
  }

  void addWitness(Witness witness) {
    if (Timeline.ENABLED && !queues.containsKey(QueueKey.of(witness))) {
      Timeline.logStage(Timeline.Stage.FOUND, witness);
    }
    delayed.addWitness(witness, platform.scheduler().getWallMicros());
  }

  /** Returns the earliest time whose windows are awaited, or {@link Long#MAX_VALUE}. */
  long getEarliestAwaitedMicros() {
    long now = getNowMicros();
    return getEarliestMicros(
        assembler.getEarliestMicros(),
        queue -> queue.isDue(now) ? queue.getEarliestStartMicros() : Long.MAX_VALUE);
  }

  /** Returns the earliest time whose batches the log must retain, or {@link Long#MAX_VALUE}. */
  long getEarliestPinnedMicros() {
    long now = getNowMicros();
    long horizonMicros = TimeUnit.MICROSECONDS.convert(settings.horizon());
    return getEarliestMicros(
        assembler.getEarliestPinnedMicros(), queue -> queue.getPinnedMicros(horizonMicros, now));
  }

  /**
   * Like {@link #getEarliestPinnedMicros}, for only the unsampled anomalies that may lack a
   * candidate. A rebuild must find those again if this collector fails.
   */
  long getAnomalyPinnedMicros() {
    long now = getNowMicros();
    long horizonMicros = TimeUnit.MICROSECONDS.convert(settings.horizon());
    return queues.entrySet().stream()
        .filter(entry -> entry.getKey().anomaly() != Anomaly.NONE)
        .map(Map.Entry::getValue)
        .filter(queue -> queue.isUndecided() && !queue.isEmpty())
        .filter(queue -> isUnsampledAnomaly(queue.getNewestWitness()))
        .mapToLong(queue -> queue.getPinnedMicros(horizonMicros, now))
        .reduce(
            Math.min(
                delayed.getEarliestMicros(),
                assembler.getEarliestPinnedMicros(CandidatePipeline::isUnsampledAnomaly)),
            Math::min);
  }

  private static boolean isUnsampledAnomaly(Witness witness) {
    return witness.anomaly() != Anomaly.NONE && witness.sampleGroups() == null;
  }

  /**
   * Forgets the witnesses before {@code micros}, except the pinned ones, and those past the {@link
   * WitnessBudget}.
   */
  void evictBefore(long micros, boolean logHalfFull) {
    long now = getNowMicros();
    boolean outage = areWindowsOverdue();
    int expiredCount = 0;
    for (WitnessQueue queue : queues.values()) {
      if (outage) {
        queue.addOutage(evictedMicros, now);
      } else {
        Optional.ofNullable(queue.expireFirstOffer(micros, logHalfFull, now))
            .ifPresent(dropped::addClass);
      }
      expiredCount += queue.expireDeferral(micros, logHalfFull, now) ? 1 : 0;
      queue.removeWitnessesBefore(micros, now);
    }
    if (expiredCount > 0) {
      LOGGER.warn(
          "Dropped the witnesses of {} deferred classes, because {}. Those that do not recur count as shed",
          expiredCount,
          logHalfFull
              ? "the log is half full"
              : "they have waited for " + OfferDecision.MAX_DEFERRAL.toSeconds() + " s");
    }
    evictedMicros = now;
    queues.values().removeIf(queue -> queue.isEmpty() && queue.isDue(now));
    applyBudget();
    assembler.expirePins(logHalfFull);
    tallies.evictBefore(
        micros - settings.getRetentionMicros(),
        queues.keySet().stream().map(QueueKey::signature).collect(Collectors.toSet()));
    hasOverdueOffer = queues.values().stream().anyMatch(queue -> queue.isOverdue(now));
  }

  /**
   * Retries the incomplete candidates a second after the last call. Call it while a replay may
   * bring their evidence, because their witnesses may expire before their backoff does.
   */
  void rescheduleRetries() {
    long retryMicros = getNowMicros() + RETRY_MICROS;
    queues.values().forEach(queue -> queue.rescheduleRetries(retryMicros));
  }

  /** Returns the backlog as of the last offers and the last eviction. */
  OfferBacklog getOfferBacklog() {
    return new OfferBacklog(selector.getUnofferedClassCount(), hasOverdueOffer, dropped.getCount());
  }

  /**
   * Offers and assembles whatever the current windows allow. Retention explains missing batches
   * only near {@code deletedThroughMicros}.
   */
  void advanceWitnesses(long deletedThroughMicros) {
    delayed.releaseWitnesses(views.get());
    assembler.startLookups();
    int freeCount = MAX_ASSEMBLY_COUNT - assembler.getJobCount();
    int capacity = Math.max(0, Math.min(MAX_OFFER_COUNT, freeCount));
    int expeditedCapacity = MAX_EXPEDITED_COUNT + Math.min(0, freeCount);
    if (offering || expeditedCapacity <= 0 || getNowMicros() < nextJudgementMicros) {
      return;
    }
    long now = getNowMicros();
    judge = judge.withView(views.get());
    long edgeMicros =
        Math.min(
            deletedThroughMicros + TimeUnit.MICROSECONDS.convert(settings.horizon()),
            platform.scheduler().getWallMicros()
                - TimeUnit.MICROSECONDS.convert(
                    settings.horizon().plus(settings.windowDeadline())));

    // The leader accepts a class again after 5 s, which would lengthen a backlog that long.
    Map<QueueKey, Boolean> completeByBackloggedKey =
        assembler
            .streamBackloggedOffers()
            .collect(
                Collectors.toMap(
                    offer -> QueueKey.of(offer.witness()),
                    WitnessOffer::complete,
                    Boolean::logicalOr));
    List<DueOffer> dueOffers = new ArrayList<>();
    queues.forEach(
        (key, queue) -> {
          if (queue.isDue(now) && !completeByBackloggedKey.getOrDefault(key, false)) {
            queue.removeRetentionArtifacts(
                judge, witness -> witness.endMicros() < edgeMicros && !hasLateAccess.test(witness));
            Optional.ofNullable(queue.findOffer(judge, now))
                .filter(offer -> offer.complete() || !completeByBackloggedKey.containsKey(key))
                .ifPresent(offer -> dueOffers.add(new DueOffer(queue, offer)));
          }
        });
    nextJudgementMicros =
        getNowMicros() + Math.min(MAX_PAUSE_MICROS, PAUSE_FACTOR * (getNowMicros() - now));
    List<WitnessOffer> offers =
        selector
            .addExpeditedOffers(
                selector.selectOffers(dueOffers, capacity), dueOffers, expeditedCapacity)
            .stream()
            .map(DueOffer::offer)
            .toList();
    if (offers.isEmpty()
        || (now < nextRepeatMicros
            && (capacity == 0 || offers.size() < capacity)
            && offers.stream().noneMatch(this::isUrgent))) {
      return;
    }
    offering = true;
    nextRepeatMicros = now + REPEAT_INTERVAL_MICROS;
    List<WitnessOffer> countedOffers = offers.stream().map(tallies::attachTallies).toList();
    worker.submitTask(
        () -> platform.sink().offerWitnesses(countedOffers),
        decisions -> applyDecisions(offers, decisions),
        failure -> {
          LOGGER.debug("Offering {} witnesses failed", offers.size(), failure);
          countedOffers.forEach(tallies::restoreTallies);
          platform.scheduler().scheduleTask(RETRY_MICROS, () -> offering = false);
        });
  }

  private boolean isUrgent(WitnessOffer offer) {
    WitnessQueue queue = getQueue(offer.witness());
    return queue.isPinned() && queue.isExpedited(offer) && offer.witness().sampleGroups() == null;
  }

  /**
   * Keeps a witness whose evidence may still arrive: the only holder of a batch may rejoin, and a
   * running request may end.
   */
  private void retryWitness(WitnessOffer offer, List<MissingEvidence> missingEvidence) {
    Witness witness = offer.witness();
    WitnessQueue queue = getQueue(witness);
    long delayMicros = RETRY_MICROS;
    if (offer.complete()) {
      queue.retryBy(getNowMicros() + RETRY_MICROS);
      // Only a lookup shows whether its traces have become whole, so the attempts back off.
      delayMicros +=
          Math.min(
              MAX_RETRY_MICROS, (platform.scheduler().getWallMicros() - witness.endMicros()) / 4);
    }
    if (!missingEvidence.stream()
        .map(MissingEvidence::cause)
        .allMatch(PERMANENT_CAUSES::contains)) {
      queue.addRetry(witness, getNowMicros() + delayMicros);
    }
  }

  private void applyDecisions(List<WitnessOffer> offers, List<OfferDecision> decisions) {
    offering = false;
    for (int index = 0; index < offers.size(); index++) {
      WitnessOffer offer = offers.get(index);
      WitnessQueue queue = getQueue(offer.witness());
      boolean expedited = queue.isExpedited(offer);
      if (queue.isUnoffered()) {
        Timeline.logStage(Timeline.Stage.OFFERED, offer.witness(), offer.complete());
      }
      queue.applyDecision(
          offer, decisions.get(index), hasLateAccess.test(offer.witness()), getNowMicros());
      if (decisions.get(index).accepted()) {
        Timeline.logStage(Timeline.Stage.ACCEPTED, offer.witness());
        CandidateAssembly assembly = new CandidateAssembly(offer, settings, consumers);
        int turn = turns.takeTurn(offer.witness(), getNowMicros());
        if (expedited) {
          assembler.addExpeditedAssembly(assembly, turn);
        } else {
          assembler.addAssembly(assembly, turn);
        }
      }
    }
    assembler.startLookups();
  }

  /** No class can be offered then. An overloaded leader that still answers heartbeats is none. */
  private boolean areWindowsOverdue() {
    WindowView view = views.get();
    return Math.min(
            view.coverage().throughMicros(),
            view.expiredBeforeMicros() + settings.getWindowDeadlineMicros())
        < platform.scheduler().getWallMicros() - OUTAGE_MICROS;
  }

  /** The controller counts the dropped classes that it has deferred. */
  private void applyBudget() {
    List<WitnessQueue> excess = budget.selectExcessQueues(queues.values());
    excess.stream()
        .filter(queue -> queue.isUnoffered() && !queue.isEmpty())
        .forEach(queue -> dropped.addClass(queue.getNewestWitness()));
    queues.values().removeAll(Set.copyOf(excess));
    dropped.takeIncompleteWitnesses().forEach(witness -> getQueue(witness).addWitness(witness));
    budget.trimQueues(queues.values());
  }

  private long getEarliestMicros(long assemblyMicros, ToLongFunction<WitnessQueue> getMicros) {
    return queues.values().stream()
        .mapToLong(getMicros)
        .reduce(Math.min(assemblyMicros, delayed.getEarliestMicros()), Math::min);
  }

  private WitnessQueue getQueue(Witness witness) {
    return queues.computeIfAbsent(QueueKey.of(witness), unused -> new WitnessQueue(getNowMicros()));
  }

  private long getNowMicros() {
    return platform.scheduler().getMonotonicMicros();
  }
}
