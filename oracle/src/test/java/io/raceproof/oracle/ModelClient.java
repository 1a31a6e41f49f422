package io.raceproof.oracle;

import io.raceproof.oracle.experiment.Branch;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs one model request a command at a time, without threads: each step reruns the handler on the
 * replies so far and suspends it before its second new command.
 */
final class ModelClient {
  private static final long CLOCK_MILLIS = 1_800_000_000_000L;

  /** Ends each command of a locked section after its first. */
  private static final String CONTINUATION_SUFFIX = " (continued)";

  /** A run carries a request's branches in its response's headers, which the oracle ignores. */
  private static final String BRANCH_HEADER = "x-model-branch";

  private final Set<HttpHeader> branches = new LinkedHashSet<>();
  private final int actor;
  private final int requestIndex;
  private final ModelScenario.Request request;
  private final ModelStore store;
  private final List<RunStep> steps;
  private final Perturbation perturbation;
  private final List<String> replies = new ArrayList<>();
  private int replyIndex;
  private int replyLimit;
  private int sectionStartIndex = Integer.MAX_VALUE;
  private boolean finished;
  private long clockOffsetMillis;
  private int responseStatus = 200;
  private List<HttpHeader> responseHeaders = List.of();

  ModelClient(
      int actor,
      int requestIndex,
      ModelScenario.Request request,
      ModelStore store,
      List<RunStep> steps,
      Perturbation perturbation) {
    this.perturbation = perturbation;
    this.requestIndex = requestIndex;
    this.actor = actor;
    this.request = request;
    this.store = store;
    this.steps = steps;
  }

  void advanceClock(long millis) {
    clockOffsetMillis += millis;
  }

  /** Sets the response's status and headers, and returns its body. */
  String refuseRequest(int status, HttpHeader... headers) {
    responseStatus = status;
    responseHeaders = List.of(headers);
    return "refused";
  }

  /** Returns {@code outcome}, and records it as the agent records a branch at {@code siteId}. */
  boolean takeBranch(int siteId, boolean outcome) {
    branches.add(new HttpHeader(BRANCH_HEADER, siteId + " " + outcome));
    return outcome;
  }

  static Set<Branch> collectBranches(Run run) {
    return run.streamEvents()
        .filter(event -> event.kind() == EventKind.ENTRY)
        .flatMap(
            entry ->
                RecordedResponse.decode(entry.operation().response()).headers().stream()
                    .filter(header -> header.name().equals(BRANCH_HEADER))
                    .map(header -> header.value().split(" ", 2))
                    .map(
                        parts ->
                            new Branch(
                                entry.position().traceId(),
                                Integer.parseInt(parts[0]),
                                Boolean.parseBoolean(parts[1]))))
        .collect(Collectors.toSet());
  }

  /**
   * If {@code condition} holds, makes a call without a recorded reply, so that the experiment
   * fails.
   */
  String callUnrecordedIf(boolean condition) {
    if (condition) {
      throw new MissingReplyException();
    }
    return "ok";
  }

  static final class MissingReplyException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  boolean isFinished() {
    return finished;
  }

  void runStep() {
    replyIndex = 0;
    replyLimit = replies.size() + 1;
    try {
      String body = request.handler().apply(this);
      addStep(
          EventKind.ENTRY,
          createExchange(
              ":80",
              request.uri(),
              List.of(new HttpHeader("x-request-id", getRequestId())),
              "",
              body,
              responseStatus,
              Stream.concat(responseHeaders.stream(), branches.stream())
                  .toArray(HttpHeader[]::new)),
          List.of(),
          RunStep.Execution.INJECTED);
      finished = true;
    } catch (Suspension expected) {
      // The next step reruns the handler.
    }
  }

  /** Runs the commands of {@code section} in one step, as under a lock. */
  long runLocked(LongSupplier section) {
    sectionStartIndex = replyIndex;
    try {
      return section.getAsLong();
    } finally {
      sectionStartIndex = Integer.MAX_VALUE;
    }
  }

