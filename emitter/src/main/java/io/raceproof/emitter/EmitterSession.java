package io.raceproof.emitter;

import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.wire.Frame;
import java.util.SplittableRandom;

/**
 * An emitter's protocol as a single-threaded state machine, which sockets or a simulation drive.
 *
 * <p>A connection starts with a clock probe and then a hello, so that no seal or start time is
 * stated on a clock that was never compared with the cluster's. A clock that falls behind later, as
 * on a suspended host, seals nothing until the next connection has confirmed or refuted that.
 */
public final class EmitterSession {
  /** The usual interval between two calls of {@link #runTick}. */
  public static final long TICK_MICROS = 50_000;

  private static final long BATCH_INTERVAL_MICROS = 250_000;
  private static final long MAX_BATCH_INTERVAL_MICROS = 1_000_000;
  private static final long WINDOW_MICROS = 1_000_000;
  private static final long FAILOVER_MICROS = 2_000_000;
  private static final long MAX_HANDSHAKE_MICROS = 16_000_000;
  private static final long MAX_PROBE_INTERVAL_MICROS = 8_000_000;
  private static final long MAX_RETRY_MICROS = 10_000_000;
  private static final long OVERLOAD_HOLD_MICROS = 10_000_000;
  private static final int CONNECT_TIMEOUT_MILLIS = 500;

  /** Probes correct a smaller error, and it counts as uncertainty meanwhile. */
  private static final long MAX_CLOCK_LAG_MICROS = 250_000;

  private static final int OVERLOAD_TIMEOUT_FACTOR = 3;
  private static final int TIMEOUTS_PER_INCREASE = 3;

  /**
   * Traffic is light if this many of its batches, one window deadline's worth, fit into the spare
   * bytes.
   */
  private static final int LIGHT_BATCH_COUNT = 60;

  private enum State {
    DISCONNECTED,
    PROBING,
    GREETING,
    READY
  }

  private final EmitterSettings settings;
  private final String token;
  private final HybridClock clock;
  private final Transport transport;
  private final EventBuffer buffer;
  private final Outbox outbox;
  private final Batcher batcher;
  private final SplittableRandom random;
  private final CollectorRotation collectors;
  private State state = State.DISCONNECTED;
  private boolean clockSynchronized;

  /** Whether a collector's time has shown a lag of the clock, which no other has checked yet. */
  private boolean clockSuspected;

  /** The time at which the latest collector's time arrived that showed no lag. */
  private long clockVerifiedMicros;

  private boolean encodesBatches = true;
  private boolean closing;
  private boolean lastSealIssued;
  private int failureCount;
  private int timeoutCount;
  private long lastTickMicros;

  /** No event precedes it. It is known from the first probe on. */
  private long startMicros;

  private long stateDeadlineMicros;
  private long nextBatchMicros;
  private long nextProbeMicros;
  private long probeIntervalMicros = TICK_MICROS;
  private long pausedUntilMicros;
  private long overloadedUntilMicros;
  private long lastFrameMicros;
  private Frame.FlowControl flowControl = Frame.FlowControl.DEFAULT;
  private long creditCount;

  /** Whether the collector's latest request from this emitter asks for a credit. */
  private boolean awaitingCredit;

  public EmitterSession(
      EmitterSettings settings, String token, HybridClock clock, Transport transport) {
    this.settings = settings;
    this.token = token;
    this.clock = clock;
    this.transport = transport;
    MemoryBudget budget = new MemoryBudget(settings.bufferBytes());
    // An outage must leave room for the state of the instrumentation.
    MemoryBudget eventShare = budget.createShare(settings.bufferBytes() * 2 / 3);
    buffer = new EventBuffer(clock, budget, eventShare);
    outbox = new Outbox(eventShare);
    batcher = new Batcher(settings.origin().emitterId(), buffer, outbox);
    random = new SplittableRandom(settings.origin().emitterId());
    collectors = new CollectorRotation(settings.collectorAddresses(), random.nextLong());
  }

  /**
   * Returns a session that sends only what {@link #addEncodedBatch} is given. Its caller numbers
   * and seals the batches, keeps the ledger, and asks the buffer what is sampled out.
   */
  public static EmitterSession createForEncodedBatches(
      EmitterSettings settings, String token, HybridClock clock, Transport transport) {
    EmitterSession session = new EmitterSession(settings, token, clock, transport);
    session.encodesBatches = false;
    return session;
  }

  /** Sends {@code batch} when the collector allows it. See {@link #createForEncodedBatches}. */
  public void addEncodedBatch(BatchHeader header, Bytes batch) {
    outbox.addBatch(header, batch, clock.readLocalMicros());
    sendBatches();
  }

