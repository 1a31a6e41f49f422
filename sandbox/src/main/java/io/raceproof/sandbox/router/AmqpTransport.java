package io.raceproof.sandbox.router;

import com.rabbitmq.client.AMQP;
import com.rabbitmq.client.impl.AMQImpl;
import com.rabbitmq.client.impl.Frame;
import com.rabbitmq.client.impl.LongStringHelper;
import com.rabbitmq.client.impl.Method;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Serves one AMQP 0-9-1 connection on which every declaration succeeds and every publish is
 * confirmed. It carries no messages: agents pass those to the private store. Confined to the
 * connection's thread.
 */
final class AmqpTransport {
  private static final int PROTOCOL_HEADER_LENGTH = 8;
  private static final int MAX_FRAME_BYTES = 131_072;
  private static final int MAX_CHANNEL_COUNT = 2047;

  /** By channel number, for the channels that are in confirm mode. */
  private final Map<Integer, Long> publishCounts = new HashMap<>();

  private int generatedNameCount;

  void serveConnection(InputStream clientInput, OutputStream clientOutput) throws IOException {
    DataInputStream input = new DataInputStream(new BufferedInputStream(clientInput));
    DataOutputStream output = new DataOutputStream(new BufferedOutputStream(clientOutput));
    input.skipNBytes(PROTOCOL_HEADER_LENGTH);
    new AMQImpl.Connection.Start(
            0,
            9,
            Map.of("product", "Raceproof", "version", "4.0.0"),
            LongStringHelper.asLongString("PLAIN EXTERNAL ANONYMOUS"),
            LongStringHelper.asLongString("en_US"))
        .toFrame(0)
        .writeTo(output);
    while (true) {
      output.flush();
      Frame frame = Frame.readFrom(input, MAX_FRAME_BYTES);
      if (frame.type == AMQP.FRAME_HEARTBEAT) {
        frame.writeTo(output);
      } else if (frame.type == AMQP.FRAME_METHOD) {
        Method reply = answerMethod(frame.channel, AMQImpl.readMethodFrom(frame.getInputStream()));
        if (reply != null) {
          reply.toFrame(frame.channel).writeTo(output);
        } else {
          // A client that keeps sending sends no heartbeats, but still expects them.
          new Frame(AMQP.FRAME_HEARTBEAT, 0).writeTo(output);
        }
      }
    }
  }

  private @Nullable Method answerMethod(int channel, Method request) {
    return switch (request.protocolMethodName()) {
      case "connection.start-ok" ->
          new AMQImpl.Connection.Tune(MAX_CHANNEL_COUNT, MAX_FRAME_BYTES, 0);
      case "connection.open" -> new AMQImpl.Connection.OpenOk("");
      case "connection.close" -> new AMQImpl.Connection.CloseOk();
      case "channel.open" -> new AMQImpl.Channel.OpenOk(LongStringHelper.asLongString(""));
      case "channel.close" -> {
        publishCounts.remove(channel);
        yield new AMQImpl.Channel.CloseOk();
      }
      case "exchange.declare" ->
          ((AMQP.Exchange.Declare) request).getNowait() ? null : new AMQImpl.Exchange.DeclareOk();
      case "exchange.delete" ->
          ((AMQP.Exchange.Delete) request).getNowait() ? null : new AMQImpl.Exchange.DeleteOk();
      case "exchange.bind" ->
          ((AMQP.Exchange.Bind) request).getNowait() ? null : new AMQImpl.Exchange.BindOk();
      case "exchange.unbind" ->
          ((AMQP.Exchange.Unbind) request).getNowait() ? null : new AMQImpl.Exchange.UnbindOk();
      case "queue.declare" -> {
        AMQP.Queue.Declare declare = (AMQP.Queue.Declare) request;
        yield declare.getNowait()
            ? null
            : new AMQImpl.Queue.DeclareOk(selectName(declare.getQueue()), 0, 0);
      }
      case "queue.delete" ->
          ((AMQP.Queue.Delete) request).getNowait() ? null : new AMQImpl.Queue.DeleteOk(0);
      case "queue.bind" ->
          ((AMQP.Queue.Bind) request).getNowait() ? null : new AMQImpl.Queue.BindOk();
      case "queue.unbind" -> new AMQImpl.Queue.UnbindOk();
      case "queue.purge" -> new AMQImpl.Queue.PurgeOk(0);
      case "basic.qos" -> new AMQImpl.Basic.QosOk();
      case "basic.consume" ->
          new AMQImpl.Basic.ConsumeOk(selectName(((AMQP.Basic.Consume) request).getConsumerTag()));
      case "basic.cancel" ->
          new AMQImpl.Basic.CancelOk(((AMQP.Basic.Cancel) request).getConsumerTag());
      case "basic.get" -> new AMQImpl.Basic.GetEmpty("");
      case "basic.recover" -> new AMQImpl.Basic.RecoverOk();
      case "basic.publish" -> {
        Long count = publishCounts.computeIfPresent(channel, (unused, previous) -> previous + 1);
        yield count == null ? null : new AMQImpl.Basic.Ack(count, false);
      }
      case "confirm.select" -> {
        publishCounts.putIfAbsent(channel, 0L);
        yield new AMQImpl.Confirm.SelectOk();
      }
      case "tx.select" -> new AMQImpl.Tx.SelectOk();
      case "tx.commit" -> new AMQImpl.Tx.CommitOk();
      case "tx.rollback" -> new AMQImpl.Tx.RollbackOk();
      default -> null;
    };
  }

  private String selectName(String requestedName) {
    return requestedName.isEmpty() ? "amq.gen-" + ++generatedNameCount : requestedName;
  }
}
