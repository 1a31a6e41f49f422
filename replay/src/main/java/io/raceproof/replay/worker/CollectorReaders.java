package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.CollectorDirectory;
import io.raceproof.protocol.cluster.ExampleSource;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.witness.ConsultedReaders;
import io.raceproof.protocol.witness.ReaderExamples;
import io.raceproof.protocol.witness.ReaderSite;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.protocol.witness.WriterSites;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The readers of one job, from all collectors. It records its answers for the proof, and repeats
 * them for equal keys. Not thread-safe.
 */
public final class CollectorReaders implements ReaderSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(CollectorReaders.class);

  /** A query with more examples fails, since any omitted reader could change the verdict. */
  static final int MAX_EXAMPLE_COUNT = 512;

  /** The most sites of requests that a query with {@link Resource#JOBS_SUFFICE_FIELD} returns. */
  static final int MAX_OPTIONAL_SITE_COUNT = 128;

  /** How long the last collector may take after the others. Each site has two holders. */
  private static final Duration GRACE_PERIOD = Duration.ofMillis(750);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private record Offer(ExampleSource holder, ExampleSource.Example example) {}

  private final CollectorDirectory collectors;
  private final Executor threads;
  private final Predicate<Trace> obsolete;
  private final Map<Set<Resource>, ReaderExamples> answers = new LinkedHashMap<>();
  private final Set<Resource> consultedKeys = new LinkedHashSet<>();
  private final Map<Long, Integer> ranksBySite = new TreeMap<>();
  private final Map<Long, Integer> writerRanksBySite = new TreeMap<>();
  private @Nullable IOException lookupFailure;
  private boolean incomplete;

  public CollectorReaders(CollectorDirectory collectors, Executor threads) {
    this(collectors, threads, example -> false);
  }

  /** Omits the examples that are {@code obsolete}, because production no longer runs their code. */
  CollectorReaders(CollectorDirectory collectors, Executor threads, Predicate<Trace> obsolete) {
    this.obsolete = obsolete;
    this.collectors = collectors;
    this.threads = threads;
  }

  @Override
  public List<Trace> findReaders(List<Resource> keys) {
    List<Resource> wholeKeys = keys.stream().map(Resource::withoutField).distinct().toList();
    consultedKeys.addAll(wholeKeys);
    boolean jobsSuffice =
        keys.stream().allMatch(key -> key.field().equals(Resource.JOBS_SUFFICE_FIELD));
    return answers
        .computeIfAbsent(
            Set.copyOf(keys),
            unused -> new ReaderExamples(keys, fetchTraces(wholeKeys, jobsSuffice)))
        .traces();
  }

  /**
   * Returns the source for a rerun: a proof's {@code examples}, and then the readers, repair jobs
   * and start-up replies that production has gained since.
   */
  ReaderSource addTo(List<ReaderExamples> examples) {
    ReaderSource stored = ReaderExamples.toSource(examples);
    return keys -> {
      boolean startup = keys.stream().anyMatch(key -> key.store().equals(StartupCalls.STORE));
      Map<Long, Trace> traces = new LinkedHashMap<>();
      Stream.concat(
              stored.findReaders(keys).stream().filter(trace -> startup || !obsolete.test(trace)),
              findReaders(keys).stream())
          // A start-up call keeps its id when its reply changes. A proof's reader has its minimized
          // data.
          .forEach(
              trace ->
                  traces.merge(trace.traceId(), trace, (old, current) -> startup ? current : old));
      return List.copyOf(traces.values());
    };
  }

  /**
   * Returns the current examples of the requests and deliveries that write keys like {@code key}. A
   * further such site then counts as unconsulted, but no proof stores them.
   */
  List<Trace> fetchWriters(Resource key) throws IOException {
    Resource queryKey = WriterSites.createQueryKey(key);
    consultedKeys.add(queryKey);
    return readExamples(List.of(queryKey), UnaryOperator.identity(), writerRanksBySite);
  }

  /** Returns the current jobs that use {@code keys}, without counting them as consulted. */
  List<Trace> fetchJobs(List<Resource> keys) throws IOException {
    return readExamples(keys, CollectorReaders::selectJobs, new TreeMap<>());
  }

  /** Counts the writers as unconsulted, so that a report is replayed after max_staleness. */
  void forgetWriters() {
    writerRanksBySite.clear();
  }

  /** Throws the cause of the last failed lookup, if there was one. */
  void checkLookups() throws IOException {
    if (lookupFailure != null) {
      throw lookupFailure;
    }
  }

  /** Whether an answer may lack a reader or a repair job, because its holders were down. */
  boolean mayLackReaders() {
    return incomplete;
  }

  List<ReaderExamples> listAnswers() {
    return List.copyOf(answers.values());
  }

  ConsultedReaders getConsultedReaders() {
    Map<Long, Integer> ranks = new TreeMap<>(ranksBySite);
    ranks.putAll(writerRanksBySite);
    return new ConsultedReaders(List.copyOf(consultedKeys), ranks);
  }

  private List<Trace> fetchTraces(List<Resource> keys, boolean jobsSuffice) {
    try {
      return readExamples(
          keys, jobsSuffice ? this::omitExcessRequests : UnaryOperator.identity(), ranksBySite);
    } catch (IOException e) {
      lookupFailure = e;
      throw new SandboxException(
          "the collectors did not supply the readers of the affected keys: " + e.getMessage(),
          "check the collectors with `raceproof status`, then run `raceproof retry`");
    }
  }

  /** The omitted sites count as consulted, since the controller would otherwise repeat the job. */
  private List<Offer> omitExcessRequests(List<Offer> offers) {
    List<ReaderSite> sites =
        offers.stream().map(offer -> offer.example.site()).filter(site -> !isJob(site)).toList();
    if (sites.stream().mapToLong(ReaderSite::id).distinct().count() <= MAX_OPTIONAL_SITE_COUNT) {
      return offers;
    }
    LOGGER.debug("omitting the requests that read {}", sites.get(0).keys().text());
    sites.forEach(site -> ranksBySite.merge(site.id(), site.rank(), Math::max));
    return selectJobs(offers);
  }

  private static List<Offer> selectJobs(List<Offer> offers) {
    return offers.stream().filter(offer -> isJob(offer.example.site())).toList();
  }

  private static boolean isJob(ReaderSite site) {
    return site.rank() > 1;
  }

  /** Adds the sites of the returned examples to {@code ranks}. */
  private List<Trace> readExamples(
      List<Resource> keys, UnaryOperator<List<Offer>> selection, Map<Long, Integer> ranks)
      throws IOException {
    try {
      List<Offer> offers = new ArrayList<>(selection.apply(listOffers(keys)));
      offers.sort(Comparator.comparing(Offer::example, compareUsefulness(keys).reversed()));
      return readBestExamples(offers, ranks);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SandboxException("the sandbox worker is stopping", "repeat the replay");
    }
  }

  private static Comparator<ExampleSource.Example> compareUsefulness(List<Resource> keys) {
    Set<Long> keyHashes = keys.stream().map(Resource::hashKey).collect(Collectors.toSet());
    return Comparator.comparingInt((ExampleSource.Example example) -> example.site().rank())
        .thenComparing(example -> keyHashes.contains(example.keyHash()))
        .thenComparingLong(ExampleSource.Example::startMicros);
  }

  private List<Offer> listOffers(List<Resource> keys) throws IOException, InterruptedException {
    Collection<ExampleSource> sources = collectors.listExampleSources().values();
    incomplete |=
        collectors.mayLackExamples()
            && keys.stream().anyMatch(key -> !key.store().equals(StartupCalls.STORE));
    CompletionService<List<Offer>> replies = new ExecutorCompletionService<>(threads);
    for (ExampleSource source : sources) {
      var unused =
          replies.submit(
              () ->
                  source.listExamples(keys).stream()
                      .map(example -> new Offer(source, example))
                      .toList());
    }
    List<Offer> offers = new ArrayList<>();
    int answerCount = 0;
    int requiredCount = sources.size() > 1 ? sources.size() - 1 : sources.size();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    for (int count = 0; count < sources.size(); count++) {
      Future<List<Offer>> reply =
          replies.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (reply == null) {
        break;
      }
      try {
        offers.addAll(reply.get());
        if (++answerCount == requiredCount) {
          deadlineNanos = System.nanoTime() + GRACE_PERIOD.toNanos();
        }
      } catch (ExecutionException e) {
        LOGGER.debug("a collector did not list its examples", e);
      }
    }
    if (answerCount < requiredCount) {
      throw new IOException("only " + answerCount + " of " + sources.size() + " answered");
    }
    return offers;
  }

  /** Reads the first offer of each site that its holder still has. */
  private List<Trace> readBestExamples(List<Offer> offers, Map<Long, Integer> ranks)
      throws IOException {
    Map<Long, Trace> traces = new LinkedHashMap<>();
    Set<Long> servedSiteIds = new HashSet<>();
    Set<ExampleSource> failedHolders = new HashSet<>();
    int exampleCount = 0;
    for (Offer offer : offers) {
      ReaderSite site = offer.example.site();
      if (servedSiteIds.contains(site.id()) || failedHolders.contains(offer.holder)) {
        continue;
      }
      if (!traces.containsKey(offer.example.traceId())) {
        if (exampleCount == MAX_EXAMPLE_COUNT) {
          LOGGER.warn("more than {} sites read {}", MAX_EXAMPLE_COUNT, site.keys().text());
          throw new SandboxException(
              "the affected keys have more than "
                  + MAX_EXAMPLE_COUNT
                  + " readers, which one replay cannot run",
              "review the race manually, and suppress the finding if it is harmless");
        }
        try {
          List<Trace> example = offer.holder.readTraces(offer.example.traceId());
          if (example.isEmpty()) {
            continue;
          }
          if (site.store().equals(StartupCalls.STORE) || !obsolete.test(example.get(0))) {
            example.forEach(trace -> traces.putIfAbsent(trace.traceId(), trace));
          }
          exampleCount++;
        } catch (IOException | FormatException e) {
          LOGGER.debug("a collector did not send an example", e);
          failedHolders.add(offer.holder);
          continue;
        }
      }
      servedSiteIds.add(site.id());
      ranks.merge(site.id(), site.rank(), Math::max);
    }
    if (!offers.stream().allMatch(offer -> servedSiteIds.contains(offer.example.site().id()))) {
      throw new IOException("no holder of a listed example sent it");
    }
    return List.copyOf(traces.values());
  }
}
