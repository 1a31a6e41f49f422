package io.raceproof.agent.hook.mongodb;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.ContentSource;
import io.raceproof.agent.context.EventContent;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.mongodb.CursorLabels;
import io.raceproof.redaction.mongodb.MongoRedaction;
import io.raceproof.stores.mongodb.model.CollectionSchema;
import io.raceproof.stores.mongodb.model.Document;
import io.raceproof.stores.mongodb.model.JsonCodec;
import io.raceproof.stores.mongodb.model.MongoClassifier;
import io.raceproof.stores.mongodb.model.MongoCommand;
import io.raceproof.stores.mongodb.model.MongoHints;
import io.raceproof.stores.mongodb.model.MongoKeys;
import io.raceproof.stores.mongodb.model.Namespace;
import io.raceproof.stores.mongodb.model.Replies;
import io.raceproof.stores.mongodb.model.WireMessage;
import io.raceproof.stores.mongodb.model.WriteTargets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The bytes of one command, which are decoded, redacted and classified off the request's thread.
 *
 * @param reply empty if there was none, or if it is too large to record
 * @param settledWrites the writes of the transaction that the command ends
 */
record MongoContent(
    MongoEndpoint endpoint,
    WireMessage message,
    Bytes reply,
    Completion completion,
    List<MongoContent> settledWrites)
    implements ContentSource {
  private static final long FIXED_BYTES = 384;
  private static final CursorLabels CURSORS = new CursorLabels();

  static void countUnwatched(String description) {
    AgentRuntime.getBackend().countUnwatched("mongodb", description);
  }

  @Override
  public EventContent createContent(Redactor redactor) {
    Bytes schema =
        AgentRuntime.getBackend().isReplay()
            ? Bytes.EMPTY
            : endpoint.schemas().awaitSchema(message.getNamespace());
    return buildContent(redactor, schema, MongoContent::countUnwatched);
  }

  /**
   * As {@link #createContent}, for a command that has not ended. It counts nothing and never waits.
   */
  EventContent predictContent(Redactor redactor) {
    return buildContent(redactor, Bytes.EMPTY, description -> {});
  }

  long[] hashKeys(Redactor redactor) {
    return predictContent(redactor).accesses().stream()
        .mapToLong(access -> access.resource().hashKey())
        .toArray();
  }

  @Override
  public long estimateBytes() {
    long total = FIXED_BYTES + message.getLength() + reply.length();
    for (MongoContent write : settledWrites) {
      total += write.estimateBytes();
    }
    return total;
  }

  private EventContent buildContent(Redactor redactor, Bytes schema, Consumer<String> unwatched) {
    WireMessage.Content request = message.decodeContent();
    MongoCommand command = redactCommand(request, redactor, unwatched);
    String viewSource = CollectionSchema.findViewSource(schema);
    Operation operation =
        new Operation(
            Protocol.MONGODB,
            getStore(),
            JsonCodec.encodeValue(command.request()),
            completion == Completion.REPLIED ? JsonCodec.encodeValue(command.reply()) : Bytes.EMPTY,
            completion,
            new MongoHints(
                    endpoint.address(),
                    endpoint.hostName(),
                    request.transaction(),
                    MongoCommand.isWrite(message.getName()) || !viewSource.isEmpty()
                        ? schema
                        : Bytes.EMPTY,
                    command.hasUnmodeledWrites())
                .toBytes());
    List<Access> accesses = listAccesses(request, command, unwatched);
    if (!viewSource.isEmpty()) {
      unwatched.accept("fields that the view " + command.getCollection() + " computes or renames");
      accesses =
          Stream.concat(
                  accesses.stream(),
                  MongoClassifier.classifyCommand(
                      getStore(), command.withCollection(viewSource), description -> {})
                      .stream())
              .toList();
    }
    if (command.endsTransaction()) {
      accesses = listSettledAccesses(redactor, command.mayHaveCommitted());
    } else if (!request.transaction().isEmpty()) {
      accesses = accesses.stream().filter(access -> !access.type().isWrite()).toList();
    }
    return new EventContent(operation, accesses, List.of());
  }

  /**
   * A write without a model accesses each collection that it changes, so that a proof knows its job
   * as a possible repair. Like that of an insert, the access conflicts only with searches.
   */
  private List<Access> listAccesses(
      WireMessage.Content request, MongoCommand command, Consumer<String> unwatched) {
    List<Access> accesses =
        new ArrayList<>(MongoClassifier.classifyCommand(getStore(), command, unwatched));
    if (command.hasUnmodeledWrites()) {
      for (Namespace target :
          WriteTargets.listTargets(message.getNamespace().database(), request.command())) {
        Resource collection =
            new Resource(
                MongoKeys.formatStore(endpoint.identity(), target.database()),
                MongoKeys.formatCollectionKey(target.collection()),
                "");
        accesses.add(Access.of(collection, AccessType.APPEND));
      }
    }
    return accesses;
  }

  /** A transaction's writes take effect at its commit, and are lost claims otherwise. */
  private List<Access> listSettledAccesses(Redactor redactor, boolean committed) {
    Consumer<String> counted = description -> {};
    return settledWrites.stream()
        .flatMap(
            write -> {
              WireMessage.Content request = write.message.decodeContent();
              MongoCommand command = write.redactCommand(request, redactor, counted);
              return write.listAccesses(request, command, counted).stream();
            })
        .filter(access -> access.type().isWrite())
        .map(access -> committed ? access : Access.of(access.resource(), AccessType.FAILED_CLAIM))
        .distinct()
        .toList();
  }

  private String getStore() {
    return MongoKeys.formatStore(endpoint.identity(), message.getNamespace().database());
  }

  private MongoCommand redactCommand(
      WireMessage.Content request, Redactor redactor, Consumer<String> unwatched) {
    long continuedId = message.getCursorId();
    return new MongoRedaction(redactor)
        .redactCommand(
            new MongoCommand(request.command(), decodeReply(unwatched)),
            continuedId == 0 ? Replies.readCursorId(reply.unwrap()) : continuedId,
            CURSORS);
  }

  private Document decodeReply(Consumer<String> unwatched) {
    if (completion != Completion.REPLIED) {
      return Document.EMPTY;
    } else if (reply.isEmpty()) {
      unwatched.accept("result of over 256 KiB from " + message.getNamespace().collection());
      return Replies.OMITTED_REPLY;
    }
    return Replies.decodeReply(reply.unwrap());
  }
}
