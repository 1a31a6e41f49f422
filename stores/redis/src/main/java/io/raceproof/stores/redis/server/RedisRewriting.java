package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.api.ValueRewriter;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisDelivery;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Passes the keys, arguments, replies and pre-images of a Redis operation to rewriters. */
final class RedisRewriting {
  private static final Set<String> KEYWORDS =
      Set.of(
          ("OK NX XX EX PX EXAT PXAT GT LT CH GET KEEPTTL WITHSCORES LIMIT BYSCORE REV COUNT MATCH"
                  + " LEFT RIGHT MIN MAX MAXLEN BLOCK GROUP STREAMS NOACK -inf +inf"
                  + " none string hash list set zset stream")
              .split(" ", -1));
  private static final Set<String> FIELD_WRITES = Set.of("HSET", "HMSET", "HSETNX", "XADD");

  private RedisRewriting() {}

  static Operation rewriteOperation(Event event, ValueRewriter requests, ValueRewriter replies) {
    Operation operation = event.operation();
    Bytes hints = rewriteHints(operation.seedHints(), replies);
    if (event.kind() == EventKind.ENTRY) {
      RedisDelivery delivery = RedisDelivery.fromBytes(operation.request());
      RedisCommand poll = delivery.poll().command();
      return operation.withContent(
          new RedisDelivery(
                  RedisPoll.of(rewriteCommand(poll, replies)),
                  rewriteReply("value", delivery.reply(), hasFields(poll), requests),
                  delivery.jobName())
              .toBytes(),
          operation.response(),
          hints);
    }
    RedisRequest request = RedisRequest.fromBytes(operation.request());
    boolean paired = !request.transaction() && hasFields(request.commands().get(0));
    return operation.withContent(
        new RedisRequest(
                request.commands().stream()
                    .map(command -> rewriteCommand(command, requests))
                    .toList(),
                request.transaction(),
                request.watchedKeys().stream()
                    .map(key -> requests.rewriteValue("WATCH", key))
                    .toList())
            .toBytes(),
        operation.response().isEmpty()
            ? Bytes.EMPTY
            : rewriteResponse(operation.response(), paired, replies),
        hints);
  }

  static List<String> listKeywords(RedisCommand command) {
    return command.arguments().stream().map(Bytes::toUtf8).filter(KEYWORDS::contains).toList();
  }

  /** An unchanged reply keeps its bytes, whose RESP types decoding would lose. */
  private static Bytes rewriteResponse(Bytes response, boolean paired, ValueRewriter rewriter) {
    RedisValue reply = Resp.decodeValue(response);
    RedisValue rewritten = rewriteReply("value", reply, paired, rewriter);
    return rewritten.equals(reply) ? response : Resp.encodeValue(rewritten);
  }

  private static boolean hasFields(RedisCommand command) {
    return command.name().equals("HGETALL") || command.name().startsWith("X");
  }

  private static RedisCommand rewriteCommand(RedisCommand command, ValueRewriter rewriter) {
    rewriter.visitSyntax(command.name());
    List<Bytes> arguments = new ArrayList<>(command.arguments());
    boolean paired = FIELD_WRITES.contains(command.name());
    for (int index = 0; index < arguments.size(); index++) {
      Bytes argument = arguments.get(index);
      boolean value = (arguments.size() - index) % 2 == 1;
      if (index == RedisScripts.findBodyIndex(command)
          || (index == 0 && RedisScripts.isScript(command))) {
        rewriter.visitSyntax(argument.toUtf8());
      } else if (paired && index > 0 && !value) {
        arguments.set(index, rewriter.rewriteName(argument));
      } else {
        String name =
            paired && index > 1 ? command.getArgument(index - 1).toUtf8() : command.name();
        arguments.set(index, rewriteWord(name, argument, rewriter));
      }
    }
    return new RedisCommand(command.name(), arguments);
  }

  private static Bytes rewriteWord(String name, Bytes word, ValueRewriter rewriter) {
    if (KEYWORDS.contains(word.toUtf8())) {
      rewriter.visitSyntax(word.toUtf8());
      return word;
    }
    return rewriter.rewriteValue(name, word);
  }

  /** If {@code paired}, field names and values alternate in the innermost arrays. */
  private static RedisValue rewriteReply(
      String name, RedisValue reply, boolean paired, ValueRewriter rewriter) {
    if (reply instanceof RedisValue.Text text) {
      return new RedisValue.Text(rewriteWord(name, text.value(), rewriter));
    } else if (reply instanceof RedisValue.ErrorReply error) {
      rewriter.visitSyntax(error.message());
    } else if (reply instanceof RedisValue.Int integer) {
      rewriter.visitSyntax(Long.toString(integer.value()));
    } else if (reply instanceof RedisValue.Array array) {
      List<RedisValue> elements = new ArrayList<>(array.elements());
      String elementName = name;
      for (int index = 0; index < elements.size(); index++) {
        if (paired
            && index % 2 == 0
            && elements.get(index) instanceof RedisValue.Text field
            && elements.get(elements.size() - 1) instanceof RedisValue.Text) {
          elementName = field.value().toUtf8();
          elements.set(index, new RedisValue.Text(rewriter.rewriteName(field.value())));
        } else {
          elements.set(index, rewriteReply(elementName, elements.get(index), paired, rewriter));
        }
      }
      return new RedisValue.Array(elements);
    }
    return reply;
  }

  private static Bytes rewriteHints(Bytes encoded, ValueRewriter rewriter) {
    RedisSeedHints hints = RedisSeedHints.fromBytes(encoded);
    hints.scripts().forEach(script -> rewriter.visitSyntax(script.toUtf8()));
    if (hints.preImage().isNil()) {
      return encoded;
    }
    List<RedisValue> images = new ArrayList<>(hints.preImage().asList());
    images.replaceAll(
        image ->
            rewriteReply(
                "value", image, image.asList().get(1).asBytes().toUtf8().equals("hash"), rewriter));
    List<RedisValue> parts = new ArrayList<>(Resp.decodeValue(encoded).asList());
    parts.set(parts.lastIndexOf(hints.preImage()), new RedisValue.Array(images));
    return Resp.encodeValue(new RedisValue.Array(parts));
  }
}
