package io.raceproof.collector.candidate;

import io.raceproof.analysis.trace.LostLink;
import io.raceproof.analysis.trace.RelayedRequests;
import io.raceproof.analysis.window.Completeness;
import io.raceproof.analysis.window.Completeness.State;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.lookup.LookupResult;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.event.RedactionKeyIds;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.WorkMarker;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what to look up for one accepted witness, and when its candidate is final. A trace counts
 * as whole only if its windows were complete before the lookup that fetched it began. Confined to
 * the candidates' thread.
 */
final class CandidateAssembly {

  /**
   * How long an abandoned callee, a related trace or a delivery to an unknown consumer is waited
   * for. None may exist.
   */
  private static final long OPTIONAL_TIMEOUT_MICROS = 5_000_000;

  /** Beyond this size, the Base64 of the traces would exceed the limit of a stored candidate. */
  private static final long MAX_BYTES = CompressedJson.MAX_DECOMPRESSED_BYTES / 4 * 3;

  /** A larger related trace is omitted. */
  private static final long MAX_RELATED_BYTES = 4 << 20;

  private final WitnessOffer offer;
  private final CollectorSettings settings;
  private final ConsumerDirectory consumers;
  private final TraceClosure closure;

  private final Set<Long> wholeTraceIds = new HashSet<>();
  private final Set<MissingEvidence> lookupEvidence = new LinkedHashSet<>();

  /** Whether each optional key has a lookup of its own, so that its failure costs nothing else. */
  private boolean separatesOptionalKeys;

  /** Whether the witness's own windows are incomplete, so that no replay needs related traces. */
  private boolean skipsRelatedTraces;

  /** Whether the traces were fetched before the end of the wait for a delivery. */
  private boolean hasStaleTraces;

  private boolean needsFinalRound;
  private @Nullable Supplier<Candidate> speculativeFactory;

  CandidateAssembly(WitnessOffer offer, CollectorSettings settings, ConsumerDirectory consumers) {
    this.consumers = consumers;
    this.offer = offer;
    this.settings = settings;
    this.closure = new TraceClosure(offer.witness());
  }

  WitnessOffer getOffer() {
    return offer;
  }

  /** Call it before a round of lookups begins under {@code view}. */
  void startRound(WindowView view) {
    skipsRelatedTraces =
        TraceCompleteness.judgeWitness(offer.witness(), view).state() == State.INCOMPLETE;
    needsFinalRound = false;
    if (hasStaleTraces && !awaitsDelivery(view)) {
      refetchTraces();
    }
  }

  /**
   * Whether the last round has ended the wait for a delivery, so that the next one need not wait.
   */
  boolean needsFinalRound() {
    return needsFinalRound;
  }

  private boolean awaitsDelivery(WindowView view) {
    return closure.getLinks().stream().anyMatch(link -> mayGainDelivery(link, view))
        || awaitsConsumer(view);
  }

  /** Whether a known consumer has not handled a published message, and still has time to. */
  private boolean awaitsConsumer(WindowView view) {
    return view.coverage().throughMicros() <= getDeadlineMicros()
        && findPendingConsumer().isPresent();
  }

  /** Whether only a consumer that lags beyond the wait for an unknown one keeps it pending. */
  boolean awaitsLaggingConsumer(WindowView view) {
    return !isRecent(offer.witness().endMicros(), view) && awaitsConsumer(view);
  }

  /** Whether a message that was published around the witness may still get a delivery. */
  boolean mayAwaitDelivery(WindowView view) {
    return isRecent(offer.witness().endMicros() + Windows.LENGTH_MICROS, view);
  }

  /** Returns an incomplete candidate, in place of a wait for a lagging consumer. */
  Candidate abandonWait() {
    return new Candidate(
        offer.witness().withSampleGroups(null),
        List.of(),
        List.of(
            new MissingEvidence(
                MissingEvidence.Cause.PARTIAL_TRACE,
                0,
                -1,
                -1,
                "a consumer has not handled a published message yet")));
  }

