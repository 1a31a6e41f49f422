package io.raceproof.emitter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.wire.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmitterSessionTest {
  private static final int BUFFER_BYTES = 600_000;

  private final Map<Long, String> requestsByTraceId = new HashMap<>();
  private final List<Batch> storedBatches = new ArrayList<>();
  private final List<String> connectedAddresses = new ArrayList<>();
  private final Deque<Frame> replies = new ArrayDeque<>();
  private long nowMicros = 1_800_000_000_000_000L;
  private final List<Frame.CreditRequest> creditRequests = new ArrayList<>();
  private final List<Frame.Hello> hellos = new ArrayList<>();
  private long collectorOffsetMicros;
  private String addressWithWrongTime = "";
  private Behavior behavior = Behavior.ACKNOWLEDGE;
  private final HybridClock clock = new HybridClock(() -> nowMicros);
  private EmitterSession session = createSession(BUFFER_BYTES);

  private enum Behavior {
    ACKNOWLEDGE,
    REFUSE,
    IGNORE
  }

  @AfterEach
  void assertBalancedLedgers() {
    assertThat(listHeaders())
        .extracting(BatchHeader::ledger)
        .isNotEmpty()
        .allMatch(
            ledger ->
                ledger.buffered() >= 0
                    && ledger.emitted()
                        == ledger.acknowledged()
                            + ledger.buffered()
                            + ledger.sampledOut()
                            + ledger.dropped());
    // The content that follows an outline is no further event.
    Set<EventId> outlineIds = new HashSet<>();
    long eventCount = 0;
    for (Event event : listStoredEvents()) {
      if (event.isOutline()) {
        outlineIds.add(event.getId());
      }
      eventCount +=
          event.isOutline() || !outlineIds.remove(event.getId()) ? event.kind().eventCount() : 0;
    }
    assertThat(eventCount).isEqualTo(session.getLedger().acknowledged());
  }

  @Test
  void idleEmitterSealsEvery250Milliseconds() {
    advanceMillis(1100);
    assertThat(listHeaders())
        .extracting(header -> header.id().sequence())
        .containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(getLastSeal().throughMicros()).isEqualTo(nowMicros);
  }

  @Test
  void sealDoesNotWaitForTheEventsThatArriveDuringASlowBuild() {
    advanceMillis(1100);
    nowMicros += 250_000;
    long burstMicros = clock.readMicros();
    emitSlowEvents(2);

    advanceMillis(50);

    assertThat(getLastSeal().throughMicros()).isGreaterThan(burstMicros);
    assertThat(listStoredEvents()).hasSize(1);
    assertThat(clock.readMicros() - burstMicros).isLessThan(15_000_000);
    advanceMillis(1000);
    assertThat(listStoredEvents()).hasSize(2);
  }

  @Test
  void sealListsACommandUntilItEnds() {
    EventBuffer.PendingCommand command = session.getBuffer().beginCommand(42);
    advanceMillis(500);
    assertThat(getLastSeal().inFlight())
        .extracting(Seal.InFlightAccess::keyHash)
        .containsExactly(42L);
    command.end();
    advanceMillis(500);
    assertThat(getLastSeal().inFlight()).isEmpty();
  }

  @Test
  void commandThatNothingCanEndBecomesAGap() {
    var unused = session.getBuffer().beginCommand(42).hashCode();
    System.gc();
    advanceMillis(500);

    assertThat(getLastSeal().inFlight()).isEmpty();
    assertThat(listGaps()).extracting(Gap::cause).containsExactly(Gap.Cause.HOOK_FAILURE);
  }

  @Test
  void ongoingGapCoversEverySealUntilItEnds() {
    session.getBuffer().setGapOngoing(Gap.Cause.DISABLED, true);
    advanceMillis(1000);
    assertThat(listHeaders())
        .allMatch(
            header ->
                header.gaps().get(0).allPatterns()
                    && header.gaps().get(0).endMicros() >= header.seal().throughMicros());

    session.getBuffer().setGapOngoing(Gap.Cause.DISABLED, false);
    long endMicros = clock.readMicros();
    advanceMillis(1000);
    assertThat(listGaps().stream().mapToLong(Gap::endMicros).max()).hasValue(endMicros - 1);
  }

  @Test
  void sealListsAHeldEventUntilItsHoldTimesOut() {
    Event event = SampleEvents.createWrite("stock:1", clock.readMicros(), 10);
    emitHeldEvent(event);
    advanceMillis(EventHold.TIMEOUT_MICROS / 1000 - 100);
    assertThat(session.getLedger().acknowledged()).isZero();
    assertThat(getLastSeal().inFlight())
        .containsExactly(
            new Seal.InFlightAccess(
                event.accesses().get(0).resource().hashKey(), event.position().startMicros()));
    advanceMillis(500);
    assertThat(session.getLedger().acknowledged()).isOne();
    assertThat(getLastSeal().inFlight()).isEmpty();
  }

  @Test
  void eventThatRequiresItsReleaseLeavesAGapAtTheTimeout() {
    Event event = SampleEvents.createWrite("session:1", clock.readMicros(), 10);
    EventHold hold =
        new EventHold() {
          @Override
          public boolean isReleased() {
            return false;
          }

          @Override
          public boolean requiresRelease() {
            return true;
          }
        };
    emitDeferredEvent(clock.readMicros(), hold, () -> event);
    advanceMillis(EventHold.EXTENDED_TIMEOUT_MICROS / 1000 - 500);
    assertThat(listGaps()).isEmpty();
    advanceMillis(1000);
    assertThat(session.getLedger().acknowledged()).isZero();
    assertThat(listGaps()).extracting(Gap::eventCount).containsExactly(1L);
  }

  @Test
  void eventThatMayHoldATokenWaitsForALateRelease() {
    AtomicBoolean released = new AtomicBoolean();
    emitCommand("SET grant:k3Jq8ZpX0vLm4TnB 7", released::get);
    emitCommand("SET customer_order_history 7", () -> false);
    advanceMillis(30_000);
    assertThat(session.getLedger().acknowledged()).isOne();

    released.set(true);
    advanceMillis(500);
    assertThat(session.getLedger().acknowledged()).isEqualTo(2);
    assertThat(listGaps()).isEmpty();
  }

  @Test
  void requestWithTooManyTokensDoesNotEndTheHoldsOfOthers() {
    session = createSession(32 << 20);
    EventHold bulkHold = () -> false;
    for (int index = 0; index < 2000; index++) {
      emitCommand("SET item:k3Jq8ZpX0vLm4TnB" + index + " 7", bulkHold);
    }
    emitCommand("SET grant:k3Jq8ZpX0vLm4TnB 7", () -> false);
    advanceMillis(EventHold.TIMEOUT_MICROS / 1000 + 2000);

    assertThat(session.getLedger().acknowledged()).isEqualTo(2000);
  }

  @Test
  void eventThatMayHoldAGeneratedPasswordStaysHeld() {
    emitCommand("SET grant:7 k3Jq8ZpX", () -> false);
    advanceMillis(30_000);

    assertThat(session.getLedger().acknowledged()).isZero();
  }

  @Test
  void writtenCodeStaysHeldWithItsUniquenessCheck() {
    EventHold hold = () -> false;
    emitRead("GET grant:839205", hold, ValueSummary.ABSENT);
    emitRead("GET inbox:100001", hold, ValueSummary.ABSENT);
    emitRead("GET account:100002", hold);
    advanceMillis(1000);
    emitCommand("SET grant:839205 7", hold);
    emitCommand("SET account:100002 1799492409000", hold);
    advanceMillis(30_000);

    assertThat(listAnalyzedRequests())
        .containsExactly(
            "GET inbox:100001", "GET account:100002", "SET account:100002 1799492409000");
  }

  @Test
  void manyCodesDoNotEndTheHoldOfAToken() {
    session = createSession(32 << 20);
    EventHold hold = () -> false;
    for (int index = 0; index < 2000; index++) {
      emitCommand("SET item:" + (100_000 + index) + " 7", hold);
    }
    emitCommand("SET grant:k3Jq8ZpX0vLm4TnB 7", hold);
    advanceMillis(12_000);

    assertThat(listAnalyzedRequests())
        .hasSizeGreaterThan(1000)
        .doesNotContain("SET grant:k3Jq8ZpX0vLm4TnB 7");
  }

  @Test
  void accessesToAStoredIdAreSentBeforeTheWindowDeadline() {
    EventHold hold = () -> false;
    emitRead("GET account:3f2a9c1e-7b4d-4e8a", hold);
    emitCommand("SET account:3f2a9c1e-7b4d-4e8a 8", hold);
    emitCommand("SET grant:k3Jq8ZpX0vLm4TnB 7", hold);
    emitRead("GET grant:k3Jq8ZpX0vLm4TnB", hold);
    advanceMillis(12_000);

    assertThat(session.getLedger().acknowledged()).isEqualTo(2);
  }

  @Test
  void readThatFindsOnlySomeOfItsKeysStaysHeld() {
    EventHold hold = () -> false;
    Event event = SampleEvents.createWrite("grant", clock.readMicros(), 10);
    List<Access> reads =
        List.of(ValueSummary.ofNumber(7), ValueSummary.ABSENT).stream()
            .map(
                value ->
                    new Access(event.accesses().get(0).resource(), AccessType.READ, value, value))
            .toList();
    emitCommand("MGET account:7 grant:k3Jq8ZpX0vLm4TnB", hold, event.withAccesses(reads));
    emitCommand("SET grant:k3Jq8ZpX0vLm4TnB 7", hold);
    advanceMillis(12_000);

    assertThat(session.getLedger().acknowledged()).isZero();
  }

  @Test
  void readWhoseResultDoesNotMatchItsTokenStaysHeld() {
    EventHold hold =
        new EventHold() {
          @Override
          public boolean isReleased() {
            return false;
          }

          @Override
          public List<Bytes> listUnmatchedValues(Event event) {
            return List.of(Bytes.ofUtf8("k3Jq8ZpX0vLm4TnB"));
          }
        };
    emitRead("SELECT count(*) FROM grants WHERE id = 'k3Jq8ZpX0vLm4TnB'", hold);
    emitCommand("INSERT INTO grants VALUES ('k3Jq8ZpX0vLm4TnB')", hold);
    advanceMillis(12_000);

    assertThat(session.getLedger().acknowledged()).isZero();
  }

  @Test
  void writtenValueWithoutAShapeStaysHeldWithItsUniquenessCheck() {
    EventHold hold = createHoldWithArguments();
    emitRead("GET grant:xkqzmwpt", hold, ValueSummary.ABSENT);
    emitRead("GET account:7", hold);
    advanceMillis(1000);
    emitCommand("SET grant:xkqzmwpt 7", hold);
    emitCommand("SET account:7 red-fox", hold);
    emitCommand("INCRBY account:7 530", hold);
    advanceMillis(50_000);

    assertThat(listAnalyzedRequests()).containsExactly("GET account:7", "INCRBY account:7 530");
  }

  @Test
  void manyValuesDoNotEndTheHoldOfACode() {
    session = createSession(32 << 20);
    EventHold hold = createHoldWithArguments();
    for (int index = 0; index < 2000; index++) {
      emitCommand("SET item:" + index + " pending", hold);
    }
    emitCommand("SET grant:7 839205", hold);
    advanceMillis(12_000);

    assertThat(listAnalyzedRequests())
        .hasSizeGreaterThan(1000)
        .doesNotContain("SET grant:7 839205");
  }

  @Test
  void issuedTokenInAValueLeavesOnlyItsKeyAtTheExtendedTimeout() {
    AtomicBoolean released = new AtomicBoolean();
    emitCommand("SET grant:7 k3Jq8ZpX0vLm4TnB", released::get);
    advanceMillis(EventHold.EXTENDED_TIMEOUT_MICROS / 1000 + 1000);

    assertThat(listStoredEvents())
        .extracting(event -> event.operation().request().toString(), Event::isOutline)
        .containsExactly(tuple("", true));
    assertThat(listStoredAccesses())
        .extracting(AccessRecord::before, AccessRecord::after)
        .containsExactly(tuple(ValueSummary.UNKNOWN, ValueSummary.UNKNOWN));

    released.set(true);
    advanceMillis(500);
    assertThat(listStoredEvents()).extracting(Event::isOutline).containsExactly(true, false);
    assertThat(listGaps()).isEmpty();
  }

  @Test
  void issuedTokenInAKeyLeavesAGapAtTheExtendedTimeout() {
    emitCommand(
        "SET grant:k3Jq8ZpX0vLm4TnB 7",
        () -> false,
        SampleEvents.createWrite("grant:k3Jq8ZpX0vLm4TnB", clock.readMicros(), 10));
    advanceMillis(EventHold.EXTENDED_TIMEOUT_MICROS / 1000 + 1000);

    assertThat(listStoredEvents()).isEmpty();
    assertThat(listGaps()).extracting(Gap::eventCount).containsExactly(1L);
  }

  @Test
  void issuedTokenHasItsOwnExtendedTimeout() {
    AtomicBoolean released = new AtomicBoolean();
    EventHold hold = released::get;
    emitRead("GET account:3f2a9c1e-7b4d-4e8a", hold);
    advanceMillis(70_000);
    emitCommand("SET grant:7 k3Jq8ZpX0vLm4TnB", hold);
    advanceMillis(30_000);
    assertThat(listAnalyzedRequests()).hasSize(1);

    released.set(true);
    advanceMillis(500);
    assertThat(listAnalyzedRequests()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 14, 70, 110})
  void contentOfASlowRequestLeavesOnlyAfterItsRevision(int responseSeconds) {
    AtomicBoolean released = new AtomicBoolean();
    EventHold hold =
        new EventHold() {
          @Override
          public boolean isReleased() {
            return released.get();
          }

          @Override
          public Event reviseEvent(Event event) {
            return released.get()
                ? event.withOperation(
                    event
                        .operation()
                        .withContent(Bytes.ofUtf8("revised"), Bytes.EMPTY, Bytes.EMPTY))
                : event;
          }
        };
    emitRead("GET n:7", hold);
    advanceMillis(responseSeconds * 1000L);
    assertThat(listStoredAccesses()).hasSize(1);
    assertThat(getLastSeal().inFlight()).isEmpty();

    released.set(true);
    advanceMillis(500);
    assertThat(listStoredEvents())
        .extracting(event -> event.operation().request().toString(), Event::isOutline)
        .containsExactly(tuple("", true), tuple("revised", false));
    assertThat(listStoredEvents().get(0).accesses()).isEmpty();
    assertThat(listStoredAccesses()).hasSize(1);
    assertThat(session.getLedger().acknowledged()).isOne();
    assertThat(listGaps()).isEmpty();
  }

  @Test
  void outlineOmitsANumberThatCouldBeACode() {
    emitRead("GET n:7", () -> false, ValueSummary.ofNumber(839_205));
    emitRead("GET n:8", () -> false, ValueSummary.ofNumber(500));
    advanceMillis(7000);

    assertThat(listStoredAccesses())
        .extracting(AccessRecord::before)
        .containsExactly(ValueSummary.UNKNOWN, ValueSummary.ofNumber(500));
  }

  @Test
  void contentPastTheByteLimitIsNeverSent() {
    session = createSession(32 << 20);
    AtomicBoolean released = new AtomicBoolean();
    EventHold bulkHold = released::get;
    emitCommand("SET n:7 small", released::get);
    for (int index = 0; index < 30; index++) {
      emitCommand("SET n:8 " + "a ".repeat(50_000), bulkHold);
    }
    advanceMillis(7000);
    released.set(true);
    advanceMillis(500);

    assertThat(listStoredRequests()).containsExactly("SET n:7 small");
    assertThat(listStoredAccesses()).hasSize(31);
    assertThat(listGaps()).isEmpty();
  }

  @Test
  void contentOfARequestThatNeverRespondsIsReleasedFromMemory() {
    long usedBytes = session.getBuffer().getBudget().getUsedBytes();
    emitCommand("SET n:8 " + "a ".repeat(50_000), () -> false);
    advanceMillis(7000);
    assertThat(session.getBuffer().getBudget().getUsedBytes()).isGreaterThan(usedBytes + 100_000);

    advanceMillis(WithheldContents.TIMEOUT_MICROS / 1000);
    assertThat(session.getBuffer().getBudget().getUsedBytes()).isLessThan(usedBytes + 10_000);
    assertThat(listStoredRequests()).isEmpty();
  }

  @Test
  void queuedEventIsChargedForTheMemoryOfItsHold() {
    emitCommand("INCR sent", createLargeHold(true));
    session.getBuffer().buildEvents();
    assertThat(session.getBuffer().getQueuedBytes()).isGreaterThan(40_000);

    advanceMillis(500);
    assertThat(session.getBuffer().getQueuedBytes()).isZero();
  }

  @Test
  void memoryOfAHoldDoesNotShortenIt() {
    session = createSession(32 << 20);
    for (int index = 0; index < 40; index++) {
      emitCommand("SET grant:7 k3Jq8ZpX0vLm4TnB", createLargeHold(false));
    }
    advanceMillis(12_000);

    assertThat(listStoredEvents()).isEmpty();
    assertThat(listGaps()).isEmpty();
  }

  private static EventHold createLargeHold(boolean released) {
    return new EventHold() {
      @Override
      public boolean isReleased() {
        return released;
      }

      @Override
      public long takeAddedBytes() {
        return 40_000;
      }
    };
  }

  private static EventHold createHoldWithArguments() {
    return new EventHold() {
      @Override
      public boolean isReleased() {
        return false;
      }

      @Override
      public List<Bytes> listSentValues(Event event) {
        return Stream.of(event.operation().request().toString().split(" ", -1))
            .skip(1)
            .map(Bytes::ofUtf8)
            .toList();
      }
    };
  }

  private List<Event> listStoredEvents() {
    return storedBatches.stream().flatMap(batch -> batch.decodeEvents().stream()).toList();
  }

  private List<String> listStoredRequests() {
    return listStoredEvents().stream()
        .filter(event -> !event.isOutline())
        .map(event -> event.operation().request().toString())
        .toList();
  }

  /** Returns the requests of the emitted commands whose access records were stored. */
  private List<String> listAnalyzedRequests() {
    return listStoredAccesses().stream()
        .map(access -> requestsByTraceId.get(access.position().traceId()))
        .toList();
  }

  private List<AccessRecord> listStoredAccesses() {
    List<AccessRecord> accesses = new ArrayList<>();
    storedBatches.forEach(batch -> batch.readAccesses(accesses::add));
    return accesses;
  }

  private void emitRead(String request, EventHold hold) {
    emitRead(request, hold, ValueSummary.ofNumber(7));
  }

  private void emitRead(String request, EventHold hold, ValueSummary value) {
    Event event = SampleEvents.createWrite("grant", clock.readMicros(), 10);
    Access read = new Access(event.accesses().get(0).resource(), AccessType.READ, value, value);
    emitCommand(request, hold, event.withAccesses(List.of(read)));
  }

  private void emitCommand(String request, EventHold hold) {
    emitCommand(request, hold, SampleEvents.createWrite("grant", clock.readMicros(), 10));
  }

  private void emitCommand(String request, EventHold hold, Event event) {
    Operation operation =
        new Operation(Protocol.REDIS, "", Bytes.ofUtf8(request), Bytes.EMPTY, Completion.REPLIED);
    Position position =
        new Position(
            requestsByTraceId.size() + 1,
            event.position().label(),
            event.position().traceStartMicros(),
            event.position().startMicros(),
            event.position().endMicros());
    requestsByTraceId.put(position.traceId(), request);
    Event command =
        new Event(
            event.kind(),
            event.origin(),
            event.site(),
            position,
            event.task(),
            operation,
            event.accesses(),
            event.messages());
    emitDeferredEvent(clock.readMicros(), hold, () -> command);
  }

  @Test
  void tooManyHeldKeysDelayTheSealWithoutAGap() {
    session = createSession(32 << 20);
    advanceMillis(500);
    long lastStartMicros = 0;
    for (int index = 0; index < 5000; index++) {
      lastStartMicros = clock.readMicros();
      emitHeldEvent(SampleEvents.createWrite("stock:" + index, lastStartMicros, 10));
    }
    advanceMillis(1000);
    assertThat(getLastSeal().throughMicros()).isLessThan(lastStartMicros);
    advanceMillis(EventHold.TIMEOUT_MICROS / 1000);
    assertThat(session.getLedger().acknowledged()).isEqualTo(5000);
    assertThat(listGaps()).isEmpty();
  }

  @Test
  void eventThatCannotBeBuiltLeavesAGapAndOthersAreSent() {
    emitDeferredEvent(
        clock.readMicros(),
        EventHold.NONE,
        () -> {
          throw new IllegalStateException();
        });
    emitWrite("stock:1", 10);
    advanceMillis(500);
    assertThat(listGaps()).extracting(Gap::cause).containsExactly(Gap.Cause.HOOK_FAILURE);
    assertThat(session.getLedger().acknowledged()).isOne();
  }

  @Test
  void failsOverAfterTwoSecondsWithoutAnAcknowledgement() {
    advanceMillis(500);
    behavior = Behavior.IGNORE;
    emitWrite("stock:1", 10);
    advanceMillis(2000);
    assertThat(connectedAddresses).hasSize(1);
    behavior = Behavior.ACKNOWLEDGE;
    advanceMillis(400);
    assertThat(connectedAddresses).containsExactlyInAnyOrder("a:1", "b:1");
    assertThat(session.getLedger()).isEqualTo(new EmitterLedger(1, 1, 0, 0, 0, 0));
  }

  @Test
  void stalledThreadDoesNotFailOver() {
    advanceMillis(500);
    behavior = Behavior.IGNORE;
    advanceMillis(500);

    nowMicros += 10_000_000;
    advanceMillis(500);

    assertThat(connectedAddresses).hasSize(1);
  }

  @Test
  void refusedBatchIsRetriedAfterTheStatedDelay() {
    behavior = Behavior.REFUSE;
    emitWrite("stock:1", 10);
    advanceMillis(200);
    behavior = Behavior.ACKNOWLEDGE;
    advanceMillis(800);
    assertThat(storedBatches).isEmpty();
    advanceMillis(200);
    assertThat(session.getLedger()).isEqualTo(new EmitterLedger(1, 1, 0, 0, 0, 1));
  }

  @Test
  void batchWaitsForItsCreditWhileEmptySealsNeedNone() {
    advanceMillis(500);
    session.handleFrame(new Frame.FlowControl(true, 250), nowMicros);
    storedBatches.clear();
    advanceMillis(1000);
    assertThat(storedBatches).hasSize(4);
    assertThat(creditRequests).isEmpty();

    emitWrite("stock:1", 20_000);
    advanceMillis(1000);
    assertThat(session.getLedger().acknowledged()).isZero();
    Frame.CreditRequest request = creditRequests.get(creditRequests.size() - 1);
    assertThat(request.backlog().timelyBytes()).isEqualTo(request.requestedBytes());

    session.handleFrame(new Frame.Credit(request.requestedBytes()), nowMicros);
    advanceMillis(50);
    assertThat(session.getLedger()).isEqualTo(new EmitterLedger(1, 1, 0, 0, 0, 0));
    assertThat(creditRequests.get(creditRequests.size() - 1))
        .extracting(Frame.CreditRequest::creditCount, Frame.CreditRequest::requestedBytes)
        .containsExactly(1L, 0);
  }

  @Test
  void waitForACreditFailsOverOnlyWithoutKeepalives() {
    advanceMillis(500);
    behavior = Behavior.IGNORE;
    emitWrite("stock:1", 20_000);
    for (int count = 0; count < 10; count++) {
      session.handleFrame(new Frame.FlowControl(true, 250), nowMicros);
      advanceMillis(1000);
    }
    advanceMillis(4900);
    assertThat(connectedAddresses).hasSize(1);

    behavior = Behavior.ACKNOWLEDGE;
    advanceMillis(400);
    assertThat(connectedAddresses).hasSize(2);
    assertThat(session.getLedger().acknowledged()).isOne();
  }

  @Test
  void collectorLengthensTheBatchIntervalUpToOneSecond() {
    advanceMillis(500);
    session.handleFrame(new Frame.FlowControl(false, 60_000), nowMicros);
    storedBatches.clear();
    advanceMillis(10_000);
    assertThat(storedBatches).hasSize(10);
  }

  @Test
  void eventThatOverlapsASliceIsNeitherSampledOutNorSkipped() {
    advanceMillis(500);
    session.handleFrame(new Frame.Sampling(0, 9_000_000, 4_000_000, 5_000_000), nowMicros);
    EventBuffer buffer = session.getBuffer();

    assertThat(buffer.isSampledOut(3_900_000, 3_999_999)).isTrue();
    assertThat(buffer.isSampledOut(3_900_000, 4_000_000)).isFalse();
    assertThat(buffer.isSampledOut(4_999_999, 5_100_000)).isFalse();
    assertThat(buffer.isSampledOut(3_000_000, 6_000_000)).isFalse();
    assertThat(buffer.canSkipEvent(2_900_000)).isTrue();
    assertThat(buffer.canSkipEvent(3_100_000)).isFalse();
    assertThat(buffer.canSkipEvent(5_000_000)).isTrue();
  }

  @Test
  void samplingKeepsOutsideWritesUpToARateAndItsGapSaysSo() {
    advanceMillis(500);
    session.handleFrame(new Frame.Sampling(0, Long.MAX_VALUE, 0, 0), nowMicros);
    emitWrite("stock:1", 10);
    emitOutsideCall("GET");
    emitOutsideCall("POST");
    advanceMillis(1000);
    assertThat(listStoredEvents()).singleElement().matches(LinkIds::isOutsideWrite);
    assertThat(listGaps()).singleElement().matches(Gap::keepsCalls);

    for (int count = 0; count < 1000; count++) {
      emitOutsideCall("POST");
    }
    advanceMillis(1000);
    assertThat(listStoredEvents()).hasSizeBetween(100, 900);
    assertThat(listGaps())
        .filteredOn(gap -> gap.cause() == Gap.Cause.SAMPLED_OUT)
        .extracting(Gap::keepsCalls)
        .containsExactly(true, false);
  }

  @Test
  void gapOfUnknownEventsMayOmitCalls() {
    session.getBuffer().recordGap(Gap.Cause.HOOK_FAILURE, nowMicros, nowMicros);
    advanceMillis(500);

    assertThat(listGaps()).extracting(Gap::keepsCalls).containsExactly(false);
  }

  @Test
  void outageDropsOpenlyAndCurrentBatchesGoFirst() {
    advanceMillis(500);
    storedBatches.clear();
    behavior = Behavior.IGNORE;
    advanceMillis(30_000);
    for (int count = 0; count < 100; count++) {
      emitWrite("stock:" + count, 20_000);
      advanceMillis(50);
    }
    behavior = Behavior.ACKNOWLEDGE;
    advanceMillis(5000);

    EmitterLedger ledger = session.getLedger();
    assertThat(ledger.acknowledged()).isBetween(1L, BUFFER_BYTES / 20_000L);
    assertThat(ledger.dropped()).isEqualTo(100 - ledger.acknowledged());
    assertThat(listGaps())
        .isNotEmpty()
        .allMatch(
            gap ->
                gap.cause() == Gap.Cause.BUFFER_FULL
                    && gap.patternIds().equals(Set.of(KeyPattern.hashPattern("stock:1"))));
    List<Long> sequences = listHeaders().stream().map(header -> header.id().sequence()).toList();
    assertThat(sequences.get(0)).isGreaterThan(Collections.min(sequences));
    assertThat(sequences)
        .doesNotHaveDuplicates()
        .hasSize((int) (Collections.max(sequences) - Collections.min(sequences) + 1));
  }

  @Test
  void samplingKeepsWholeSlicesAndRecordsTheOthersAsGaps() {
    advanceMillis(500);
    long startMicros = clock.readMicros();
    Frame.Sampling sampling =
        new Frame.Sampling(
            startMicros + 5_000_000,
            startMicros + 35_000_000,
            startMicros + 10_000_000,
            startMicros + 20_000_000);
    session.handleFrame(sampling, nowMicros);
    for (int count = 0; count < 40; count++) {
      emitWrite("stock:1", 10);
      advanceMillis(1000);
    }
    assertThat(session.getLedger()).isEqualTo(new EmitterLedger(40, 20, 0, 20, 0, 0));
    assertThat(listGaps())
        .hasSize(20)
        .allMatch(gap -> sampling.omitsInterval(gap.startMicros(), gap.endMicros()));
  }

  @Test
  void eventsStampedByAWrongClockBecomeAGapInClusterTime() {
    collectorOffsetMicros = -3_600_000_000L;
    emitWrite("stock:1", 10);
    advanceMillis(500);
    assertThat(listGaps())
        .singleElement()
        .matches(
            gap ->
                gap.cause() == Gap.Cause.CLOCK_CORRECTED
                    && gap.eventCount() == 1
                    && gap.endMicros() <= nowMicros + collectorOffsetMicros);
  }

  @Test
  void wrongClockBeforeAnyEventLeavesNoGap() {
    collectorOffsetMicros = -300_000;
    nowMicros += 5_000_000;
    advanceMillis(500);

    assertThat(listGaps()).isEmpty();
  }

  @Test
  void lifeStartsWithTheFirstEventAndNotWithTheProcess() {
    nowMicros += 40_000_000;
    long eventMicros = nowMicros;
    emitWrite("stock:1", 10);
    nowMicros += 2_000_000;
    advanceMillis(500);

    assertThat(hellos).extracting(Frame.Hello::startMicros).containsExactly(eventMicros);
  }

  @Test
  void timeOfASuspendedHostIsAGapAndItsClockIsRightAfterwards() {
    advanceMillis(30_000);
    long suspendedMicros = nowMicros;
    collectorOffsetMicros = 5_000_000;
    emitWrite("stock:1", 10);
    advanceMillis(700);

    assertThat(clock.readMicros()).isCloseTo(nowMicros + collectorOffsetMicros, within(10L));
    assertThat(clock.getUncertaintyMicros()).isLessThan(1000);
    assertThat(listGaps())
        .singleElement()
        .matches(gap -> gap.cause() == Gap.Cause.CLOCK_CORRECTED && gap.allPatterns())
        .matches(gap -> gap.startMicros() <= suspendedMicros + 10)
        .matches(gap -> gap.endMicros() >= suspendedMicros + collectorOffsetMicros);
  }

  @Test
  void wrongTimeOfOneCollectorMovesNoClock() {
    advanceMillis(1000);
    addressWithWrongTime = connectedAddresses.get(0);
    advanceMillis(2000);

    assertThat(connectedAddresses).containsExactlyInAnyOrder("a:1", "b:1");
    assertThat(getLastSeal().throughMicros()).isBetween(nowMicros - 300_000, nowMicros + 10);
    assertThat(listGaps()).isEmpty();
  }

  @Test
  void shutdownSendsTheLastSeal() {
    emitWrite("stock:1", 10);
    emitWrite("stock:1", EventBuffer.MAX_EVENT_BYTES);
    session.beginShutdown();
    advanceMillis(1000);
    assertThat(session.isFinished()).isTrue();
    assertThat(getLastSeal().last()).isTrue();
    assertThat(listGaps()).extracting(Gap::cause).containsExactly(Gap.Cause.OVERSIZED_EVENT);
    assertThat(session.getLedger()).isEqualTo(new EmitterLedger(2, 1, 0, 0, 1, 0));
  }

  @Test
  void backlogIsSentBeforeTheNextSealWithoutAdvancingIt() {
    session = createSession(EmitterSettings.DEFAULT_BUFFER_BYTES);
    advanceMillis(1100);
    Seal seal = getLastSeal();
    for (int index = 0; index < 4; index++) {
      emitWrite("stock:1", 100_000);
    }
    advanceMillis(50);
    assertThat(session.getLedger().acknowledged()).isEqualTo(3);
    assertThat(getLastSeal()).isEqualTo(seal);
    advanceMillis(200);
    assertThat(session.getLedger().acknowledged()).isEqualTo(4);
    assertThat(getLastSeal().throughMicros()).isEqualTo(nowMicros);
  }

  @Test
  void buildsEachTraceInOrderAndSendsAllEventsInTheirOrderOfEmission() {
    advanceMillis(500);
    List<String> emittedKeys = new ArrayList<>();
    List<String> builtKeys = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      long traceId = index < 30 ? 1 : 1 + index % 3;
      EventHold hold =
          new EventHold() {
            @Override
            public boolean isReleased() {
              return true;
            }

            @Override
            public long getTraceId() {
              return traceId;
            }
          };
      String key = traceId + ":" + (100 + index);
      long micros = clock.readMicros();
      emittedKeys.add(key);
      emitDeferredEvent(
          micros,
          hold,
          () -> {
            builtKeys.add(key);
            return SampleEvents.createWrite(key, micros, 10);
          });
    }
    advanceMillis(500);

    assertThat(builtKeys)
        .startsWith("1:100", "2:131", "3:132")
        .containsExactlyInAnyOrderElementsOf(emittedKeys);
    assertThat(builtKeys.stream().filter(key -> key.startsWith("1:"))).isSorted();
    assertThat(storedBatches.stream().flatMap(batch -> batch.decodeEvents().stream()))
        .map(event -> event.accesses().get(0).resource().key())
        .isEqualTo(emittedKeys);
  }

  private EmitterSession createSession(long bufferBytes) {
    return new EmitterSession(
        new EmitterSettings(SampleEvents.ORIGIN, List.of("a:1", "b:1"), null, bufferBytes),
        "",
        clock,
        new SimulatedCollectors());
  }

  private void emitWrite(String key, int byteCount) {
    session.getBuffer().emitEvent(SampleEvents.createWrite(key, clock.readMicros(), byteCount));
  }

  private void emitOutsideCall(String method) {
    Event base = SampleEvents.createWrite("key", clock.readMicros(), 0);
    Bytes request =
        new RecordedRequest(method, "/refunds", List.of(), HttpBody.of(Bytes.EMPTY)).encode();
    session
        .getBuffer()
        .emitEvent(
            new Event(
                EventKind.CALL,
                base.origin(),
                base.site(),
                base.position(),
                base.task(),
                new Operation(
                    Protocol.HTTP,
                    "provider:443",
                    request,
                    Bytes.EMPTY,
                    Completion.REPLIED,
                    Bytes.EMPTY),
                List.of(),
                List.of()));
  }

  /** Each event takes 10 s to build, and the next is emitted meanwhile. */
  private void emitSlowEvents(int eventCount) {
    long micros = clock.readMicros();
    emitDeferredEvent(
        micros,
        EventHold.NONE,
        () -> {
          nowMicros += 10_000_000;
          if (eventCount > 1) {
            emitSlowEvents(eventCount - 1);
          }
          return SampleEvents.createWrite("key" + eventCount, micros, 10);
        });
  }

  private void emitHeldEvent(Event event) {
    emitDeferredEvent(event.position().startMicros(), () -> false, () -> event);
  }

  private void emitDeferredEvent(long micros, EventHold hold, Supplier<Event> builder) {
    session
        .getBuffer()
        .emitEvent(
            new DeferredEvent(micros, micros, 100, hold) {
              @Override
              public Event createEvent() {
                return builder.get();
              }
            });
  }

  private void advanceMillis(long millis) {
    for (long endMicros = nowMicros + millis * 1000; nowMicros < endMicros; ) {
      nowMicros += EmitterSession.TICK_MICROS;
      session.runTick();
      while (!replies.isEmpty()) {
        session.handleFrame(replies.remove(), nowMicros);
      }
    }
  }

  private List<BatchHeader> listHeaders() {
    return storedBatches.stream().map(Batch::header).toList();
  }

  private List<Gap> listGaps() {
    return listHeaders().stream().flatMap(header -> header.gaps().stream()).toList();
  }

  private Seal getLastSeal() {
    return storedBatches.get(storedBatches.size() - 1).header().seal();
  }

  private final class SimulatedCollectors implements Transport {
    @Override
    public void openConnection(String address, int connectTimeoutMillis) {
      connectedAddresses.add(address);
    }

    @Override
    public void sendFrame(Frame frame) {
      if (behavior == Behavior.IGNORE) {
        return;
      }
      if (frame instanceof Frame.ClockProbe probe) {
        replies.add(new Frame.ClockReply(probe.sentLocalMicros(), readCollectorMicros(), 0));
      } else if (frame instanceof Frame.BatchData data) {
        Batch batch = Batch.decode(data.batch());
        if (behavior == Behavior.REFUSE) {
          replies.add(new Frame.Refused(batch.header().id().sequence(), 1000, "overloaded"));
        } else {
          storedBatches.add(batch);
          replies.add(new Frame.Ack(batch.header().id().sequence(), readCollectorMicros()));
        }
      } else if (frame instanceof Frame.CreditRequest request) {
        creditRequests.add(request);
      } else {
        hellos.add((Frame.Hello) frame);
        replies.add(new Frame.Welcome(List.of()));
      }
    }

    private long readCollectorMicros() {
      boolean wrong =
          addressWithWrongTime.equals(connectedAddresses.get(connectedAddresses.size() - 1));
      return nowMicros + collectorOffsetMicros + (wrong ? 3_600_000_000L : 0);
    }

    @Override
    public void closeConnection() {
      replies.clear();
    }

    @Override
    public int getProbePort() {
      return 0;
    }
  }
}
