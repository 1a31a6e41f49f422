package io.raceproof.replay.plan;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.clock.TaskClock;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.replay.schedule.Counterparts;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.RedisClassifier;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisDelivery;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Builds the recorded trace of one request on one process, whose clock is uncertain by 5
 * microseconds.
 */
public final class TraceBuilder {
  private static final String STORE = "redis://127.0.0.1:6379/0";

  private final long traceId;
  private final long startMicros;
  private final TaskClock clock = TaskClock.startRoot();
  private final List<Event> events = new ArrayList<>();

  public TraceBuilder(long traceId, long startMicros, long endMicros) {
    this.traceId = traceId;
    this.startMicros = startMicros;
    addEvent(
        EventKind.ENTRY,
        new Position(traceId, clock.nextLabel(), startMicros, startMicros, endMicros),
        createExchange(":80", "/pay", "ok"),
        List.of());
  }

  /** Moves the events so far to a process of {@code service}. */
  public TraceBuilder setService(String service) {
    events.replaceAll(event -> event.withOrigin(new Origin(traceId, service, "", "")));
    return this;
  }

  /** Moves the root entry to {@code endpoint}. */
  TraceBuilder setEndpoint(String endpoint) {
    Event root = events.get(0);
    events.set(
        0,
        new Event(
            root.kind(),
            root.origin(),
            Site.of("shop", endpoint, List.of()),
            root.position(),
            root.task(),
            root.operation(),
            root.accesses(),
            root.messages()));
    return this;
  }

  /** Replaces the root entry's request and response. */
  public TraceBuilder setExchange(String uri, String reply) {
    events.set(0, events.get(0).withOperation(createExchange(":80", uri, reply)));
    return this;
  }

  /** Makes the last event the publish of a message or, if it is the root entry, its delivery. */
  TraceBuilder setMessage(long messageId) {
    return setMessage(new MessageLink(messageId, 0));
  }

  /**
   * Makes the root entry, which must be the only event, a pop by {@code poll} from {@code queue}.
   */
  TraceBuilder setDelivery(String poll, String queue, String message) {
    RedisDelivery delivery =
        new RedisDelivery(
            RedisPoll.of(parseCommand(poll)),
            RedisValue.ofTexts(List.of(Bytes.ofUtf8(queue), Bytes.ofUtf8(message))));
    events.set(
        0,
        events
            .get(0)
            .withOperation(
                new Operation(
                    Protocol.REDIS, STORE, delivery.toBytes(), Bytes.EMPTY, Completion.REPLIED)));
    return setMessage(delivery.getMessageLinks().get(0));
  }

  /** As {@link #setMessage(long)}, with a broker's {@code operation}. */
  public TraceBuilder setMessage(Operation operation, MessageLink link) {
    events.set(events.size() - 1, getLastEvent().withOperation(operation));
    return setMessage(link);
  }

  private TraceBuilder setMessage(MessageLink link) {
    Event last = events.remove(events.size() - 1);
    events.add(
        new Event(
            last.kind(),
            last.origin(),
            last.site(),
            last.position(),
            last.task(),
            last.operation(),
            last.accesses(),
            List.of(link)));
    return this;
  }

  /** Adds a command on {@code key} that lasts one microsecond and reads or writes {@code value}. */
  public TraceBuilder addAccess(long micros, AccessType type, String key, long value) {
    return addCommand(clock.nextLabel(), micros, type, key, ValueSummary.ofNumber(value));
  }

  /** Adds a read that lasts one microsecond and finds {@code key} absent. */
  TraceBuilder addAbsentRead(long micros, String key) {
    return addCommand(clock.nextLabel(), micros, AccessType.READ, key, ValueSummary.ABSENT);
  }

  /** Forks a task that is never joined, with one command on {@code key}. */
  TraceBuilder addForkedAccess(long micros, AccessType type, String key, ValueSummary summary) {
    return addCommand(
        TaskClock.startBranch(clock.forkBranch()).nextLabel(), micros, type, key, summary);
  }

  /** Adds a command that no caller waits for. */
  TraceBuilder addDetachedAccess(long micros, AccessType type, String key, long value) {
    return addCommand(
        Label.of(StepPath.DETACHED_STEP, 1), micros, type, key, ValueSummary.ofNumber(value));
  }

  /** Adds a SQL statement whose accesses its transaction's commit will have. */
  TraceBuilder addUncommittedWrite(long micros) {
    return addStatement(micros, List.of());
  }