  /** Whether unacknowledged batches fill their third of the memory, so that events are dropped. */
  public boolean isOutboxFull() {
    return outbox.getStoredBytes() >= settings.bufferBytes() / 3;
  }

  /** Returns the buffer, which unlike this class is thread-safe. */
  public EventBuffer getBuffer() {
    return buffer;
  }

  public EmitterLedger getLedger() {
    return batcher.getLedger();
  }

  /** Makes the next batch the last. */
  public void beginShutdown() {
    closing = true;
    runTick();
  }

  /** Whether the last batch and all before it are acknowledged. */
  public boolean isFinished() {
    return lastSealIssued && outbox.getStoredBytes() == 0;
  }

  /** Restores a consistent state after another method threw. Call it again if it throws too. */
  void recoverFromFailure() {
    batcher.discardBatch(clockSynchronized ? startMicros : findStartMicros());
    handleDisconnect();
  }

  /** Returns the count of the events that no collector has acknowledged. Ends the session. */
  long discardUnacknowledgedEvents() {
    buffer.discardEvents(Gap.Cause.DISABLED);
    return getLedger().buffered()
        + batcher.getUnbatchedEventCount()
        + buffer.getGaps().drainGaps(clock.readMicros()).stream().mapToLong(Gap::eventCount).sum();
  }

  public void runTick() {
    long now = clock.readLocalMicros();
    extendTimeoutsAfterStall(now);
    if (state == State.READY
        ? measureWaitMicros(now) > getAckTimeoutMicros()
        : state != State.DISCONNECTED && now >= stateDeadlineMicros) {
      timeoutCount++;
      handleDisconnect();
    }
    if (state == State.DISCONNECTED && now >= stateDeadlineMicros) {
      connectToNextCollector(now);
    } else if ((state == State.READY || state == State.PROBING) && now >= nextProbeMicros) {
      // A collector that has just started ignores probes until it has the cluster's time.

      sendProbe();
    }
    processEvents();
  }

  /** The part of a tick that a growing backlog needs early. */
  void processEvents() {
    // A seal builds the queued events itself. After a pass of its own, it would also wait for the
    // events that had arrived during that pass.
    if (!canSeal() || isOutboxFull() || clock.readLocalMicros() < nextBatchMicros) {
      buffer.buildEvents();
    }
    sealIfDue(clock.readLocalMicros());
    sendBatches();
  }

  /** With {@link #processEvents} called for each backlog, a connected session needs fewer ticks. */
  long getTickDelayMicros() {
    return state == State.READY && probeIntervalMicros > BATCH_INTERVAL_MICROS && !closing
        ? Math.max(TICK_MICROS, nextBatchMicros + TICK_MICROS / 2 - clock.readLocalMicros())
        : TICK_MICROS;
  }

  /** {@code receivedLocalMicros} is the clock's local time at which the frame arrived. */
  public void handleFrame(Frame frame, long receivedLocalMicros) {
    lastFrameMicros = receivedLocalMicros;
    if (frame instanceof Frame.Ack ack) {
      failureCount = 0;
      timeoutCount = 0;
      collectors.endRound();
      outbox.acknowledgeBatch(ack.sequence(), receivedLocalMicros);
      if (ack.collectorMicros() != 0) {
        verifyClock(ack.collectorMicros(), receivedLocalMicros);
      }
    } else if (frame instanceof Frame.ClockReply reply) {
      applyClockReply(reply, receivedLocalMicros);
    } else if (frame instanceof Frame.Welcome welcome) {
      state = State.READY;
      collectors.setAnnouncedAddresses(welcome.collectorAddresses());
    } else if (frame instanceof Frame.Refused refused) {
      outbox.requeueRefusedBatch(refused.sequence());
      overloadedUntilMicros = receivedLocalMicros + OVERLOAD_HOLD_MICROS;
      pausedUntilMicros =
          receivedLocalMicros
              + Math.max(
                  TICK_MICROS, Math.min(MAX_RETRY_MICROS, refused.retryAfterMillis() * 1000));
    } else if (frame instanceof Frame.Sampling sampling) {
      buffer.setSampling(sampling);
      overloadedUntilMicros = receivedLocalMicros + OVERLOAD_HOLD_MICROS;
    } else if (frame instanceof Frame.FlowControl control) {
      if (control.creditsRequired() != flowControl.creditsRequired()) {
        outbox.resetWindow();
        awaitingCredit = false;
      }
      flowControl = control;
    } else if (frame instanceof Frame.Credit credit) {
      creditCount++;
      sendCreditedBatches(credit.byteCount());
      sendCreditRequest();
    } else {
      handleDisconnect();
    }
    sendBatches();
  }

