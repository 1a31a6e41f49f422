package io.raceproof.stores.redis.server;

import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.BrokerDriver;
import io.raceproof.stores.api.Expiry;
import io.raceproof.stores.api.NumberChange;
import io.raceproof.stores.api.PrivateServer;
import io.raceproof.stores.api.StoreAddress;
import io.raceproof.stores.api.StoreDriver;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.ValueRewriter;
import io.raceproof.stores.redis.model.CommandTable;
import io.raceproof.stores.redis.model.KeyType;
import io.raceproof.stores.redis.model.RedisClassifier;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisDelivery;
import io.raceproof.stores.redis.model.RedisIdentity;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisText;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replays Redis commands against a private Redis or Valkey server. */
public final class RedisDriver implements StoreDriver, BrokerDriver {
  /** The group is the command's name, if that is a literal. */
  private static final Pattern SCRIPT_CALL =
      Pattern.compile("\\.p?call\\b(?:\\s*\\(\\s*['\"](\\w+)['\"]\\s*,)?");

  private @Nullable ProxyLoop proxyLoop;

  @Override
  public Protocol getProtocol() {
    return Protocol.REDIS;
  }

  /** A command starts with the length of its array, as text. */
  @Override
  public boolean recognizesClient(byte[] prefix) {
    return prefix.length > 0 && prefix[0] == '*' && prefix[2] != 0;
  }

  @Override
  public StoreAddress getAddress(Operation operation) {
    RedisSeedHints hints = RedisSeedHints.fromBytes(operation.seedHints());
    return StoreAddress.of(
        Protocol.REDIS,
        hints.address().isEmpty()
            ? RedisIdentity.valueOf(operation.target()).server()
            : hints.address(),
        hints.hostName());
  }

  @Override
  public boolean allowsImplicitTls() {
    return true;
  }

  @Override
  public PrivateServer startServer(StoreAddress address, StoreEnvironment environment)
      throws IOException {
    RedisServer server = RedisServer.start(environment.dataDirectory());
    try {
      return new RedisStore(address, server, new ScriptRegistry(environment), obtainProxyLoop());
    } catch (IOException e) {
      server.close();
      throw e;
    }
  }

  private synchronized ProxyLoop obtainProxyLoop() throws IOException {
    if (proxyLoop == null) {
      proxyLoop = new ProxyLoop();
    }
    return proxyLoop;
  }

  @Override
  public String describeOperation(Event event) {
    if (event.kind() == EventKind.ENTRY) {
      RedisDelivery delivery = RedisDelivery.fromBytes(event.operation().request());
      return delivery.getMessages().stream()
          .map(message -> describeMessage(message, delivery.poll().keyType()))
          .collect(Collectors.joining("; "));
    }
    RedisRequest request = RedisRequest.fromBytes(event.operation().request());
    String commands =
        request.commands().stream()
            .map(RedisDriver::describeCommand)
            .collect(Collectors.joining("; "));
    return request.transaction() ? "MULTI; " + commands + "; EXEC" : commands;
  }

  @Override
  public Operation rewriteOperation(Event event, ValueRewriter requests, ValueRewriter responses) {
    return RedisRewriting.rewriteOperation(event, requests, responses);
  }

  @Override
  public String describeResult(Event command) {
    Operation operation = command.operation();
    if (operation.completion() != Completion.REPLIED) {
      return "(" + operation.completion().name().toLowerCase(Locale.ROOT) + ")";
    }
    return operation.response().isEmpty()
        ? ""
        : RedisText.describeValue(Resp.decodeValue(operation.response()));
  }

  @Override
  public boolean onlyAppends(Resource key, List<List<Event>> commandsByActor) {
    return TrimmedList.onlyAppends(key, commandsByActor);
  }

  /** WATCH and EXEC each read the versions of the watched keys. */
  @Override
  public List<Access> listLatentAccesses(Event command, List<Event> runEvents) {
    RedisRequest request = RedisRequest.fromBytes(command.operation().request());
    return Stream.concat(
            request.watchedKeys().stream(),
            request.commands().stream()
                .filter(each -> each.name().equals("WATCH"))
                .flatMap(watch -> watch.arguments().stream()))
        .map(key -> RedisClassifier.createResource(command.operation().target(), key))
        .map(key -> Access.of(key, AccessType.READ))
        .toList();
  }

  /** Knows only a script whose body is in the request, and whose only write is DECR. */
  @Override
  public List<NumberChange> listNumberChanges(Event write, Resource key) {
    List<RedisCommand> commands = RedisRequest.fromBytes(write.operation().request()).commands();
    if (commands.size() != 1 || RedisScripts.findBodyIndex(commands.get(0)) != 0) {
      return List.of();
    }
    Set<String> writeNames =
        SCRIPT_CALL
            .matcher(commands.get(0).getArgument(0).toUtf8())
            .results()
            .map(call -> Objects.requireNonNullElse(call.group(1), "").toUpperCase(Locale.ROOT))
            .filter(name -> !name.equals("GET") && !name.equals("EXISTS"))
            .collect(Collectors.toSet());
    return writeNames.equals(Set.of("DECR"))
        ? List.of(new NumberChange(key.field(), BigDecimal.valueOf(-1)))
        : List.of();
  }