  private Optional<String> findPendingConsumer() {
    return closure.getLinks().stream()
        .flatMap(
            link ->
                consumers
                    .findPendingConsumer(link, closure.listServedServices(link.messageId()))
                    .stream())
        .findFirst();
  }

  private long getDeadlineMicros() {
    return offer.witness().endMicros() + TimeUnit.MICROSECONDS.convert(settings.horizon());
  }

  /** The required traces may have gained detached work while the candidate waited. */
  private void refetchTraces() {
    closure.listRequiredTraces().forEach(trace -> wholeTraceIds.remove(trace.traceId()));
    hasStaleTraces = false;
  }

  long getByteCount() {
    return closure.getByteCount();
  }

  /** Returns an assembly of the same witness that has fetched nothing. */
  CandidateAssembly withoutEvents() {
    CandidateAssembly empty = new CandidateAssembly(offer, settings, consumers);
    empty.separatesOptionalKeys = separatesOptionalKeys;
    return empty;
  }

  long getEarliestMicros() {
    return Stream.concat(
            closure.listRequiredTraces().stream(), closure.listRelatedTraces().stream())
        .filter(trace -> !trace.events().isEmpty())
        .mapToLong(TraceStart::computeMicros)
        .reduce(offer.witness().startMicros(), Math::min);
  }

  private List<LookupKey> listKeys() {
    List<LookupKey> keys = new ArrayList<>();
    Stream.concat(closure.listRequiredTraces().stream(), closure.listRelatedTraces().stream())
        .filter(trace -> !wholeTraceIds.contains(trace.traceId()))
        .forEach(
            trace ->
                keys.add(
                    new LookupKey(
                        LookupKey.Kind.TRACE,
                        closure.getRecordedTraceId(trace.traceId()),
                        0,
                        offer.witness().startMicros())));
    for (TraceClosure.Link link :
        Stream.concat(closure.getLinks().stream(), closure.getCheckLinks().stream()).toList()) {
      long nearMicros = link.event().position().startMicros();
      long fromMicros = link.isDelivery() && !link.resolved() ? 0 : nearMicros;
      keys.add(new LookupKey(LookupKey.Kind.MESSAGE, link.messageId(), fromMicros, nearMicros));
    }
    new LostCallers(closure)
        .listKeys().stream()
            .filter(key -> !wholeTraceIds.contains(key.id()))
            .filter(key -> keys.stream().noneMatch(other -> other.id() == key.id()))
            .toList()
            .forEach(keys::add);
    return keys;
  }

  /** Lists the hops that have probably dropped the context of the witness's requests. */
  List<LostLink> listLostLinks() {
    return new LostCallers(closure).listLinks();
  }

  /** Returns false if {@code keys} must be looked up again. */
  boolean addResult(List<LookupKey> keys, LookupResult result) {
    if (!keys.stream().allMatch(this::isRequired)
        && (!result.missingEvidence().isEmpty()
            || LookupResult.countBytes(result.events()) > MAX_RELATED_BYTES)) {
      boolean onlyOptional = separatesOptionalKeys;
      separatesOptionalKeys = true;
      return onlyOptional;
    }
    lookupEvidence.addAll(result.missingEvidence());
    closure.addEvents(result.events());
    if (getByteCount() > MAX_BYTES) {
      lookupEvidence.add(
          new MissingEvidence(
              MissingEvidence.Cause.PARTIAL_TRACE,
              0,
              -1,
              -1,
              "the traces exceed the limit of " + MAX_BYTES + " bytes"));
    }
    return true;
  }

  private boolean isRequired(LookupKey key) {
    return key.kind() == LookupKey.Kind.TRACE
        ? closure.listRequiredTraces().stream().anyMatch(trace -> trace.traceId() == key.id())
        : closure.getLinks().stream().anyMatch(link -> link.messageId() == key.id());
  }

