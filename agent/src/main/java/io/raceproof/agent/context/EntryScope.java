package io.raceproof.agent.context;

import io.raceproof.emitter.EventHold;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.RedactionKeyIds;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.redaction.EntryCredentials;
import io.raceproof.redaction.EventScrubber;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.UnnamedWords;
import io.raceproof.redaction.UnreadContent;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that all tasks of one entry share. Thread-safe. */
final class EntryScope implements EventHold {
  private static final int MAX_OUTSIDE_WRITER_COUNT = 1024;

  /** The sites of the entries that have made an outside write. */
  private static final Set<Long> OUTSIDE_WRITER_IDS = ConcurrentHashMap.newKeySet();

  final long traceId;
  final long traceStartMicros;
  final StepPath entryPath;
  final JoinTable joins;
  final EntryMemory memory;
  final UnfinishedWork unfinishedWork = new UnfinishedWork(this);
  volatile @Nullable Task entryTask;
  volatile boolean keysListed;

  /** Null unless the entry is a run of a scheduled job. */
  volatile @Nullable String scheduledJobName;

  private final @Nullable CausalContext caller;
  private @Nullable HeldLocks heldLocks;
  private @Nullable CheckedKeys checkedKeys;
  private @Nullable Supplier<Redactor> redactorFactory;
  private volatile @Nullable Redactor redactor;
  private final Site initialSite;
  private volatile @Nullable Site routeSite;

  /** The latest result of {@link #getTaskState}, which events share. It is immutable. */
  private @Nullable TaskState taskState;

  /** The digest of the locks that this entry, and not a caller, holds. */
  private volatile int lockDigest;

  private volatile boolean lockHeld;
  private volatile boolean detached;
  private volatile boolean eventsReleased;
  private volatile boolean entrySkipped;
  private volatile boolean skippedEvents;
  private volatile boolean hasOutsideWrite;

  /** Confined to the emitter's thread. */
  private @Nullable EventScrubber scrubber;

  /** Confined to the emitter's thread. */
  private int chargedCredentialBytes;

  /** Null unless the entry has unread content. Confined to the emitter's thread. */
  private @Nullable UnnamedWords unnamedWords;

  /** The measure of the secrets that the request itself names, before any event was built. */
  private volatile int initialSecretMeasure;

  private volatile int initialCredentialCount;

  /** Creates the scope of a trace's root entry. */
  EntryScope(long traceId, Site site, Supplier<Redactor> redactorFactory) {
    this.redactorFactory = redactorFactory;
    this.traceId = traceId;
    initialSite = site;
    traceStartMicros = Step.readClock();
    entryPath = StepPath.of(0);
    caller = null;
    joins = new JoinTable(traceId);
    memory = new EntryMemory(joins);
  }

  EntryScope(CausalContext caller, Site site, Supplier<Redactor> redactorFactory) {
    this.redactorFactory = redactorFactory;
    this.caller = caller;
    initialSite = site;
    traceId = caller.traceId();
    traceStartMicros = caller.traceStartMicros();
    entryPath = caller.label().path().appendStep(0);
    if (caller.keysListed()) {
      keysListed = true;
    }
    joins = new JoinTable(traceId);
    memory = new EntryMemory(joins);
  }

  Redactor getRedactor() {
    Redactor created = redactor;
    return created != null ? created : createRedactor();
  }

  private synchronized Redactor createRedactor() {
    Redactor created = redactor;
    if (created == null) {
      created = Objects.requireNonNull(redactorFactory).get();
      initialSecretMeasure = created.getCredentials().measureNamedSecrets();
      initialCredentialCount = created.getCredentials().countCredentials();
      redactor = created;
      redactorFactory = null; // It may reference the request's bodies.
    }
    return created;
  }

  /** Ends the hold on events, once the response has revealed the credentials that it issues. */
  void releaseEvents() {
    eventsReleased = true;
  }

  /** As {@link #releaseEvents()}, once the entry's own event is built. */
  void releaseEvents(Event entry) {
    if (hasUnreadContent()) {
      getUnnamedWords().addEntry(entry);
    }
    releaseEvents();
  }

  @Override
  public boolean withholdsContent(Event event) {
    return hasUnreadContent()
        && ((requiresRelease() && event.kind() != EventKind.ENTRY)
            || getUnnamedWords().mayHoldSecret(event));
  }

  private boolean hasUnreadContent() {
    return getRedactor().getCredentials().getUnreadContent() != UnreadContent.NONE;
  }

  private UnnamedWords getUnnamedWords() {
    if (unnamedWords == null) {
      unnamedWords =
          new UnnamedWords(getRedactor().getCredentials(), RecordedValues::rewriteValues);
    }
    return unnamedWords;
  }

  /**
   * Returns whether the entry's sampled-out event may stay unbuilt. Building it reveals the
   * credentials that the response issues, which forked tasks may still use.
   */
  boolean trySkipEntry() {
    if (!eventsReleased && !memory.hasForkedTasks()) {
      entrySkipped = true;
    }
    return eventsReleased || entrySkipped;
  }