  /** Whether {@code event} is the first operation of a {@link #runStep} call. */
  static boolean startsStep(Event event) {
    return event.kind() != EventKind.ENTRY
        && !event.operation().request().toUtf8().endsWith(CONTINUATION_SUFFIX);
  }

  /** Returns a time that differs between actors and between attempts. */
  long readClock() {
    return CLOCK_MILLIS
        + clockOffsetMillis
        + requestIndex * 100L
        + replyIndex
        + (perturbation == Perturbation.NONE ? 0 : 1111);
  }

  /** Returns a generator whose output differs between actors, and in a perturbed run. */
  SplittableRandom createRandom() {
    return new SplittableRandom(2L * requestIndex + (perturbation == Perturbation.ALL ? 1 : 0));
  }

  String getRequestId() {
    return "req-70" + requestIndex;
  }

  long measureMillis() {
    return Long.parseLong(
        replayOrRun(
            () -> {
              ConsumedValue reading = new ConsumedValue(ConsumedValue.Source.MONOTONIC_NANOS, 1, 0);
              addStep(
                  EventKind.VALUES,
                  new Operation(
                      Protocol.RUNTIME,
                      "",
                      ConsumedValue.encodeAll(List.of(reading, reading)),
                      Bytes.EMPTY,
                      Completion.REPLIED),
                  List.of(),
                  RunStep.Execution.LIVE);
              return Integer.toString(
                  (perturbation == Perturbation.NONE ? 10 : 12) + 8 * requestIndex);
            }));
  }

  String get(String name) {
    return execute(name, "GET", () -> new Result(AccessType.READ, store.getValue(name)));
  }

  String getByScript(String name) {
    return execute(name, "EVAL", () -> new Result(AccessType.UPDATE, store.getValue(name)));
  }

  long getNumber(String name) {
    return parseNumber(get(name));
  }

  void set(String name, Object value) {
    execute(name, "SET " + value, () -> write(name, value, AccessType.WRITE, "OK"));
  }

  /** The agent records an expiry after a check of the content as a read. */
  void expire(String key) {
    execute(
        key + "#" + Resource.TTL_FIELD,
        "EXPIRE",
        () -> {
          store.addExpiry(key);
          return new Result(AccessType.READ, "1");
        });
  }

  void expireSoon(String key) {
    execute(
        key + "#" + Resource.TTL_FIELD,
        "EXPIRE",
        () -> {
          store.addShortExpiry(key);
          return new Result(AccessType.DELETE, "1");
        });
  }

  String getInBatch(String name) {
    return execute(name, "GET LIMIT", () -> new Result(AccessType.READ, store.getValue(name)));
  }

  void deleteInBatch(String name) {
    execute(name, "DEL LIMIT", () -> write(name, null, AccessType.DELETE, "OK"));
  }

  void delete(String name) {
    execute(name, "DEL", () -> write(name, null, AccessType.DELETE, "OK"));
  }

  /** Deletes the keys that start with {@code prefix}, and names none of them. */
  void flush(String prefix) {
    execute(
        prefix + "*",
        "FLUSH",
        () -> {
          store.deleteStrings(prefix);
          return new Result(AccessType.DELETE, "OK");
        });
  }

  String getAndDelete(String name) {
    return execute(
        name, "GETDEL", () -> write(name, null, AccessType.UPDATE, store.getValue(name)));
  }

  long increment(String name, long amount) {
    return parseNumber(
        execute(
            name,
            "INCRBY " + amount,
            () -> {
              long sum = parseNumber(store.getValue(name)) + amount;
              return write(name, sum, AccessType.INCREMENT, Long.toString(sum));
            }));
  }

  /** Sets {@code name} and adds 1 to {@code counterName} in one statement. */
  void setAndIncrement(String name, Object value, String counterName) {
    execute(
        name,
        "SET " + value,
        () -> {
          store.putValue(counterName, Long.toString(parseNumber(store.getValue(counterName)) + 1));
          return write(name, value, AccessType.WRITE, "OK");
        },
        Access.of(ModelStore.toResource(counterName), AccessType.INCREMENT));
  }