  @Override
  public String describeSyntax(Event command) {
    RedisRequest request = RedisRequest.fromBytes(command.operation().request());
    return request.commands().stream()
        .map(RedisDriver::describeSyntax)
        .distinct()
        .collect(Collectors.joining("; ", request.watchedKeys().isEmpty() ? "" : "WATCH; ", ""));
  }

  /** Whether a client sends a script's body or its digest depends on the connection's history. */
  private static String describeSyntax(RedisCommand command) {
    if (RedisScripts.findBodyIndex(command) == 0) {
      return RedisScripts.computeDigest(command.getArgument(0));
    }
    return Objects.requireNonNullElseGet(
        RedisScripts.findDigest(command),
        () -> command.name() + RedisRewriting.listKeywords(command));
  }

  /** Neither an error nor a script's reply shows the values of the keys. */
  @Override
  public boolean canReuseResult(Event example, Event read) {
    RedisRequest recorded = RedisRequest.fromBytes(example.operation().request());
    RedisRequest live = RedisRequest.fromBytes(read.operation().request());
    RedisValue reply = Resp.decodeValue(example.operation().response());
    List<RedisValue> replies =
        !live.transaction()
            ? List.of(reply)
            : reply instanceof RedisValue.Array array ? array.elements() : List.of();
    return recorded.transaction() == live.transaction()
        && live.commands().stream().noneMatch(RedisScripts::isScript)
        && replies.size() == live.commands().size()
        && replies.stream().noneMatch(RedisValue.ErrorReply.class::isInstance)
        && listSignatures(recorded).equals(listSignatures(live));
  }

  private static List<String> listSignatures(RedisRequest request) {
    return request.commands().stream()
        .map(command -> describeSyntax(command) + "/" + command.arguments().size())
        .toList();
  }

  @Override
  public boolean includesCommands(Event batch, Event part) {
    RedisRequest whole = RedisRequest.fromBytes(batch.operation().request());
    RedisRequest included = RedisRequest.fromBytes(part.operation().request());
    return whole.commands().size() > included.commands().size()
        && whole.watchedKeys().equals(included.watchedKeys())
        && Set.copyOf(whole.commands()).containsAll(included.commands());
  }

  @Override
  public List<String> listTestedValues(Event command) {
    return Stream.concat(
            RedisRequest.fromBytes(command.operation().request()).commands().stream()
                .flatMap(
                    each ->
                        (RedisScripts.isScript(each)
                                ? each.arguments()
                                : CommandTable.findKeys(each))
                            .stream())
                .map(Bytes::toUtf8),
            command.accesses().stream().map(access -> access.resource().field()))
        .toList();
  }

  @Override
  public List<Expiry> findExpiries(List<Event> commands) {
    return ExpiryFinder.findExpiries(RedisEvent.decodeCommands(commands));
  }

  @Override
  public List<Event> findAbandonedLockAttempts(List<Event> commands) {
    return new RedissonLocks(RedisEvent.decodeCommands(commands)).listAbandonedAttempts();
  }

  @Override
  public Optional<String> findConsumerJob(Event delivery) {
    return Optional.of(RedisDelivery.fromBytes(delivery.operation().request()).jobName())
        .filter(name -> !name.isEmpty());
  }

  @Override
  public boolean isBroadcast(Event delivery) {
    return RedisDelivery.fromBytes(delivery.operation().request()).isPushed();
  }

  @Override
  public boolean isBlockingRead(Event command) {
    return RedisEvent.isBlockingPoll(RedisRequest.fromBytes(command.operation().request()));
  }

  @Override
  public boolean shareConsumerGroup(Event first, Event second) {
    RedisPoll poll = RedisDelivery.fromBytes(first.operation().request()).poll();
    RedisPoll other = RedisDelivery.fromBytes(second.operation().request()).poll();
    if (isBroadcast(first) || Collections.disjoint(poll.keys(), other.keys())) {
      return false;
    }
    // Every read of a stream but XREAD names its group second.
    return poll.keyType() != KeyType.STREAM
        || (Stream.of(poll, other).noneMatch(each -> each.command().name().equals("XREAD"))
            && poll.command().getArgument(1).equals(other.command().getArgument(1)));
  }

  /** A pop from several keys takes the first one that has an element. */
  @Override
  public boolean hasPriority(Event first, Event second) {
    RedisDelivery preferred = RedisDelivery.fromBytes(first.operation().request());
    RedisDelivery other = RedisDelivery.fromBytes(second.operation().request());
    List<Bytes> keys = preferred.poll().keys();
    return preferred.poll().keyType() != KeyType.STREAM
        && keys.equals(other.poll().keys())
        && keys.indexOf(preferred.getMessages().get(0).key())
            < keys.indexOf(other.getMessages().get(0).key());
  }

  private static String describeCommand(RedisCommand command) {
    int bodyIndex = RedisScripts.findBodyIndex(command);
    if (bodyIndex < 0) {
      return command.toString();
    }
    String body = command.getArgument(bodyIndex).toUtf8().strip().replaceAll("\\s+", " ");
    return command.withArgument(bodyIndex, Bytes.ofUtf8('"' + body + '"')).toString();
  }

  private static String describeMessage(RedisPoll.Message message, KeyType keyType) {
    String content =
        keyType == KeyType.STREAM
            ? RedisText.describeValue(Resp.decodeValue(message.detail()))
            : DisplayText.escapeBytes(message.identity());
    return "message from " + DisplayText.escapeBytes(message.key()) + ": " + content;
  }
}
