package io.raceproof.protocol.gate;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.EventCodec;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;

/**
 * Encodes an {@link AgentMessage} as a type byte and its components in order. The format has no
 * version, because a host starts the agent of its own release.
 */
final class AgentMessageCodec {
  private enum Type {
    HELLO,
    LISTENING,
    NAME_QUERY,
    ROUTE_QUERY,
    STORE_QUERY,
    STORE_REQUEST,
    VALUES_QUERY,
    CALL_STARTED,
    GATE_REACHED,
    TIMER_STARTED,
    WITHDRAWN,
    EVENT_COMPLETED,
    VALUES_COMPARED,
    HOOK_FAILED,
    SIDE_EFFECT_CAUSED
  }

  private AgentMessageCodec() {}

  static void writeMessage(AgentMessage message, ByteWriter writer) {
    if (message instanceof AgentMessage.Hello hello) {
      writer.writeEnum(Type.HELLO);
      writer.writeVarLong(hello.processKey());
      writer.writeString(hello.buildDigest());
      writer.writeString(hello.classPath());
    } else if (message instanceof AgentMessage.Listening listening) {
      writer.writeEnum(Type.LISTENING);
      writer.writeVarLong(listening.requestedPort());
      writer.writeVarLong(listening.actualPort());
    } else if (message instanceof AgentMessage.NameQuery query) {
      writer.writeEnum(Type.NAME_QUERY);
      writer.writeString(query.hostName());
    } else if (message instanceof AgentMessage.RouteQuery query) {
      writer.writeEnum(Type.ROUTE_QUERY);
      writer.writeString(query.address());
      writer.writeVarLong(query.port());
    } else if (message instanceof AgentMessage.StoreQuery query) {
      writer.writeEnum(Type.STORE_QUERY);
      writePending(query.pending(), writer);
    } else if (message instanceof AgentMessage.StoreRequest request) {
      writer.writeEnum(Type.STORE_REQUEST);
      writePending(request.pending(), writer);
    } else if (message instanceof AgentMessage.ValuesQuery query) {
      writer.writeEnum(Type.VALUES_QUERY);
      writer.writeLong(query.traceId());
      query.taskPath().writeTo(writer);
    } else if (message instanceof AgentMessage.CallStarted call) {
      writer.writeEnum(Type.CALL_STARTED);
      EventCodec.writeEvent(writer, call.event());
    } else if (message instanceof AgentMessage.GateReached gate) {
      writer.writeEnum(Type.GATE_REACHED);
      writer.writeVarLong(gate.threadId());
      writer.writeByte(gate.poll() ? 1 : 0);
      EventCodec.writeEvent(writer, gate.event());
    } else if (message instanceof AgentMessage.TimerStarted timer) {
      writer.writeEnum(Type.TIMER_STARTED);
      writer.writeVarLong(timer.threadId());
      writer.writeEnum(timer.kind());
      writer.writeLong(timer.traceId());
      timer.path().writeTo(writer);
      writer.writeLong(timer.durationNanos());
      writer.writeString(timer.jobName());
      writer.writeLong(timer.periodNanos());
    } else if (message instanceof AgentMessage.EventCompleted completed) {
      writer.writeEnum(Type.EVENT_COMPLETED);
      EventCodec.writeEvent(writer, completed.event());
    } else if (message instanceof AgentMessage.ValuesCompared compared) {
      writer.writeEnum(Type.VALUES_COMPARED);
      writer.writeList(compared.comparisons(), comparison -> comparison.writeTo(writer));
    } else if (message instanceof AgentMessage.SideEffectCaused caused) {
      writer.writeEnum(Type.SIDE_EFFECT_CAUSED);
      writer.writeLong(caused.traceId());
      writer.writeEnum(caused.effect().kind());
      writer.writeString(caused.effect().target());
    } else if (message instanceof AgentMessage.HookFailed failure) {
      writer.writeEnum(Type.HOOK_FAILED);
      writer.writeString(failure.library());
      writer.writeString(failure.description());
    } else {
      writer.writeEnum(Type.WITHDRAWN);
    }
  }

  static AgentMessage readMessage(ByteReader reader) {
    return switch (reader.readEnum(Type.values())) {
      case HELLO ->
          new AgentMessage.Hello(reader.readVarLong(), reader.readString(), reader.readString());
      case LISTENING -> new AgentMessage.Listening(reader.readVarInt(), reader.readVarInt());
      case NAME_QUERY -> new AgentMessage.NameQuery(reader.readString());
      case ROUTE_QUERY -> new AgentMessage.RouteQuery(reader.readString(), reader.readVarInt());
      case STORE_QUERY -> new AgentMessage.StoreQuery(readPending(reader));
      case STORE_REQUEST -> new AgentMessage.StoreRequest(readPending(reader));
      case VALUES_QUERY ->
          new AgentMessage.ValuesQuery(reader.readLong(), StepPath.readFrom(reader));
      case CALL_STARTED -> new AgentMessage.CallStarted(EventCodec.readEvent(reader));
      case GATE_REACHED ->
          new AgentMessage.GateReached(
              reader.readVarLong(), reader.readByte() != 0, EventCodec.readEvent(reader));
      case TIMER_STARTED ->
          new AgentMessage.TimerStarted(
              reader.readVarLong(),
              reader.readEnum(AgentMessage.TimerKind.values()),
              reader.readLong(),
              StepPath.readFrom(reader),
              reader.readLong(),
              reader.readString(),
              reader.readLong());
      case HOOK_FAILED -> new AgentMessage.HookFailed(reader.readString(), reader.readString());
      case VALUES_COMPARED ->
          new AgentMessage.ValuesCompared(reader.readList(() -> Comparison.readFrom(reader)));
      case SIDE_EFFECT_CAUSED ->
          new AgentMessage.SideEffectCaused(
              reader.readLong(),
              new SideEffect(reader.readEnum(SideEffect.Kind.values()), reader.readString()));
      case WITHDRAWN -> new AgentMessage.Withdrawn();
      case EVENT_COMPLETED -> new AgentMessage.EventCompleted(EventCodec.readEvent(reader));
    };
  }

  static void writePending(Operation pending, ByteWriter writer) {
    writer.writeEnum(pending.protocol());
    writer.writeString(pending.target());
    writer.writeBytes(pending.request());
    writer.writeBytes(pending.seedHints());
  }

  static Operation readPending(ByteReader reader) {
    return new Operation(
        reader.readEnum(Protocol.values()),
        reader.readString(),
        reader.readBytes(),
        Bytes.EMPTY,
        Completion.PENDING,
        reader.readBytes());
  }
}
