package io.raceproof.benchmarks.traffic;

import io.raceproof.benchmarks.traffic.CheckoutCell.Call;
import io.raceproof.benchmarks.traffic.CheckoutCell.Checkout;
import io.raceproof.benchmarks.traffic.CheckoutCell.Request;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the events that the agent records in one service of the test fleet's deep checkouts. Each
 * service increments a counter, and then limits a rate, reads through a cache, renews the session,
 * appends to a trimmed log, publishes a message or stores the order. Not thread-safe.
 */
final class CheckoutService {
  private static final int SERVICES_PER_HOST = 20;
  private static final int DUTY_COUNT = 10;
  private static final int PUBLISHER_DUTY = 6;
  private static final int FRAME_COUNT = 8;
  private static final int CLOCK_UNCERTAINTY_MICROS = 1500;
  private static final long CACHE_MICROS = 30_000_000;
  private static final long DEMAND_PERIOD_MICROS = 60_000_000;
  private static final ValueSummary PRICE = ValueSummary.ofNumber(1999);
  private static final ValueSummary LOCALE = ValueSummary.of(Bytes.ofUtf8("en"));

  private final Origin origin;
  private final int serviceIndex;
  private final long cellId;
  private final long startMicros;
  private final String store;
  private final Map<String, Site> sitesByMethod = new HashMap<>();

  /** The time of each cached product's fill. */
  private final Map<Long, Long> fillMicrosByProduct = new HashMap<>();

  private final Map<Long, Long> demandByProduct = new HashMap<>();
  private long demandPeriod;
  private long requestCount;

  /** {@code cellId} names the cell's stores, and {@code startMicros} is the run's start. */
  CheckoutService(Origin origin, int serviceIndex, long cellId, long startMicros) {
    this.origin = origin;
    this.serviceIndex = serviceIndex;
    this.cellId = cellId;
    this.startMicros = startMicros;
    store = getStore(serviceIndex);
  }

  /** Returns the queue that this service consumes, or null. */
  @Nullable String findQueueKey() {
    return serviceIndex % DUTY_COUNT == PUBLISHER_DUTY ? getKey("queue", 0) : null;
  }

  /**
   * Passes on the events of {@code request} and of the delivery that it causes, each with its entry
   * last. Requests must arrive in the order of their starts.
   */
  void recordRequest(Request request, Consumer<List<Event>> consumer) {
    Checkout checkout = request.checkout();
    boolean root = request.callPath().depth() == 0;
    Task task =
        new Task(
            checkout.traceId() + startMicros,
            request,
            root ? "submit" : "step",
            new TaskState(checkout.rootIndex(), false, 0, CLOCK_UNCERTAINTY_MICROS));
    if (root) {
      long nowMillis = (startMicros + request.getStartMicros()) / 1000;
      Resource locale = getSession(checkout, "locale");
      task.addCommand(
          1,
          "submitOrder",
          List.of("HSET", locale.key(), "locale", "en", "seen_at", Long.toString(nowMillis)),
          ":2",
          new Access(locale, AccessType.WRITE, ValueSummary.ABSENT, LOCALE),
          new Access(
              getSession(checkout, "seen_at"),
              AccessType.WRITE,
              ValueSummary.ABSENT,
              ValueSummary.ofNumber(nowMillis)));
    }
    task.addIncrement(2, "runStep", getKey("metrics", 0), ++requestCount);
    switch (serviceIndex % DUTY_COUNT) {
      case 0, 5 -> limitRate(task, checkout);
      case 1, 4, 8 -> readPrice(task, request);
      case 2, 7 -> renewSession(task, checkout);
      case 3 -> appendLine(task);
      case PUBLISHER_DUTY -> consumer.accept(publishOrder(task, request));
      default -> storeOrder(task, checkout);
    }
    for (Call call : request.calls()) {
      task.addCall(call);
    }
    if (root) {
      task.addCharge();
    }
    task.addEntry(
        RecordedContent.createEntry(getPath(serviceIndex, task.endpointName), request), List.of());
    consumer.accept(task.events);
  }

  private void limitRate(Task task, Checkout checkout) {
    String key = getKey("rate", checkout.user());
    task.addIncrement(3, "limitRate", key, 1);
    task.addCommand(4, "expireRate", List.of("EXPIRE", key, "60"), ":1");
  }