  TraceBuilder addCommit(long micros, String key) {
    Resource resource = new Resource(STORE, key, "");
    return addStatement(
        micros,
        List.of(
            new Access(resource, AccessType.WRITE, ValueSummary.UNKNOWN, ValueSummary.UNKNOWN)));
  }

  private TraceBuilder addStatement(long micros, List<Access> accesses) {
    return addEvent(
        EventKind.COMMAND,
        new Position(traceId, clock.nextLabel(), startMicros, micros, micros + 1),
        new Operation(Protocol.SQL, STORE, Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
        accesses);
  }

  private TraceBuilder addCommand(
      Label label, long micros, AccessType type, String key, ValueSummary summary) {
    ValueSummary before = type.isWrite() ? ValueSummary.UNKNOWN : summary;
    if (type == AccessType.INCREMENT) {
      before = ValueSummary.ofNumber(summary.number() - 1);
    }
    Operation operation =
        new Operation(
            Protocol.REDIS,
            STORE,
            RedisCommand.of(type.name(), key).toBytes(),
            type.isWrite() ? Bytes.EMPTY : Bytes.ofUtf8(":" + summary.number() + "\r\n"),
            Completion.REPLIED);
    return addEvent(
        EventKind.COMMAND,
        new Position(traceId, label, startMicros, micros, micros + 1),
        operation,
        List.of(new Access(new Resource(operation.target(), key, ""), type, before, summary)));
  }

  /** Adds a command that lasts one microsecond, such as {@code MGET a b -> [x 7]}. */
  public TraceBuilder addRedis(long micros, String exchange) {
    String[] parts = exchange.split(" -> ", 2);
    RedisRequest request = RedisRequest.of(parseCommand(parts[0]));
    if (parts[1].equals("(nil)")) {
      return addRedisEvent(micros, request, RedisValue.Nil.INSTANCE);
    }
    RedisValue reply =
        parts[1].startsWith("[")
            ? RedisValue.ofTexts(splitWords(parts[1].substring(1, parts[1].length() - 1)))
            : parts[1].matches("-?\\d+") && !parts[0].matches("H?GET .*")
                ? new RedisValue.Int(Long.parseLong(parts[1]))
                : new RedisValue.Text(Bytes.ofUtf8(parts[1]));
    return addRedisEvent(micros, request, reply);
  }

  /** Adds one batch of {@code commands}, each with the reply 0. */
  public TraceBuilder addRedisBatch(long micros, String... commands) {
    return addRedisBatch(micros, 0, commands);
  }

  public TraceBuilder addRedisBatch(long micros, long reply, String... commands) {
    return addRedisEvent(
        micros,
        new RedisRequest(
            Stream.of(commands).map(TraceBuilder::parseCommand).toList(), true, List.of()),
        new RedisValue.Array(Collections.nCopies(commands.length, new RedisValue.Int(reply))));
  }

  private TraceBuilder addRedisEvent(long micros, RedisRequest request, RedisValue reply) {
    List<KeyEffect> effects = RedisClassifier.findEffects(request, reply);
    addEvent(
        EventKind.COMMAND,
        new Position(traceId, clock.nextLabel(), startMicros, micros, micros + 1),
        new Operation(
            Protocol.REDIS, STORE, request.toBytes(), Resp.encodeValue(reply), Completion.REPLIED),
        RedisClassifier.listAccesses(STORE, request, effects));
    RedisClassifier.listMessageLinks(effects).forEach(this::setMessage);
    return this;
  }

  private static RedisCommand parseCommand(String line) {
    return RedisCommand.fromWords(splitWords(line));
  }

  private static List<Bytes> splitWords(String line) {
    if (line.isEmpty()) {
      return List.of();
    }
    return Stream.of(line.split(" ")).map(Bytes::ofUtf8).toList();
  }

  /** Adds the readings of the wall clock that the entry's task consumed. */
  public TraceBuilder addClockReadings(long... millis) {
    Bytes values =
        ConsumedValue.encodeAll(
            LongStream.of(millis)
                .map(TimeUnit.MILLISECONDS::toNanos)
                .mapToObj(nanos -> new ConsumedValue(ConsumedValue.Source.EPOCH_NANOS, 0, nanos))
                .toList());
    return addEvent(
        EventKind.VALUES,
        new Position(traceId, clock.nextLabel(), startMicros, startMicros, startMicros),
        new Operation(Protocol.RUNTIME, "", values, Bytes.EMPTY, Completion.REPLIED),
        List.of());
  }

  /** Adds a call to an unwatched service. */
  public TraceBuilder addCall(long sentMicros, long repliedMicros, String uri, String reply) {
    Label fork = clock.forkBranch();
    clock.joinBranch(fork.path(), TaskClock.startBranch(fork).peekLabel());
    return addEvent(
        EventKind.CALL,
        new Position(traceId, fork, startMicros, sentMicros, repliedMicros),
        createExchange("outside:80", uri, reply),
        List.of());
  }

  /**
   * Makes {@code callee}, a trace with the same id, the work of {@code service} behind the last
   * event, which must be a call.
   */
  public TraceBuilder addCallee(String service, TraceBuilder callee) {
    StepPath callPath = getLastEvent().getPath();
    for (Event event : callee.events) {
      Position position = event.position();
      Label label =
          new Label(event.getPath().replacePrefix(StepPath.ROOT, callPath), List.of(), false);
      events.add(
          event
              .withOrigin(
                  event.origin().service().equals("shop")
                      ? new Origin(0, service, "", "")
                      : event.origin())
              .withPosition(
                  new Position(
                      traceId, label, startMicros, position.startMicros(), position.endMicros())));
    }
    return this;
  }

  /** Adds a call whose request cannot be decoded. */
  public TraceBuilder addMalformedCall(long micros) {
    return addEvent(
        EventKind.CALL,
        new Position(traceId, clock.nextLabel(), startMicros, micros, micros),
        new Operation(Protocol.HTTP, "outside:80", Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
        List.of());
  }

  public Trace build() {
    return new Trace(traceId, events);
  }

  /** Plans the replay of two traces whose last events conflict. */
  public static ReplayPlan planPair(
      TraceBuilder first, TraceBuilder second, Declarations declarations) {
    return new Planner(createCandidate(first, second), declarations, service -> true)
        .planPair()
        .orElseThrow();
  }

  /** Plans the first two traces with the earlier requests of their workflows. */
  public static ReplayPlan planWorkflows(TraceBuilder... traces) {
    return new Planner(createCandidate(traces), Declarations.NONE, service -> true)
        .planWorkflows()
        .orElseThrow();
  }

  /**
   * Returns the run in which the actors of {@code plan} repeat their events one after the other.
   */
  public static Run createSerialRun(ReplayPlan plan) {
    Counterparts counterparts = new Counterparts(plan);
    List<RunStep> steps = new ArrayList<>();
    for (int actor : plan.listActors()) {
      for (Event event : plan.eventsByActor().get(actor)) {
        steps.add(
            new RunStep(actor, counterparts.getStepKey(event), event, RunStep.Execution.LIVE));
      }
    }
    return new Run(plan.listActors(), steps, new StoreState(List.of()));
  }

  /** The last events of the first two traces conflict, and the other traces are related. */
  public static Candidate createCandidate(TraceBuilder... traces) {
    return createCandidate(0, traces);
  }

  /** As {@link #createCandidate(TraceBuilder...)}, with the hash of the contested key. */
  public static Candidate createCandidate(long keyHash, TraceBuilder... traces) {
    Witness witness =
        new Witness(
            Signature.of(0, 0, 0),
            0,
            Anomaly.NONE,
            keyHash,
            traces[0].getLastEvent().getId(),
            traces[1].getLastEvent().getId(),
            Stream.of(traces).skip(2).map(trace -> trace.traceId).toList(),
            0,
            0);
    return new Candidate(witness, Stream.of(traces).map(TraceBuilder::build).toList(), List.of());
  }

  public Event getLastEvent() {
    return events.get(events.size() - 1);
  }

  private TraceBuilder addEvent(
      EventKind kind, Position position, Operation operation, List<Access> accesses) {
    events.add(
        new Event(
            kind,
            new Origin(traceId, "shop", "shop-" + traceId, ""),
            Site.of("shop", "POST /pay", List.of()),
            position,
            new TaskState(0, false, 0, 5),
            operation,
            accesses,
            List.of()));
    return this;
  }

  private static Operation createExchange(String target, String uri, String reply) {
    return new Operation(
        Protocol.HTTP,
        target,
        new RecordedRequest("POST", uri, List.of(), HttpBody.of(Bytes.EMPTY)).encode(),
        new RecordedResponse(200, List.of(), HttpBody.of(Bytes.ofUtf8(reply))).encode(),
        Completion.REPLIED);
  }
}