  /** Abandons the connection. Every collector is tried once before the retries slow down. */
  public void handleDisconnect() {
    transport.closeConnection();
    outbox.requeueInFlightBatches();
    state = State.DISCONNECTED;
    pausedUntilMicros = 0;
    flowControl = Frame.FlowControl.DEFAULT;
    creditCount = 0;
    awaitingCredit = false;
    failureCount++;
    stateDeadlineMicros =
        clock.readLocalMicros()
            + (failureCount < collectors.countAddresses()
                ? 0
                : random.nextLong(BATCH_INTERVAL_MICROS, 3 * BATCH_INTERVAL_MICROS));
  }

  /**
   * Time in which this thread had no CPU says nothing about the collector, and a failover would
   * cost another TLS handshake.
   */
  private void extendTimeoutsAfterStall(long now) {
    long stallMicros = now - lastTickMicros - getBatchIntervalMicros();
    lastTickMicros = now;
    if (stallMicros > 0 && state != State.DISCONNECTED) {
      stateDeadlineMicros += stallMicros;
      lastFrameMicros = Math.min(now, lastFrameMicros + stallMicros);
      outbox.excludeFromWait(stallMicros, now);
    }
  }

  /** Returns how long an acknowledgement, or any frame while a credit is awaited, is overdue. */
  private long measureWaitMicros(long now) {
    return Math.max(outbox.measureWaitMicros(now), awaitingCredit ? now - lastFrameMicros : 0);
  }

  /** A seal within each slice separates the gap before it from the gap after it. */
  private long getBatchIntervalMicros() {
    return Math.max(
        BATCH_INTERVAL_MICROS,
        Math.min(
            buffer.getSampling().hasSlice() ? WINDOW_MICROS / 2 : MAX_BATCH_INTERVAL_MICROS,
            flowControl.batchIntervalMillis() * 1000L));
  }

  private void connectToNextCollector(long now) {
    state = State.PROBING;
    stateDeadlineMicros =
        now
            + Math.min(
                MAX_HANDSHAKE_MICROS,
                FAILOVER_MICROS
                    * (1
                        + (clockSynchronized
                            ? Math.min(1, timeoutCount / TIMEOUTS_PER_INCREASE)
                            : failureCount)));
    transport.openConnection(collectors.takeNextAddress(), getConnectTimeoutMillis());
    sendProbe();
  }

  /**
   * A kernel accepts a connection whatever its collector's load, and an abandoned attempt costs
   * neither side anything. So an unreachable host is given up early, unless all have failed in
   * turn.
   */
  private int getConnectTimeoutMillis() {
    return CONNECT_TIMEOUT_MILLIS << Math.min(5, failureCount / collectors.countAddresses());
  }

  /**
   * Grows under overload, which resent batches would add to, and once every collector has timed out
   * in turn, so that a uniformly slow cluster still makes progress.
   */
  private long getAckTimeoutMicros() {
    int factor =
        flowControl.creditsRequired() || clock.readLocalMicros() < overloadedUntilMicros
            ? OVERLOAD_TIMEOUT_FACTOR
            : 1;
    return FAILOVER_MICROS * Math.min(4, factor + timeoutCount / collectors.countAddresses());
  }

  private void sendProbe() {
    long now = clock.readLocalMicros();
    nextProbeMicros = now + probeIntervalMicros;
    probeIntervalMicros =
        Math.min(
            MAX_PROBE_INTERVAL_MICROS,
            clockSynchronized ? probeIntervalMicros * 3 / 2 : probeIntervalMicros);
    transport.sendFrame(new Frame.ClockProbe(now));
  }

  private void applyClockReply(Frame.ClockReply reply, long receivedLocalMicros) {
    clock.setCollectorSpread(reply.spreadMicros());
    if (!clockSynchronized) {
      applyFirstProbe(reply, receivedLocalMicros);
    } else if (clockSuspected && isClockBehind(reply.collectorMicros(), receivedLocalMicros)) {
      clock.resetProbes();
      applyProbe(reply, receivedLocalMicros);
      // The events since then carry earlier times than those at which they occurred.
      buffer.recordGap(Gap.Cause.CLOCK_CORRECTED, clockVerifiedMicros, clock.readMicros());
      probeSoon(receivedLocalMicros);
    } else if (!verifyClock(reply.collectorMicros(), receivedLocalMicros)) {
      return;
    } else if (Math.abs(applyProbe(reply, receivedLocalMicros)) == HybridClock.MAX_DRAG_MICROS) {
      // The correction was capped, so more are needed.
      probeSoon(receivedLocalMicros);
    }
    clockSynchronized = true;
    clockSuspected = false;
    clockVerifiedMicros = clock.readMicros();
    if (state == State.PROBING) {
      state = State.GREETING;
      transport.sendFrame(
          new Frame.Hello(
              settings.origin(),
              startMicros,
              transport.getProbePort(),
              token,
              transport.getProbeHost(),
              /* supportsCredits= */ true));
    }
  }

