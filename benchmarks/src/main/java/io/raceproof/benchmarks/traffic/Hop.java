package io.raceproof.benchmarks.traffic;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Completion;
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
import java.util.List;
import java.util.SplittableRandom;

/**
 * One service's part in one checkout: the caller's call, the service's entry and two accesses.
 *
 * @param branch the path of the call, which is empty for the checkout's first service
 */
record Hop(Checkout checkout, int serviceIndex, StepPath branch, long startMicros, long endMicros) {
  static final long ACCESS_MICROS = 400;
  private static final String REQUEST_HEAD =
      "POST /v1/orders HTTP/1.1\nContent-Type: application/json\n\n";
  private static final String RESPONSE_HEAD = "HTTP/1.1 200\nContent-Type: application/json\n\n";

  /** One outside request. */
  record Checkout(long traceId, int flowIndex, long startMicros) {}

  /** Returns the prefix of the Zipf-distributed keys of a service. */
  static String getSharedPrefix(int serviceIndex) {
    return hasStock(serviceIndex) ? "stock:" : "product:";
  }

  /** Returns a name without digits, which pattern inference would take for an id. */
  static String getServiceName(int serviceIndex) {
    return "shop-" + (char) ('g' + serviceIndex / 20) + (char) ('g' + serviceIndex % 20);
  }

  /** Returns this hop as it recurs {@code cycleCount} cycles later. */
  Hop shiftCycles(long cycleCount) {
    long micros = cycleCount * Traffic.CYCLE_MICROS;
    return new Hop(
        new Checkout(
            checkout.traceId + cycleCount, checkout.flowIndex, checkout.startMicros + micros),
        serviceIndex,
        branch,
        startMicros + micros,
        endMicros + micros);
  }

  /** Returns the caller's event. The bodies are recorded once, in the entry. */
  Event createCall(Origin caller) {
    Operation operation =
        new Operation(
            Protocol.HTTP,
            getServiceName(serviceIndex) + ":8080",
            Bytes.ofUtf8(REQUEST_HEAD),
            Bytes.ofUtf8(RESPONSE_HEAD),
            Completion.REPLIED);
    return createEvent(
        EventKind.CALL,
        caller,
        "callService",
        createPosition(branch, startMicros, endMicros),
        operation,
        List.of());
  }

  /**
   * Returns the service's events. One service in 25 checks and decrements a Zipf key. Half of the
   * others read a Zipf key and write a per-order key, and half rewrite a per-order key.
   */
  List<Event> createServiceEvents(Origin origin, SplittableRandom random) {
    String sharedKey = getSharedPrefix(serviceIndex) + random.nextInt(10_000_000);
    String orderKey = origin.service() + ":" + (checkout.traceId >>> 24);
    ValueSummary document =
        new ValueSummary(ValueSummary.Kind.DOCUMENT, random.nextInt(), random.nextInt(8));
    ValueSummary stock = ValueSummary.ofNumber(500);
    List<Access> accesses =
        hasStock(serviceIndex)
            ? List.of(
                new Access(createResource(sharedKey), AccessType.READ, stock, stock),
                new Access(
                    createResource(sharedKey),
                    AccessType.INCREMENT,
                    stock,
                    ValueSummary.ofNumber(499)))
            : List.of(
                new Access(
                    createResource(serviceIndex % 2 == 0 ? sharedKey : orderKey),
                    AccessType.READ,
                    document,
                    document),
                new Access(
                    createResource(orderKey),
                    AccessType.WRITE,
                    ValueSummary.UNKNOWN,
                    new ValueSummary(
                        ValueSummary.Kind.DOCUMENT, random.nextInt(), document.number() + 1)));
    Operation exchange =
        new Operation(
            Protocol.HTTP,
            ":8080",
            Bytes.ofUtf8(REQUEST_HEAD + JsonBodies.createBody(random, checkout.traceId)),
            Bytes.ofUtf8(RESPONSE_HEAD + JsonBodies.createBody(random, checkout.traceId)),
            Completion.REPLIED);
    return List.of(
        createCommand(origin, 1, accesses.get(0)),
        createCommand(origin, 2, accesses.get(1)),
        createEvent(
            EventKind.ENTRY,
            origin,
            "handleRequest",
            createPosition(branch.appendStep(0), startMicros, endMicros),
            exchange,
            List.of()));
  }

  private Event createCommand(Origin origin, int step, Access access) {
    long micros = startMicros + (step - 1) * ACCESS_MICROS;
    String value = "{\"version\":" + access.after().number() + ",\"status\":\"active\"}";
    Operation operation =
        new Operation(
            Protocol.REDIS,
            access.resource().store(),
            Bytes.ofUtf8(
                access.type()
                    + " "
                    + access.resource().key()
                    + (access.type().isWrite() ? " " + value : "")),
            Bytes.ofUtf8(access.type().isWrite() ? "OK" : value),
            Completion.REPLIED);
    return createEvent(
        EventKind.COMMAND,
        origin,
        step == 1 ? "loadValue" : "saveValue",
        createPosition(branch.appendStep(step), micros, micros + ACCESS_MICROS / 2),
        operation,
        List.of(access));
  }

  private Event createEvent(
      EventKind kind,
      Origin origin,
      String methodName,
      Position position,
      Operation operation,
      List<Access> accesses) {
    Site site =
        Site.of(
            origin.service(),
            "POST /v1/orders",
            List.of(
                new CodeFrame(
                    "com.woodvale.OrderService",
                    methodName,
                    "OrderService.java",
                    40 + methodName.length())));
    return new Event(
        kind,
        origin,
        site,
        position,
        new TaskState(checkout.flowIndex, false, 0, 200),
        operation,
        accesses,
        List.of());
  }

  private Position createPosition(StepPath path, long fromMicros, long toMicros) {
    return new Position(
        checkout.traceId,
        new Label(path, List.of(), false),
        checkout.startMicros,
        fromMicros,
        toMicros);
  }

  /** Each service has its own store. */
  private Resource createResource(String key) {
    return new Resource("redis://" + getServiceName(serviceIndex) + ":6379/0", key, "");
  }

  private static boolean hasStock(int serviceIndex) {
    return serviceIndex % 25 == 0;
  }
}