  /** Returns the keys that the results so far have revealed and {@code searched} does not cover. */
  List<LookupKey> listUncoveredKeys(List<LookupKey> searched) {
    List<LookupKey> keys =
        listKeys().stream()
            .filter(key -> getByteCount() <= MAX_BYTES)
            .filter(key -> !skipsRelatedTraces || isRequired(key))
            .filter(
                key ->
                    searched.stream()
                        .noneMatch(
                            other ->
                                other.id() == key.id() && other.fromMicros() <= key.fromMicros()))
            .toList();
    if (!separatesOptionalKeys) {
      return keys;
    }
    List<LookupKey> required = keys.stream().filter(this::isRequired).toList();
    return required.isEmpty() ? keys.stream().limit(1).toList() : required;
  }

  /** Whether a lookup that begins under {@code view} could complete the candidate. */
  boolean isDecidable(WindowView view) {
    return TraceCompleteness.judgeWitness(offer.witness(), view).state() != State.OPEN
        && closure.listRequiredTraces().stream()
            .allMatch(
                trace ->
                    trace.events().isEmpty()
                        || TraceCompleteness.judgeWindows(trace, view).state() != State.OPEN);
  }

  /**
   * Returns the candidate, or null if events may still arrive.
   *
   * @param view the windows as they were before the last round of lookups began
   */
  @Nullable Candidate findCandidate(WindowView view) {
    List<Trace> traces = new ArrayList<>(closure.listRequiredTraces());
    List<Completeness> parts =
        new ArrayList<>(List.of(TraceCompleteness.judgeWitness(offer.witness(), view, traces)));
    traces.forEach(trace -> parts.add(judgeTrace(trace, view)));
    Set<MissingEvidence> missing = new LinkedHashSet<>();
    parts.forEach(part -> missing.addAll(part.missingEvidence()));
    missing.addAll(lookupEvidence);
    boolean unfinished = traces.stream().anyMatch(WorkMarker::hasUnfinishedWork);
    boolean open =
        parts.stream().anyMatch(part -> part.state() == State.OPEN)
            || (unfinished && view.coverage().throughMicros() <= getDeadlineMicros());
    boolean awaitsDelivery = awaitsDelivery(view);
    needsFinalRound = hasStaleTraces && !open && !awaitsDelivery;
    if (open || needsFinalRound) {
      refetchTraces();
    } else {
      // Until the wait ends, each round looks up only the messages.
      hasStaleTraces = awaitsDelivery;
    }
    boolean awaitsOtherEvents = open || needsFinalRound || awaitsConsumer(view);
    List<String> omissions = new ArrayList<>(closure.listOmissions());
    findLostDelivery(view)
        .or(
            () ->
                findPendingConsumer()
                    .map(service -> "a delivery that " + service + " did not handle in time"))
        .ifPresent(omissions::add);
    if (unfinished) {
      omissions.add("the end of a task or call that outlived the horizon");
    }
    omissions.addAll(new LostCallers(closure).listOmissions());
    for (Trace trace : closure.listRelatedTraces()) {
      State state = trace.events().isEmpty() ? State.INCOMPLETE : judgeTrace(trace, view).state();
      if (state == State.COMPLETE) {

        traces.add(trace);
      } else if (closure.mayBeCheck(trace)) {
        omissions.add("the incomplete related trace " + Long.toHexString(trace.traceId()));
      }
      awaitsOtherEvents |=
          state == State.OPEN
              && (isRecent(offer.witness().endMicros(), view)
                  || TraceStart.computeMicros(trace) < view.coverage().fromMicros());
    }
    TraceCompleteness.findMixedRedactionKeys(traces).ifPresent(missing::add);
    Supplier<Candidate> factory = () -> createCandidate(traces, missing, omissions);
    boolean pending = (awaitsOtherEvents || awaitsDelivery) && missing.isEmpty();
    speculativeFactory = pending && !awaitsOtherEvents ? factory : null;
    return pending ? null : factory.get();
  }

  /**
   * Returns what {@link #findCandidate} will unless an unknown consumer gets a delivery, if its
   * last call awaited nothing else.
   */
  Optional<Candidate> findSpeculativeCandidate() {
    return Optional.ofNullable(speculativeFactory).map(Supplier::get);
  }

