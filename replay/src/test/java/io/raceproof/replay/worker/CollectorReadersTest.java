package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.cluster.CollectorDirectory;
import io.raceproof.protocol.cluster.ExampleSource;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.witness.ConsultedReaders;
import io.raceproof.protocol.witness.KeyTemplate;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.protocol.witness.ReaderExamples;
import io.raceproof.protocol.witness.ReaderSite;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.TraceBuilder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CollectorReadersTest {
  private static final Resource KEY = new Resource("store", "balance:7", "");
  private static final List<Resource> KEYS = List.of(KEY);
  private static final long UNREADABLE_TRACE_ID = 99;

  private final ExecutorService threads = Executors.newCachedThreadPool();

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @Test
  void selectsEachSitesBestExampleWithoutWaitingForAHungCollector() {
    CollectorReaders readers =
        createReaders(
            new Holder(
                false,
                List.of(
                    createExample(1, 1, 10, KEY.hashKey()),
                    createExample(2, 0, 21, KEY.hashKey()))),
            new Holder(false, List.of(createExample(1, 1, 11, 0), createExample(2, 1, 20, 0))),
            new Holder(true, List.of()));

    assertThat(readers.findReaders(KEYS)).extracting(Trace::traceId).containsExactly(10L, 20L);
    ConsultedReaders consulted = readers.getConsultedReaders();
    assertThat(consulted.lacksSite(createSite(2, 1))).isFalse();
    assertThat(consulted.lacksSite(createSite(2, 2))).isTrue();
    assertThat(consulted.lacksSite(createSite(3, 0))).isTrue();
    ReaderSource stored = ReaderExamples.toSource(readers.listAnswers());
    assertThat(stored.findReaders(List.of(new Resource("store", "balance:8", "")))).hasSize(2);
    assertThat(stored.findReaders(List.of(new Resource("store", "stock:7", "")))).isEmpty();
  }

  @Test
  void lookupFailsWithoutTwoCollectorsThatMayHoldBothCopies() {
    CollectorReaders readers =
        createReaders(
            LongStream.rangeClosed(1, 5)
                .mapToObj(id -> new Holder(id > 3, List.of(createExample(id, 1, id, 0))))
                .toArray(Holder[]::new));

    assertThatThrownBy(() -> readers.findReaders(KEYS)).hasMessageContaining("only 3 of 5");
  }

  @Test
  void unreadableExampleFallsBackToAnotherHolderOrFails() {
    Holder failing = new Holder(false, List.of(createExample(1, 1, UNREADABLE_TRACE_ID, 0)));
    Holder healthy = new Holder(false, List.of(createExample(1, 1, 10, 0)));

    assertThat(createReaders(failing, healthy).findReaders(KEYS))
        .extracting(Trace::traceId)
        .containsExactly(10L);
    assertThatThrownBy(() -> createReaders(failing).findReaders(KEYS))
        .isInstanceOf(SandboxException.class);
  }

  @Test
  void failedLookupPreventsAVerdict() throws IOException {
    CollectorReaders readers =
        createReaders(new Holder(false, List.of(createExample(1, 1, UNREADABLE_TRACE_ID, 0))));
    readers.checkLookups();

    assertThatThrownBy(() -> readers.findReaders(KEYS)).isInstanceOf(SandboxException.class);
    assertThatThrownBy(readers::checkLookups).isInstanceOf(IOException.class);
  }

  @Test
  void queryReturnsEveryExampleOrFails() {
    int limit = CollectorReaders.MAX_EXAMPLE_COUNT;
    List<ExampleSource.Example> examples =
        LongStream.rangeClosed(1000, 1000L + limit)
            .mapToObj(id -> createExample(id, 1, id, 0))
            .toList();

    assertThat(createReaders(new Holder(false, examples.subList(0, limit))).findReaders(KEYS))
        .hasSize(limit);
    assertThatThrownBy(() -> createReaders(new Holder(false, examples)).findReaders(KEYS))
        .isInstanceOf(SandboxException.class)
        .hasMessageContaining("more than " + limit + " readers");
  }

  @Test
  void returnsOnlyJobsIfTheySufficeAndVeryManyRequestsRead() {
    List<Resource> keys =
        List.of(new Resource(KEY.store(), KEY.key(), Resource.JOBS_SUFFICE_FIELD));
    List<ExampleSource.Example> examples =
        LongStream.rangeClosed(1000, 2000)
            .mapToObj(id -> createExample(id, id == 1000 ? 2 : 1, id, 0))
            .toList();
    int exampleCount = CollectorReaders.MAX_OPTIONAL_SITE_COUNT + 1;
    CollectorReaders readers = createReaders(new Holder(false, examples));

    assertThat(readers.findReaders(keys)).extracting(Trace::traceId).containsExactly(1000L);
    assertThat(readers.getConsultedReaders().lacksSite(createSite(2000, 1))).isFalse();
    assertThat(
            createReaders(new Holder(false, examples.subList(0, exampleCount))).findReaders(keys))
        .hasSize(exampleCount);
  }

  @Test
  void rerunGetsTheStoredAndTheCurrentExamplesThatAreNotObsolete() {
    CollectorReaders readers =
        createReaders(
            example -> example.traceId() % 2 == 1,
            new Holder(false, List.of(createExample(1, 1, 10, 0), createExample(2, 1, 11, 0))));
    List<Trace> stored = List.of(new Trace(2, List.of()), new Trace(3, List.of()));

    assertThat(readers.addTo(List.of(new ReaderExamples(KEYS, stored))).findReaders(KEYS))
        .extracting(Trace::traceId)
        .containsExactly(2L, 10L);
  }

  @Test
  void rerunGetsTheCurrentReplyToAStartupCall() {
    List<Resource> keys = List.of(StartupCalls.getResource("shop"));
    List<Trace> stored = List.of(new TraceBuilder(10, 0, 1).build());
    CollectorReaders readers =
        createReaders(new Holder(false, List.of(createExample(1, 1, 10, 0))));

    assertThat(readers.addTo(List.of(new ReaderExamples(keys, stored))).findReaders(keys))
        .containsExactly(new Trace(10, List.of()));
  }

  private CollectorReaders createReaders(Holder... holders) {
    return createReaders(example -> false, holders);
  }

  private CollectorReaders createReaders(Predicate<Trace> obsolete, Holder... holders) {
    return new CollectorReaders(
        new CollectorDirectory() {
          @Override
          public Map<String, ExampleSource> listExampleSources() {
            return Stream.of(holders).collect(Collectors.toMap(Holder::toString, holder -> holder));
          }

          @Override
          public List<Event> findOperations(OperationQuery query, long nearMicros) {
            return List.of();
          }
        },
        threads,
        obsolete);
  }

  private static ReaderSite createSite(long id, int rank) {
    return new ReaderSite(id, "store", new KeyTemplate("balance:{}", false), rank);
  }

  /** A higher {@code traceId} is a later trace. */
  private static ExampleSource.Example createExample(
      long siteId, int rank, long traceId, long keyHash) {
    return new ExampleSource.Example(createSite(siteId, rank), traceId, keyHash, traceId);
  }

  private record Holder(boolean hung, List<Example> examples) implements ExampleSource {
    @Override
    public List<Example> listExamples(List<Resource> keys) {
      while (hung && !Thread.interrupted()) {
        LockSupport.park();
      }
      return examples;
    }

    @Override
    public List<Trace> readTraces(long traceId) throws IOException {
      if (traceId == UNREADABLE_TRACE_ID) {
        throw new IOException("unreadable");
      }
      return List.of(new Trace(traceId, List.of()));
    }
  }
}