  /** Reads {@code name} by a query that also reads {@code predicateKey}. */
  long selectNumber(String name, String predicateKey) {
    return parseNumber(
        execute(
            name,
            "SELECT",
            () -> new Result(AccessType.READ, store.getValue(name)),
            Access.of(ModelStore.toResource(predicateKey), AccessType.READ)));
  }

  boolean compareAndSet(String name, Object expected, Object value) {
    return "1"
        .equals(
            execute(
                name,
                "CAS " + expected + " " + value,
                () ->
                    Objects.equals(store.getValue(name), Objects.toString(expected, null))
                        ? write(name, value, AccessType.CLAIM, "1")
                        : new Result(AccessType.FAILED_CLAIM, "0")));
  }

  /** Applies {@code script} atomically and opaquely; returns whether it changed the value. */
  boolean evaluate(String name, String argument, Function<String, String> script) {
    return "1"
        .equals(
            execute(
                name,
                "EVAL " + argument,
                () -> {
                  String updated = script.apply(store.getValue(name));
                  return write(
                      name,
                      updated,
                      AccessType.UPDATE,
                      Objects.equals(updated, store.getValue(name)) ? "0" : "1");
                }));
  }

  /**
   * Applies {@code expression} as a SQL update. A {@code guarded} one matches no row if the value
   * would not change. Returns the row count.
   */
  long updateValue(String name, Function<String, String> expression, boolean guarded) {
    return parseNumber(
        execute(
            name,
            "UPDATE",
            () -> {
              String updated = expression.apply(store.getValue(name));
              return guarded && updated.equals(store.getValue(name))
                  ? new Result(AccessType.FAILED_CLAIM, "0")
                  : write(name, updated, guarded ? AccessType.CLAIM : AccessType.UPDATE, "1");
            }));
  }

  void append(String key, String value) {
    execute(
        key,
        "RPUSH " + value,
        () -> {
          store.appendValue(key, value);
          return new Result(AccessType.APPEND, "OK");
        });
  }

  /** Calls the third party, which accepts. */
  void post(String path, String body, String idempotencyKey) {
    post(path, body, idempotencyKey, 200);
  }

  void post(String path, String body, String idempotencyKey, int status) {
    call(
        createExchange(
            "gateway:443",
            path,
            List.of(new HttpHeader("idempotency-key", idempotencyKey)),
            body,
            "accepted",
            status),
        RunStep.Execution.BORROWED);
  }

  /** Calls the third party at {@code target}, which answered with {@code reply} in production. */
  String postWithReply(
      String target, String path, String body, String idempotencyKey, String reply) {
    call(
        createExchange(
            target,
            path,
            List.of(new HttpHeader("idempotency-key", idempotencyKey)),
            body,
            reply,
            200),
        RunStep.Execution.RECORDED);
    return reply;
  }

  private void call(Operation exchange, RunStep.Execution execution) {
    replayOrRun(
        () -> {
          addStep(EventKind.CALL, exchange, List.of(), execution);
          return "";
        });
  }

  /** Calls the third party, and stops waiting before it answers. */
  void postWithTimeout(String path, String body, String idempotencyKey) {
    replayOrRun(
        () -> {
          Operation sent =
              createExchange(
                  "gateway:443",
                  path,
                  List.of(new HttpHeader("idempotency-key", idempotencyKey)),
                  body,
                  "",
                  200);
          addStep(
              EventKind.CALL,
              new Operation(
                  Protocol.HTTP, sent.target(), sent.request(), Bytes.EMPTY, Completion.TIMED_OUT),
              List.of(),
              RunStep.Execution.RECORDED);
          return "";
        });
  }

  private Result write(String name, Object value, AccessType type, String reply) {
    store.putValue(name, Objects.toString(value, null));
    return new Result(type, reply);
  }