  private Candidate createCandidate(
      List<Trace> markedTraces, Set<MissingEvidence> missing, List<String> omissions) {
    List<Trace> traces = new ArrayList<>(markedTraces);
    traces.replaceAll(WorkMarker::removeMarkers);
    traces.replaceAll(RedactionKeyIds::removeIds);
    traces.removeIf(trace -> trace.events().isEmpty());
    return RelayedRequests.orderCandidate(
        new Candidate(
            closure.getWitness().withSampleGroups(null),
            traces,
            List.copyOf(missing),
            null,
            omissions));
  }

  private static boolean mayGainDelivery(TraceClosure.Link link, WindowView view) {
    return !link.isDelivery()
        && ((!link.resolved() && isRecent(link.event().position().endMicros(), view))
            || judgeDeliveryWindows(link, view).state() == State.OPEN);
  }

  /** Describes a loss that could explain a publish without a delivery. */
  private Optional<String> findLostDelivery(WindowView view) {
    return closure.getLinks().stream()
        .filter(link -> !link.isDelivery() && !link.resolved())
        .flatMap(link -> judgeDeliveryWindows(link, view).missingEvidence().stream())
        .findFirst()
        .map(loss -> "any delivery of a published message, because " + loss.detail());
  }

  /** Judges the covered windows in which any emitter may have consumed {@code publish}. */
  private static Completeness judgeDeliveryWindows(TraceClosure.Link publish, WindowView view) {
    long publishMicros = publish.event().position().endMicros();
    long coveredMicros = Windows.getStart(view.coverage().throughMicros()) - 1;
    return view.judgeWindows(
        publishMicros,
        Math.max(publishMicros, Math.min(publishMicros + OPTIONAL_TIMEOUT_MICROS, coveredMicros)),
        defect -> defect.scope() != WindowDefect.Scope.KEYS);
  }

  private Completeness judgeTrace(Trace trace, WindowView view) {
    if (trace.events().isEmpty()) {
      return markPartial(trace, "all its events", List.of());
    }
    Completeness windows = TraceCompleteness.judgeWindows(trace, view);
    long deadlineMicros = getDeadlineMicros();
    boolean timedOut = view.coverage().throughMicros() > deadlineMicros;
    if (windows.state() == State.OPEN
        && timedOut
        && trace.events().stream()
            .anyMatch(event -> event.position().endMicros() > deadlineMicros)) {
      // Each lookup of a request that goes on finds events in open windows.
      return markPartial(trace, "its end", List.of());
    }
    if (windows.state() != State.COMPLETE) {
      return windows;
    }
    Completeness open = new Completeness(State.OPEN, List.of());
    AbsentCallees callees = AbsentCallees.of(trace);
    String missingPart =
        Optional.ofNullable(TraceCompleteness.findMissingPart(trace))
            .or(callees::findMissingEntry)
            .orElse(null);
    if (missingPart == null) {
      if (isRecent(callees.getAbandonedCallMicros(), view)) {
        return open;
      }
      wholeTraceIds.add(trace.traceId());
      return windows;
    }
    List<MissingEvidence> losses = TraceCompleteness.listLosses(trace, view);
    return timedOut || !losses.isEmpty() ? markPartial(trace, missingPart, losses) : open;
  }

  private static Completeness markPartial(
      Trace trace, String missingPart, List<MissingEvidence> losses) {
    List<MissingEvidence> evidence = new ArrayList<>(losses);
    evidence.add(
        new MissingEvidence(
            MissingEvidence.Cause.PARTIAL_TRACE,
            0,
            -1,
            -1,
            "trace " + Long.toHexString(trace.traceId()) + " lacks " + missingPart));
    return new Completeness(State.INCOMPLETE, evidence);
  }

  private static boolean isRecent(long micros, WindowView view) {
    return view.coverage().throughMicros() < micros + OPTIONAL_TIMEOUT_MICROS;
  }
}
