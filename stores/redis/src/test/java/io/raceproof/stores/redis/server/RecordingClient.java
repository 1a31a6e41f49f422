package io.raceproof.stores.redis.server;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.stores.api.StoreAddress;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.redis.model.PreImageProbe;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisDelivery;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisText;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A Redis connection that turns each exchange into the event that the agent would record. */
final class RecordingClient implements Closeable {
  static final String STORE = "redis://10.0.0.5:6379/0";
  static final StoreAddress ADDRESS = new StoreAddress(Protocol.REDIS, "10.0.0.5", 6379, Set.of());
  static final long START_MILLIS = 1_700_000_000_000L;

  private final Socket socket;
  private final InputStream replies;
  private final List<Event> events = new ArrayList<>();
  private long traceId = 1;
  private int networkId;
  private int refusedDatabase;
  private boolean probesTtl = true;
  private long nowMicros = START_MILLIS * 1000;

  RecordingClient(StoreSet stores) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), stores.startStore(ADDRESS).privatePort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(30_000);
    replies = new BufferedInputStream(socket.getInputStream());
  }

  static RedisCommand parseCommand(String line) {
    return RedisCommand.fromValue(
        RedisValue.ofTexts(Arrays.stream(line.split(" ")).map(Bytes::ofUtf8).toList()));
  }

  static Operation createPendingOperation(String line) {
    return new Operation(
        Protocol.REDIS, STORE, parseCommand(line).toBytes(), Bytes.EMPTY, Completion.PENDING);
  }

  void switchTrace(long id) {
    traceId = id;
  }

  void switchNetwork(int id) {
    networkId = id;
  }

  void setRefusedDatabase(int index) {
    refusedDatabase = index;
  }

  void stopTtlProbes() {
    probesTtl = false;
  }

  void advanceClock(Duration duration) {
    nowMicros += duration.toNanos() / 1000;
  }

  /** Executes a command without recording it. */
  RedisValue sendCommand(RedisCommand command) throws IOException {
    socket.getOutputStream().write(command.toBytes().unwrap());
    return Resp.readValue(replies);
  }

  String sendCommand(String line) throws IOException {
    return RedisText.describeValue(sendCommand(parseCommand(line)));
  }

  Event recordCommand(String line) throws IOException {
    return recordRequest(RedisRequest.of(parseCommand(line)), false);
  }

  Event recordRequest(RedisRequest request, boolean withPreImage) throws IOException {
    RedisCommand last = request.commands().get(0);
    RedisCommand probe = withPreImage ? PreImageProbe.createProbe(last) : null;
    RedisCommand ttlProbe = request.transaction() ? null : PreImageProbe.createTtlProbe(last);
    RedisSeedHints hints =
        new RedisSeedHints(
            "",
            List.of(),
            probe == null ? RedisValue.Nil.INSTANCE : sendCommand(probe),
            networkId,
            !probesTtl
                ? RedisSeedHints.UNKNOWN_TTL
                : ttlProbe == null ? 0 : Math.max(0, sendCommand(ttlProbe).asLong()),
            "",
            refusedDatabase);
    if (request.transaction()) {
      sendCommand("MULTI");
      for (RedisCommand command : request.commands()) {
        sendCommand(command);
      }
      last = RedisCommand.of("EXEC");
    }
    return addEvent(
        EventKind.COMMAND,
        new Operation(
            Protocol.REDIS,
            STORE,
            request.toBytes(),
            Resp.encodeValue(sendCommand(last)),
            Completion.REPLIED,
            hints.toBytes()));
  }

  Event recordDelivery(String pollLine) throws IOException {
    RedisCommand poll = parseCommand(pollLine);
    Bytes request = new RedisDelivery(RedisPoll.of(poll), sendCommand(poll)).toBytes();
    return addEvent(
        EventKind.ENTRY,
        new Operation(Protocol.REDIS, STORE, request, Bytes.EMPTY, Completion.REPLIED));
  }

  List<Event> takeEvents() {
    List<Event> taken = List.copyOf(events);
    events.clear();
    return taken;
  }

  List<Trace> takeTraces() {
    return takeEvents().stream()
        .collect(Collectors.groupingBy(event -> event.position().traceId()))
        .entrySet()
        .stream()
        .map(entry -> new Trace(entry.getKey(), entry.getValue()))
        .toList();
  }

  private Event addEvent(EventKind kind, Operation operation) {
    nowMicros += 10;
    Event event =
        new Event(
            kind,
            new Origin(1, "shop", "shop-1", "build"),
            Site.of("shop", "POST /orders", List.of()),
            new Position(
                traceId,
                Label.of(events.size() + 1),
                START_MILLIS * 1000,
                nowMicros,
                nowMicros + 1),
            new TaskState(0, false, 0, 0),
            operation,
            List.of(),
            List.of());
    events.add(event);
    return event;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