  /** Whether later events cannot be redacted, and so count as sampled out too. */
  boolean isEntrySkipped() {
    return entrySkipped;
  }

  /**
   * Whether an event with these times, other than the entry's own, need not be built. An entry that
   * may make an outside write builds all of them, because they may name secrets in that call.
   */
  boolean isSampledOut(long startMicros, long endMicros) {
    if (entrySkipped) {
      return true;
    }
    if (!AgentRuntime.getBackend().isSampledOut(startMicros, endMicros)
        || hasOutsideWrite
        || OUTSIDE_WRITER_IDS.contains(getSite().id())) {
      return false;
    }
    skippedEvents = true;
    return true;
  }

  /** Whether the redactor may lack secrets that only an unbuilt event names. */
  boolean hasSkippedEvents() {
    return skippedEvents;
  }

  void addOutsideWrite() {
    hasOutsideWrite = true;
    for (Site site : List.of(initialSite, getSite())) {
      if (!OUTSIDE_WRITER_IDS.contains(site.id())
          && OUTSIDE_WRITER_IDS.size() < MAX_OUTSIDE_WRITER_COUNT) {
        OUTSIDE_WRITER_IDS.add(site.id());
      }
    }
  }

  @Override
  public boolean isReleased() {
    return eventsReleased;
  }

  @Override
  public boolean requiresRelease() {
    return getRedactor().isLogin();
  }

  @Override
  public List<Bytes> listUnmatchedValues(Event event) {
    return SentValues.listUnmatchedValues(event.operation());
  }

  @Override
  public List<Bytes> listSentValues(Event event) {
    return SentValues.listValues(event.operation());
  }

  @Override
  public long getTraceId() {
    return traceId;
  }

  @Override
  public long takeAddedBytes() {
    int previousBytes = chargedCredentialBytes;
    chargedCredentialBytes =
        getRedactor().getCredentials().estimateBytes()
            + (unnamedWords == null ? 0 : unnamedWords.estimateBytes());
    return (long) chargedCredentialBytes - previousBytes;
  }

  @Override
  public Event reviseEvent(Event event) {
    Event scrubbed = scrubLateCredentials(event);
    // A forked task may create the entry's first token after the entry's event is sent.
    Redactor keySource =
        event.kind() == EventKind.ENTRY && memory.hasForkedTasks()
            ? AgentRuntime.getProcessRedactor()
            : getRedactor();
    return RedactionKeyIds.addId(scrubbed, keySource.getUsedKeyId());
  }

  private Event scrubLateCredentials(Event event) {
    EntryCredentials credentials = getRedactor().getCredentials();
    if (!credentials.hasLateCredentials()) {
      return event;
    }
    if (scrubber == null) {
      scrubber = new EventScrubber(credentials);
    }
    return credentials.measureNamedSecrets() == initialSecretMeasure
        ? scrubber.scrubEvent(event)
        : scrubber.scrubEncodedValues(event, RecordedValues::rewriteValues, initialCredentialCount);
  }

  Site getSite() {
    Site named = routeSite;
    return named == null ? initialSite : named;
  }

  synchronized void nameRoute(String route) {
    if (routeSite == null) {
      String endpoint = initialSite.endpoint();
      routeSite =
          AgentRuntime.getSites()
              .getEntrySite(endpoint.substring(0, endpoint.indexOf(' ') + 1) + route);
    }
  }

  /** Records that no caller waits for this entry's further work. */
  void detach() {
    detached = true;
  }

  boolean isDetached() {
    return detached || (caller != null && caller.detached());
  }

  TaskState getTaskState() {
    int rootEndpointId = caller == null ? (int) getSite().id() : caller.rootEndpointId();
    int uncertaintyMicros = AgentRuntime.getBackend().getClock().getUncertaintyMicros();
    int digest = lockDigest + (caller == null ? 0 : caller.lockDigest());
    boolean stateDetached = isDetached();
    TaskState state = taskState;
    if (state == null
        || state.rootEndpointId() != rootEndpointId
        || state.detached() != stateDetached
        || state.lockDigest() != digest
        || state.clockUncertaintyMicros() != uncertaintyMicros) {
      state = new TaskState(rootEndpointId, stateDetached, digest, uncertaintyMicros);
      taskState = state;
    }
    return state;
  }

  CausalContext createContext(Label label, long sentMicros) {
    TaskState state = getTaskState();
    return new CausalContext(
        traceId,
        label,
        traceStartMicros,
        sentMicros,
        state.rootEndpointId(),
        state.detached(),
        state.lockDigest(),
        keysListed);
  }

  synchronized CheckedKeys getCheckedKeys() {
    checkedKeys = checkedKeys == null ? new CheckedKeys() : checkedKeys;
    return checkedKeys;
  }

  boolean holdsLock() {
    return lockHeld;
  }

  synchronized void setLockHeld(String key, boolean held) {
    heldLocks = heldLocks == null ? new HeldLocks() : heldLocks;
    if (held) {
      heldLocks.addLock(key);
    } else {
      heldLocks.removeLock(key);
    }
    lockDigest = heldLocks.computeDigest();
    lockHeld = !heldLocks.isEmpty();
  }
}