  private String execute(
      String name, String command, Supplier<Result> action, Access... otherAccesses) {
    String suffix = replyIndex > sectionStartIndex ? CONTINUATION_SUFFIX : "";
    return replayOrRun(
        () -> {
          ValueSummary before = summarizeValue(name);
          Result result = action.get();
          Resource resource = ModelStore.toResource(name);
          addStep(
              EventKind.COMMAND,
              new Operation(
                  Protocol.REDIS,
                  resource.store(),
                  Bytes.ofUtf8(name + " " + command + suffix),
                  Bytes.ofUtf8(String.valueOf(result.reply)),
                  Completion.REPLIED),
              Stream.concat(
                      Stream.of(
                          new Access(
                              resource,
                              result.type,
                              before,
                              command.startsWith("EVAL")
                                  ? ValueSummary.UNKNOWN
                                  : summarizeValue(name))),
                      Stream.of(otherAccesses))
                  .toList(),
              RunStep.Execution.LIVE);
          return result.reply;
        });
  }

  private String replayOrRun(Supplier<String> operation) {
    if (replyIndex >= replyLimit && replyIndex <= sectionStartIndex) {
      throw new Suspension();
    }
    if (replyIndex == replies.size()) {
      replies.add(operation.get());
    }
    return replies.get(replyIndex++);
  }

  private void addStep(
      EventKind kind, Operation operation, List<Access> accesses, RunStep.Execution execution) {
    List<CodeFrame> frames =
        StackWalker.getInstance()
            .walk(
                stack ->
                    stack
                        .filter(frame -> frame.getClassName().endsWith("Scenarios"))
                        .map(
                            frame ->
                                new CodeFrame(
                                    frame.getClassName(),
                                    frame.getMethodName(),
                                    frame.getFileName(),
                                    frame.getLineNumber() * 1000 + frame.getByteCodeIndex()))
                        .toList());
    long micros = CLOCK_MILLIS * 1000;
    Event event =
        new Event(
            kind,
            new Origin(1, "shop", "shop-0", ""),
            Site.of("shop", "POST " + request.uri().replaceFirst("\\?.*", ""), frames),
            new Position(
                requestIndex + 1L,
                Label.of(kind == EventKind.ENTRY ? 0 : replyIndex + 1),
                micros,
                micros,
                micros),
            new TaskState(0, false, 0, 0),
            operation,
            accesses,
            List.of());
    steps.add(
        new RunStep(
            actor,
            actor
                + " "
                + frames
                + " "
                + steps.stream()
                    .filter(
                        step ->
                            step.actorIndex() == actor && step.event().site().equals(event.site()))
                    .count(),
            event,
            execution));
  }

  private ValueSummary summarizeValue(String name) {
    String value = store.getValue(name);
    return value == null ? ValueSummary.ABSENT : ValueSummary.of(Bytes.ofUtf8(value));
  }

  private static Operation createExchange(
      String target,
      String uri,
      List<HttpHeader> headers,
      String requestBody,
      String responseBody,
      int status,
      HttpHeader... responseHeaders) {
    return new Operation(
        Protocol.HTTP,
        target,
        new RecordedRequest(
                uri.startsWith(ModelScenario.PAGE_PREFIX)
                    ? "GET"
                    : uri.startsWith(ModelScenario.DOCUMENT_PREFIX) ? "PUT" : "POST",
                uri,
                headers,
                HttpBody.of(Bytes.ofUtf8(requestBody)))
            .encode(),
        new RecordedResponse(
                status, List.of(responseHeaders), HttpBody.of(Bytes.ofUtf8(responseBody)))
            .encode(),
        Completion.REPLIED);
  }

  private static long parseNumber(String text) {
    return text == null ? 0 : Long.parseLong(text);
  }

  private record Result(AccessType type, String reply) {}

  private static final class Suspension extends RuntimeException {
    private static final long serialVersionUID = 1L;

    Suspension() {
      super(null, null, false, false);
    }
  }
}