  private void readPrice(Task task, Request request) {
    long product = request.checkout().product();
    long micros = request.commandMicros()[3];
    if (requestCount % 10_000 == 0) {
      fillMicrosByProduct.values().removeIf(fillMicros -> fillMicros + CACHE_MICROS < micros);
    }
    Long fillMicros = fillMicrosByProduct.get(product);
    boolean expired = fillMicros == null || fillMicros + CACHE_MICROS < micros;
    String key = getKey("cache", product);
    if (!expired && Objects.requireNonNull(fillMicros) < micros) {
      task.addRead(3, "readCache", List.of("GET", key), getResource(key), PRICE);
      return;
    }
    fillMicrosByProduct.merge(
        product,
        request.commandMicros()[5],
        (known, added) -> expired ? added : Math.min(known, added));
    String priceKey = "shop:price:" + product;
    task.addRead(3, "readCache", List.of("GET", key), getResource(key), ValueSummary.ABSENT);
    task.addRead(
        4, "readPrice", List.of("GET", priceKey), getResource(priceKey), ValueSummary.ABSENT);
    task.addCommand(
        5,
        "fillCache",
        List.of("SETEX", key, "30", "1999"),
        "+OK",
        new Access(getResource(key), AccessType.WRITE, ValueSummary.UNKNOWN, PRICE));
  }

  private void renewSession(Task task, Checkout checkout) {
    Resource locale = getSession(checkout, "locale");
    task.addRead(3, "readSession", List.of("HGET", locale.key(), "locale"), locale, LOCALE);
    task.addRead(
        4,
        "renewSession",
        List.of("EXPIRE", locale.key(), "1800"),
        getSession(checkout, Resource.TTL_FIELD),
        ValueSummary.UNKNOWN);
  }

  private void appendLine(Task task) {
    String key = getKey("log", 0);
    task.addPush("appendLine", key, "order " + task.getOrderId());
    task.addCommand(
        4,
        "trimLog",
        List.of("LTRIM", key, "-1000", "-1"),
        "+OK",
        Access.of(getResource(key), AccessType.DELETE));
  }

  /** Returns the events of the message's delivery. */
  private List<Event> publishOrder(Task task, Request request) {
    String key = getKey("queue", 0);
    long product = request.checkout().product();
    String message = "{\"id\":" + task.getOrderId() + ",\"product\":" + product + "}";
    MessageLink link = task.addPush("announceOrder", key, message);
    long micros = request.commandMicros()[3] + Hop.ACCESS_MICROS;
    if (micros / DEMAND_PERIOD_MICROS != demandPeriod) {
      demandPeriod = micros / DEMAND_PERIOD_MICROS;
      demandByProduct.clear();
    }
    long[] commandMicros = {micros, micros + Hop.ACCESS_MICROS};
    Task delivery =
        new Task(
            link.messageId() + 1,
            new Request(
                new Checkout(0, serviceIndex, 0, product, micros, 0),
                serviceIndex,
                1,
                StepPath.ROOT,
                List.of(),
                commandMicros,
                List.of(),
                micros + 2 * Hop.ACCESS_MICROS),
            "consume",
            new TaskState(~serviceIndex, true, 0, CLOCK_UNCERTAINTY_MICROS));
    delivery.addIncrement(
        1,
        "countOrder",
        "shop:demand:" + (demandPeriod * 1000 + serviceIndex) + ":" + product,
        demandByProduct.merge(product, 1L, Long::sum));
    delivery.addEntry(
        RecordedContent.createCommand(store, List.of("BLPOP", key, "2"), message, false),
        List.of(link));
    return delivery.events;
  }

  private void storeOrder(Task task, Checkout checkout) {
    String key = getKey("order", task.getOrderId());
    String order = "{\"product\":" + checkout.product() + ",\"amount\":" + checkout.user() + "}";
    task.addCommand(
        3,
        "recordOrder",
        List.of("SETEX", key, "120", order),
        "+OK",
        new Access(
            getResource(key),
            AccessType.WRITE,
            ValueSummary.UNKNOWN,
            new ValueSummary(ValueSummary.Kind.DOCUMENT, order.hashCode(), checkout.product())));
  }

  private String getKey(String noun, long id) {
    return "shop:" + origin.service() + ":" + noun + ":" + id;
  }

  private Resource getResource(String key) {
    return new Resource(store, key, "");
  }

  /** The session is on the host where the checkout entered. */
  private Resource getSession(Checkout checkout, String field) {
    return new Resource(getStore(checkout.rootIndex()), "shop:visit:" + checkout.user(), field);
  }

  private String getStore(int index) {
    return "redis://"
        + Long.toHexString(Hashing.combineHashes(cellId + startMicros, index / SERVICES_PER_HOST))
        + "/0";
  }

  private static String getPath(int index, String endpointName) {
    return "/" + Hop.getServiceName(index) + "/checkout/" + endpointName;
  }

