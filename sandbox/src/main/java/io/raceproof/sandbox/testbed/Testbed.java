package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.gate.Comparison;
import io.raceproof.protocol.gate.RandomDraw;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.run.Perturbation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The replay engine's control over real service processes.
 *
 * <p>Every method that lets a service run returns only at quiescence, when every task has ended,
 * waits at a {@link Gate} or is blocked behind one that does. Nothing runs between calls. Events
 * carry the recorded trace ids, origins and addresses, and a task that repeats its recorded steps
 * repeats their paths. Any method may throw {@link SandboxException}. Confined to one thread.
 */
public interface Testbed {
  /** Whether the catalog has a command for {@code service}. */
  boolean canStartService(String service);

  /**
   * Lists by name the environment variables of the catalog's {@code service}, and the options of
   * its command that have the form {@code -Dname=value} or {@code --name=value}.
   */
  Map<String, String> listSettings(String service);

  /**
   * From the next {@link #startProcesses}, these origins get processes with these settings in place
   * of the catalog's, and all others get the catalog's.
   */
  void overrideSettings(Map<Origin, Map<String, String>> settingsByOrigin);

  /**
   * From the next run, adds these offsets to the clock readings of recorded traces, by trace id.
   * Their monotonic readings then share the wall clock's seconds, and their commands see their
   * start time.
   */
  void setClockOffsets(Map<Long, Duration> offsetsByTrace);

  /** From the next run, selects the unrecorded random numbers of recorded traces, by trace id. */
  void setRandomDraws(Map<Long, RandomDraw> drawsByTrace);

  /**
   * Returns the catalog service at {@code target}, a {@code host:port}, if the address tells. It
   * may start the services whose entries have no port, which fails the calls that wait, so the run
   * must not continue.
   */
  Optional<String> findService(String target);

  /**
   * Assigns one process to each origin, reusing warm ones and starting the others in parallel.
   * Services may write to the stores at start-up, so seed the stores afterwards.
   */
  void startProcesses(Set<Origin> origins);

  /**
   * If one of {@code origins} needs a new process anyway and cores are idle, ends the used
   * processes of their services, so that {@link #startProcesses} gives all of them fresh ones in
   * the same time.
   */
  void preferFreshProcesses(Set<Origin> origins);

  /** Replaces the assigned processes with ones that have served no request. */
  void restartProcesses();

  /** As {@link #restartProcesses()}, for the processes of {@code origins} only. */
  void restartProcesses(Set<Origin> origins);

  /**
   * As {@link #restartProcesses()}, but keeps the warm processes if fresh ones can start beside
   * them. The returned action, run between runs, assigns them again.
   */
  Runnable substituteFreshProcesses();

  /**
   * Begins to start the processes for the next {@link #substituteFreshProcesses} or restart, and
   * returns at once. Until then they reach no store and no other process, so runs may continue.
   */
  void prepareFreshProcesses();

  /**
   * As {@link #prepareFreshProcesses}, for those of {@code origins} that a later {@link
   * #startProcesses} would have to launch.
   */
  void prepareProcesses(Set<Origin> origins);

  /** As {@link #restartProcesses()}, and uses idle cores to start spares for the next restarts. */
  void restartProcessesWithSpares();

  /**
   * Precedes a long search that rarely gives a report, and may wait for other sandboxes' proofs.
   */
  void yieldToProofs();

  /** Whether no assigned process has served a request. */
  boolean hasFreshProcesses();

  /** Whether {@code origin} has a process that has served no request. */
  boolean hasFreshProcess(Origin origin);

  /** Gives each origin another of its service's assigned processes, if there are several. */
  void exchangeProcesses();

  /** Returns the build digest of the process assigned to {@code origin}. */
  String getBuildDigest(Origin origin);

  /**
   * Begins a run. An entry that is started from a recorded one consumes the clock and random values
   * that {@code recordedTraces} hold for it, then values derived from its trace id, path and start
   * time. {@code perturbation} alters those values.
   */
  void beginRun(List<Trace> recordedTraces, Perturbation perturbation);

  /**
   * Starts a recorded HTTP entry, at any depth of its trace, or a recorded job run, in the process
   * of its origin. A delivery starts through {@link Gate.Poll} and {@link Gate.Delivery} instead.
   */
  void injectEntry(Event recordedEntry);

  /**
   * Sends the request of the HTTP {@code entry} at its own position, which may differ from any
   * recorded one. Its tasks consume the values of {@code recordedEntry}.
   */
  void injectRequest(Event entry, Event recordedEntry);

  /**
   * Starts all HTTP {@code recordedEntries} at once, and runs them to their ends in no defined
   * order. {@code responses} gives the encoded response to a call, or else that call fails.
   */
  void runEntriesConcurrently(
      List<Event> recordedEntries, Function<Event, Optional<Bytes>> responses);

  /**
   * Returns the longest time between two runs of a job, or nothing if it does not repeat. Call it
   * between runs, with a process assigned to the entry's origin. A loop that has never run in this
   * sandbox runs once, which may change the stores.
   */
  Optional<Duration> findJobPeriod(Event recordedJobEntry);

  /** Returns the waiting gates in order of arrival. */
  List<Gate> listGates();

  /** Runs a command or a poll against the private store, or expires a timer. */
  void releaseGate(Gate gate);

  /**
   * Runs the handler of a delivery in the trace of {@code recordedEntry} and with its values. For a
   * delivery that the recording lacks, pass an entry with an unused trace id.
   */
  void releaseDelivery(Gate.Delivery gate, Event recordedEntry);

  /** Waits until the services have reacted to a change that the caller made to a store. */
  void awaitQuiescence();

  /** Keeps a broadcast message from its handler. */
  void discardDelivery(Gate.Delivery gate);

  /** Returns the action that lets a scheduled job poll, unless a run of it is in progress. */
  Optional<Runnable> findConsumerJobStart(Origin origin, String jobName);

  /**
   * Sends the call to the process and port of {@code recordedCalleeEntry}, whose values the callee
   * consumes. The reply goes straight to the caller, unless {@link #failCall} came first. The call
   * leaves {@link #listGates()}.
   */
  void forwardCall(Gate.Call gate, Event recordedCalleeEntry);

  /** Takes the call off {@link #listGates()}. Its caller waits until it is answered or failed. */
  void holdCall(Gate.Call gate);

  /** Answers the call with {@code response}, encoded as in an operation and with a whole body. */
  void answerCall(Gate.Call gate, Bytes response);

  /**
   * Ends the call for its caller as {@code TIMED_OUT} or {@code FAILED}. A callee that already runs
   * continues, and a call that has not been forwarded yet may still be.
   */
  void failCall(Gate.Call gate, Completion completion);

  /** Returns the events completed since the previous call, in order and with whole HTTP bodies. */
  List<Event> takeCompletedEvents();

  /** Lists what application code has compared in this run before its last completed event. */
  List<Comparison> listComparisons();

  /** Lists what the current run's processes have done outside its recorded operations. */
  List<SideEffect> listSideEffects();

  /**
   * Ends the run, if one is open. Unfinished tasks are driven to their end, which may change the
   * stores, so read the final state first. A process whose tasks do not end is replaced.
   */
  void endRun();
}
