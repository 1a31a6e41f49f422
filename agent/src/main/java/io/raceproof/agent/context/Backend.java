package io.raceproof.agent.context;

import io.raceproof.agent.weave.UnwatchedCounter;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where hooks' observations go: to the collectors in record mode, or to a sandbox in replay mode.
 * The default methods are record mode's. Implementations are thread-safe.
 */
public interface Backend extends UnwatchedCounter {
  Origin getOrigin();

  HybridClock getClock();

  /** Accepts the event of a completed operation. */
  void emit(DeferredEvent event);

  /** Holds the keys' windows open until the returned action runs. */
  default Runnable beginAccess(Supplier<long[]> keyHashes) {
    return () -> {};
  }

  /** Whether operations are recorded. A gap covers the time in which they are not. */
  default boolean isEnabled() {
    return true;
  }

  /** Stops recording for a while, because the memory budget refused an operation's state. */
  default void pauseRecording() {}

  /** Declares that an operation that starts now is not recorded. */
  default void reportLoss(Gap.Cause cause) {}

  /** Whether an event with these times would not be sent. */
  default boolean isSampledOut(long startMicros, long endMicros) {
    return false;
  }

  /** Counts an event as sampled out, in place of {@link #emit}. */
  default void skipEvent(EventKind kind, long startMicros, long endMicros) {}

  /** As {@link #skipEvent}, for an {@link ContentSource#isOutsideWrite outside write}. */
  default void skipOutsideWrite(long startMicros) {}

  /** Notes that the service has sent an HTTP request to {@code target}, and no agent answered. */
  default void declareCallee(String target) {}

  /** Notes that the service consumes {@code destination}, the key that a publish accesses. */
  default void declareConsumer(String destination) {}

  /** Notes that the service has used the network, so that the agent may use it too. */
  default void allowNetworkUse() {}

  /** Runs once the application's shutdown hooks, which may still serve requests, have ended. */
  default void shutDown() {}

  /** Never returns once {@link #shutDown} has begun, since the JVM would have halted by then. */
  default void blockIfExiting() {}

  /** Ends a connection of the service. It must not reference that connection. */
  interface Closer<T> {
    void closeConnection(T connection) throws IOException;
  }

  /** Makes {@link #shutDown} close a {@code connection} on which a server hands out messages. */
  default <T> void closeAtExit(T connection, Closer<T> closer) {}

  /** Notes that the calling thread has polled the in-process {@code queue} and found it empty. */
  default void addQueuePoller(Object queue) {}

  /** Ends the virtual sleep of the background threads that poll {@code queue}. */
  default void wakeQueuePollers(Object queue) {}

  /** Notes that the calling task feeds a shared worker, which may handle that after a run. */
  default void reportWorkerInput() {}

  /** Whether this is replay mode. The methods below are called only if it is. */
  default boolean isReplay() {
    return false;
  }

  /** Returns a future that completes when the {@code pending} command may execute. */
  default CompletableFuture<Void> gateCommand(Event pending) {
    return CompletableFuture.allOf();
  }

  /** As {@link #gateCommand}, for a consumer's fetch. The event's trace id is 0. */
  default CompletableFuture<Void> gatePoll(Event pending) {
    return CompletableFuture.allOf();
  }

  /** Blocks until the private server that {@code pending} addresses is ready for it. */
  default void prepareStore(Operation pending) {}

  /** Executes {@code pending} in the sandbox's broker, and returns a poll's delivery, if any. */
  default @Nullable Operation executeOperation(Operation pending) {
    return null;
  }

  /** Announces a call before it is sent, without blocking. The request may lack its body. */
  default void announceCall(Event pending) {}

  /** Blocks until the job run or delivery may start, and returns its trace id. */
  default long admitRootEntry(Event pending) {
    return pending.position().traceId();
  }

  /** Returns the clock or random value that {@code task} consumes instead of {@code realValue}. */
  default long supplyValue(Task task, ConsumedValue.Source source, int callerHash, long realValue) {
    return realValue;
  }

  /** Whether the host started the entry of {@code task} as part of the current run. */
  default boolean isInsideRun(Task task) {
    return false;
  }

  default boolean isPerturbed(Task task) {
    return false;
  }

  /** Adds {@code nanos} to the virtual clocks of {@code task}, if it has any. */
  default void advanceClocks(Task task, long nanos) {}

  /** Performs a sleep of application code. Returns false if the real sleep must still happen. */
  default boolean sleepVirtually(long nanos) throws InterruptedException {
    return false;
  }
}