  private void applyFirstProbe(Frame.ClockReply reply, long receivedLocalMicros) {
    long earliestMicros = clock.getEarliestMicros();
    long correction = applyProbe(reply, receivedLocalMicros);
    if (Math.abs(correction) <= HybridClock.MAX_DRAG_MICROS) {
      startMicros = findStartMicros();
    } else if (earliestMicros == Long.MAX_VALUE) {
      startMicros = clock.readMicros();
    } else {
      // The events so far would fall into the wrong windows.
      buffer.discardEvents(Gap.Cause.CLOCK_CORRECTED);
      buffer.getGaps().shiftTimes(correction);
      startMicros = earliestMicros + correction;
      buffer.recordGap(Gap.Cause.CLOCK_CORRECTED, startMicros, clock.readMicros());
    }
  }

  /** Every event has a time of the clock, so a process has none before its first reading. */
  private long findStartMicros() {
    return Math.min(clock.readMicros(), clock.getEarliestMicros());
  }

  private long applyProbe(Frame.ClockReply reply, long receivedLocalMicros) {
    return clock.applyProbe(reply.sentLocalMicros(), reply.collectorMicros(), receivedLocalMicros);
  }

  private void probeSoon(long nowMicros) {
    probeIntervalMicros = TICK_MICROS;
    nextProbeMicros = nowMicros + TICK_MICROS;
  }

  /**
   * Returns false if the clock is behind. Another collector is then asked, as this may be wrong.
   */
  private boolean verifyClock(long collectorMicros, long receivedLocalMicros) {
    if (isClockBehind(collectorMicros, receivedLocalMicros)) {
      clockSuspected = true;
      handleDisconnect();
      return false;
    }
    clockVerifiedMicros = clock.readMicros();
    return true;
  }

  private boolean isClockBehind(long collectorMicros, long receivedLocalMicros) {
    return clock.measureLagMicros(collectorMicros, receivedLocalMicros) > MAX_CLOCK_LAG_MICROS;
  }

  private boolean canSeal() {
    return clockSynchronized && !clockSuspected && !lastSealIssued && encodesBatches;
  }

  private void sealIfDue(long now) {
    if (!canSeal()) {
      return;
    }
    boolean due = now >= nextBatchMicros || buffer.getQueuedBytes() > settings.bufferBytes() / 12;

    if (closing || (due && outbox.getStoredBytes() < settings.bufferBytes() * 2 / 3)) {
      // The outbox and the queue each get a third of the bound. Light traffic may fill the
      // outbox further, so that an old backlog alone drops nothing.
      long spareBytes = settings.bufferBytes() / 2 - outbox.getStoredBytes();
      if (isOutboxFull() && buffer.getQueuedBytes() > spareBytes / LIGHT_BATCH_COUNT) {
        buffer.discardEvents(Gap.Cause.BUFFER_FULL);
      }
      batcher.sealEvents(startMicros, closing);
      lastSealIssued = closing;
      nextBatchMicros = now + getBatchIntervalMicros() - TICK_MICROS / 2;
      if (now < overloadedUntilMicros && getBatchIntervalMicros() == BATCH_INTERVAL_MICROS) {
        // Otherwise a window's seal would queue behind up to 250 ms of the next window's events.
        nextBatchMicros =
            Math.min(nextBatchMicros, now + WINDOW_MICROS - clock.readMicros() % WINDOW_MICROS);
      }
    } else if (!isOutboxFull()) {
      batcher.encodeBacklog(startMicros);
    }
  }

  private void sendBatches() {
    long now = clock.readLocalMicros();
    if (state != State.READY || now < pausedUntilMicros) {
      return;
    }
    if (!flowControl.creditsRequired()) {
      for (Bytes batch; (batch = outbox.takeNextBatch(now)) != null; ) {
        transport.sendFrame(new Frame.BatchData(batch));
      }
      return;
    }
    sendCreditedBatches(0);
    if (awaitingCredit ? outbox.hasBacklogChanged() : outbox.hasUnsentBatch()) {
      sendCreditRequest();
    }
  }

  private void sendCreditedBatches(long creditBytes) {
    long now = clock.readLocalMicros();
    long remainingBytes = creditBytes;
    for (Bytes batch; (batch = outbox.takeCreditedBatch(now, remainingBytes)) != null; ) {
      remainingBytes -= batch.length();
      transport.sendFrame(new Frame.BatchData(batch));
    }
  }

  private void sendCreditRequest() {
    if (!awaitingCredit) {
      lastFrameMicros = clock.readLocalMicros();
    }
    awaitingCredit = outbox.hasUnsentBatch();
    transport.sendFrame(outbox.createCreditRequest(creditCount, settings.bufferBytes() / 3));
  }
}
