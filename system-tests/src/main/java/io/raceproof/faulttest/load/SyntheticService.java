package io.raceproof.faulttest.load;

import io.raceproof.emitter.Emitter;
import io.raceproof.emitter.EmitterSettings;
import io.raceproof.emitter.EventBuffer;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.clock.Label;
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
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.stores.redis.model.RedisCommand;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * One instance of a service that exists only as events, which it sends through the real emitter.
 * Confined to one thread.
 */
final class SyntheticService implements AutoCloseable {
  private static final String NAME = "synthetic";
  private static final String STORE = "redis://192.0.2.1:6379/0";

  private final Origin origin;
  private final Emitter emitter;
  private final Recorder recorder;
  private final Random random;

  SyntheticService(EmitterSettings settings, Recorder recorder, Random random) throws IOException {
    this.recorder = recorder;
    this.random = random;
    origin = settings.origin();
    emitter = Emitter.start(settings);
  }

  static Origin createOrigin(long emitterId, int index) {
    return new Origin(emitterId, NAME, NAME + "-" + index, "none");
  }

  Request beginRequest(String path) {
    return new Request(path);
  }

  @Override
  public void close() {
    emitter.close();
  }

  /** One request in progress. */
  final class Request {
    private final long traceId = random.nextLong() | 1;
    private final long startMicros = readMicros();
    private final String path;
    private int stepCount;

    private Request(String path) {
      this.path = path;
    }

    void readKey(String key, long value) {
      emitCommand(
          RedisCommand.of("GET", key),
          "$" + Long.toString(value).length() + "\r\n" + value + "\r\n",
          new Access(
              new Resource(STORE, key, ""),
              AccessType.READ,
              ValueSummary.ofNumber(value),
              ValueSummary.ofNumber(value)));
    }

    void writeKey(String key, long value) {
      emitCommand(
          RedisCommand.of("SET", key, value),
          "+OK\r\n",
          new Access(
              new Resource(STORE, key, ""),
              AccessType.WRITE,
              ValueSummary.UNKNOWN,
              ValueSummary.ofNumber(value)));
    }

    void sendResponse() {
      HttpBody body =
          HttpBody.of(
              Bytes.ofUtf8(
                  "{\"session\":\""
                      + random.longs(8).mapToObj(Long::toHexString).collect(Collectors.joining())
                      + "\"}"));
      emitEvent(
          0,
          startMicros,
          new Operation(
              Protocol.HTTP,
              ":8080",
              new RecordedRequest("POST", path, List.of(), body).encode(),
              new RecordedResponse(200, List.of(), body).encode(),
              Completion.REPLIED),
          List.of());
    }

    private void emitCommand(RedisCommand command, String reply, Access access) {
      EventBuffer.PendingCommand pending =
          emitter.getBuffer().beginCommand(access.resource().hashKey());
      emitEvent(
          ++stepCount,
          readMicros(),
          new Operation(
              Protocol.REDIS, STORE, command.toBytes(), Bytes.ofUtf8(reply), Completion.REPLIED),
          List.of(access));
      pending.end();
    }

    private void emitEvent(
        int step, long eventStartMicros, Operation operation, List<Access> accesses) {
      Event event =
          new Event(
              step == 0 ? EventKind.ENTRY : EventKind.COMMAND,
              origin,
              Site.of(
                  NAME,
                  "POST " + path,
                  List.of(new CodeFrame("Synthetic", "handleRequest", "Synthetic.java", step + 1))),
              new Position(traceId, Label.of(step), startMicros, eventStartMicros, readMicros()),
              new TaskState(
                  path.hashCode(), false, 0, emitter.getBuffer().getClock().getUncertaintyMicros()),
              operation,
              accesses,
              List.of());
      recorder.addEmission(event);
      emitter.getBuffer().emitEvent(event);
    }
  }

  private long readMicros() {
    return emitter.getBuffer().getClock().readMicros();
  }
}
