package io.raceproof.agent.hook.mongodb;

import com.mongodb.connection.ServerDescription;
import com.mongodb.internal.connection.ResponseBuffers;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.context.Command;
import io.raceproof.agent.context.EventContent;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Site;
import io.raceproof.stores.mongodb.model.MongoCommand;
import io.raceproof.stores.mongodb.model.Namespace;
import io.raceproof.stores.mongodb.model.WireMessage;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.List;
import org.bson.io.OutputBuffer;
import org.jspecify.annotations.Nullable;

/** The command in flight on one connection, which one thread uses at a time. */
final class MongoConnection {
  /** A larger command leaves a gap. Its decoded form takes several times its size. */
  private static final int MAX_COMMAND_BYTES = 512 << 10;

  /** The documents of a larger reply are not recorded. */
  private static final int MAX_REPLY_BYTES = 256 << 10;

  private final OwnConnection.Source source;
  private volatile @Nullable MongoEndpoint endpoint;
  private @Nullable Command command;
  private @Nullable MongoContent content;
  private @Nullable Transaction transaction;
  private @Nullable Namespace alteredNamespace;

  MongoConnection(OwnConnection.Source source) {
    this.source = source;
  }

  void markOpen(ServerDescription description, Object stream) throws UnknownHostException {
    endpoint = MongoEndpoint.describeServer(source, description, stream);
  }

  /** {@code context} is the driver's, and leads to the command's session. */
  void beginCommand(OutputBuffer output, Object context) {
    MongoEndpoint server = endpoint;
    Backend backend = AgentRuntime.getBackend();
    if (server == null || !backend.isEnabled()) {
      return;
    } else if (output.getSize() > MAX_COMMAND_BYTES) {
      MongoContent.countUnwatched("command of over 512 KiB");
      backend.reportLoss(Gap.Cause.OVERSIZED_EVENT);
      return;
    }
    WireMessage message = WireMessage.parseHead(CommandBuffers.copyBytes(output));
    if (message == null) {
      MongoContent.countUnwatched("command to a server before 3.6");
    } else if (MongoCommand.changesSchema(message.getName())) {
      alteredNamespace = message.getNamespace();
    } else if (!MongoCommand.isAdministrative(message.getName())) {
      transaction =
          message.isInTransaction() ? Transaction.findTransaction(context, message) : null;
      recordCommand(server, message);
    }
  }

  private void recordCommand(MongoEndpoint server, WireMessage message) {
    List<MongoContent> settled =
        transaction != null && MongoCommand.endsTransaction(message.getName())
            ? transaction.takeWrites()
            : List.of();
    Task task = Tracer.getOrStartTask();
    if (task == null) {
      return;
    }
    boolean replay = AgentRuntime.getBackend().isReplay();
    if (!replay && !message.getNamespace().collection().isEmpty()) {
      server.schemas().requestSchema(source, message.getNamespace());
    }
    MongoContent pending =
        new MongoContent(server, message, Bytes.EMPTY, Completion.PENDING, settled);
    Site site = Tracer.captureSite(task, message.getName() + message.getNamespace().collection());
    Command begun =
        Command.beginAt(
            task, site, pending.estimateBytes(), () -> pending.hashKeys(task.getRedactor()));
    command = begun;
    content = begun == null ? null : pending;
    if (begun == null && transaction != null) {
      transaction.markIncomplete();
    } else if (begun != null && replay) {
      EventContent expected = pending.predictContent(task.getRedactor());
      begun.gate(expected.operation(), expected.accesses()).join();
    }
  }

  void addReply(ResponseBuffers reply) {
    // A transaction's end needs the results of its writes, and may not be sampled out.
    if (command != null && transaction == null && command.trySkipEvent()) {
      command = null;
      content = null;
    } else if (command != null) {
      ByteBuffer body = reply.getBodyByteBuffer().asNIO().duplicate();
      Bytes bytes = Bytes.EMPTY;
      if (body.remaining() <= MAX_REPLY_BYTES) {
        bytes = Bytes.wrap(new byte[body.remaining()]);
        body.get(bytes.unwrap());
      }
      finishCommand(bytes, Completion.REPLIED);
    }
  }

  /** Without a {@code failure}, an open command is an unacknowledged write. */
  void endWithoutReply(@Nullable Throwable failure) {
    if (alteredNamespace != null && endpoint != null) {
      endpoint.schemas().forgetSchema(alteredNamespace);
      alteredNamespace = null;
    }
    if (failure == null) {
      finishCommand(Bytes.EMPTY, Completion.PENDING);
    } else {
      finishCommand(
          Bytes.EMPTY,
          failure.getClass().getName().contains("Timeout")
              ? Completion.TIMED_OUT
              : Completion.FAILED);
    }
  }

  private void finishCommand(Bytes reply, Completion completion) {
    Command finished = command;
    MongoContent pending = content;
    command = null;
    content = null;
    if (finished != null && pending != null) {
      MongoContent ended =
          new MongoContent(
              pending.endpoint(), pending.message(), reply, completion, pending.settledWrites());
      finished.finish(ended);
      if (transaction != null && MongoCommand.isWrite(ended.message().getName())) {
        transaction.addWrite(ended);
      }
    }
    transaction = null;
  }
}