  /** The events of one request or delivery. */
  private final class Task {
    final List<Event> events = new ArrayList<>();
    final long traceId;
    final Request request;
    final String endpointName;
    final TaskState state;

    Task(long traceId, Request request, String endpointName, TaskState state) {
      this.traceId = traceId;
      this.request = request;
      this.endpointName = endpointName;
      this.state = state;
    }

    long getOrderId() {
      return request.checkout().traceId() >>> 24;
    }

    void addIncrement(int step, String methodName, String key, long result) {
      addCommand(
          step,
          methodName,
          List.of("INCR", key),
          ":" + result,
          new Access(
              getResource(key),
              AccessType.INCREMENT,
              ValueSummary.ofNumber(result - 1),
              ValueSummary.ofNumber(result)));
    }

    void addRead(
        int step, String methodName, List<String> words, Resource resource, ValueSummary value) {
      String reply = value.equals(ValueSummary.ABSENT) ? "$-1" : ":" + value.number();
      addCommand(
          step, methodName, words, reply, new Access(resource, AccessType.READ, value, value));
    }

    MessageLink addPush(String methodName, String key, String value) {
      MessageLink link =
          new MessageLink(
              Hashing.combineHashes(traceId, serviceIndex),
              Hashing.hashBytes(Bytes.ofUtf8(key).unwrap()));
      addCommand(
          3,
          methodName,
          RecordedContent.createCommand(store, List.of("RPUSH", key, value), ":1", false),
          List.of(Access.of(getResource(key), AccessType.APPEND)),
          List.of(link));
      return link;
    }

    void addCommand(
        int step, String methodName, List<String> words, String reply, Access... accesses) {
      boolean probed = accesses.length > 0 && accesses[0].type() == AccessType.WRITE;
      String target = accesses.length > 0 ? accesses[0].resource().store() : store;
      addCommand(
          step,
          methodName,
          RecordedContent.createCommand(target, words, reply, probed),
          List.of(accesses),
          List.of());
    }

    void addCall(Call call) {
      Request callee = call.callee();
      addEvent(
          EventKind.CALL,
          "callStep",
          createPosition(
              new Label(callee.callPath(), callee.unjoined(), false),
              call.startMicros(),
              call.endMicros()),
          RecordedContent.createCall(
              Hop.getServiceName(callee.serviceIndex()), getPath(callee.serviceIndex(), "step")),
          List.of(),
          List.of());
    }

    void addCharge() {
      addEvent(
          EventKind.CALL,
          "chargeOrder",
          createPosition(
              getLabel(CheckoutCell.FIRST_CALL_STEP + request.calls().size()),
              request.endMicros() - Hop.ACCESS_MICROS,
              request.endMicros()),
          RecordedContent.createCharge(getOrderId()),
          List.of(),
          List.of());
    }

    void addEntry(Operation operation, List<MessageLink> messages) {
      addEvent(
          EventKind.ENTRY,
          "",
          createPosition(getLabel(0), request.getStartMicros(), request.endMicros()),
          operation,
          List.of(),
          messages);
    }

    private void addCommand(
        int step,
        String methodName,
        Operation operation,
        List<Access> accesses,
        List<MessageLink> messages) {
      long micros = request.commandMicros()[step];
      addEvent(
          EventKind.COMMAND,
          methodName,
          createPosition(getLabel(step), micros, micros + Hop.ACCESS_MICROS / 2),
          operation,
          accesses,
          messages);
    }

    private void addEvent(
        EventKind kind,
        String methodName,
        Position position,
        Operation operation,
        List<Access> accesses,
        List<MessageLink> messages) {
      Site site =
          sitesByMethod.computeIfAbsent(
              endpointName + methodName, unused -> createSite(methodName));
      events.add(new Event(kind, origin, site, position, state, operation, accesses, messages));
    }

    private Site createSite(String methodName) {
      return Site.of(
          origin.service(),
          "POST " + getPath(serviceIndex, endpointName),
          IntStream.range(0, methodName.isEmpty() ? 0 : FRAME_COUNT)
              .mapToObj(
                  depth ->
                      new CodeFrame(
                          "com.woodvale.shop.Layer" + depth,
                          depth == 2 ? methodName : endpointName + "Order",
                          "Layer" + depth + ".java",
                          30 + 17 * depth))
              .toList());
    }

    private Label getLabel(int step) {
      return new Label(request.callPath().appendStep(step), request.unjoined(), false);
    }

    private Position createPosition(Label label, long fromMicros, long toMicros) {
      return new Position(
          traceId,
          label,
          startMicros + request.checkout().startMicros(),
          startMicros + fromMicros,
          startMicros + toMicros);
    }
  }
}
