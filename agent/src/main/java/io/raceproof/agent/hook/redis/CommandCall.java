package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Command;
import io.raceproof.agent.context.ContentSource;
import io.raceproof.agent.context.EventContent;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.redis.OverwrittenValues;
import io.raceproof.redaction.redis.RedisRedaction;
import io.raceproof.stores.redis.model.CommandTable;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.PreImageProbe;
import io.raceproof.stores.redis.model.PreImageValues;
import io.raceproof.stores.redis.model.RedisClassifier;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import io.raceproof.stores.redis.model.ScriptKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A command or transaction that is a step of a trace. It holds copies of the arguments and the
 * reply, which are redacted only when its event is built.
 */
final class CommandCall implements RedisCall, ContentSource {
  private static final long ABSENT_KEY_TTL = -2;

  /**
   * The probe of each task's discarded call. A client repeats such a command from an event loop,
   * which cannot wait for another probe.
   */
  private static final WeakIdentityMap<Task, AnsweredProbe> DISCARDED_PROBES =
      new WeakIdentityMap<>();

  private record AnsweredProbe(RedisEndpoint endpoint, RedisCommand command, RedisValue reply) {}

  private final RedisEndpoint endpoint;
  private final RedisRequest request;
  private final Command step;
  private final Site site;

  private final @Nullable Bytes listedPattern;
  private final boolean followsListing;
  private final List<CheckedExpiry> expiries;
  private final long requestBytes;

  // A probe sets these before the command is sent.
  private RedisValue preImage = RedisValue.Nil.INSTANCE;
  private long probedTtlMillis;

  /** Replaces a probe that the command could not wait for. It may run after the command. */
  private @Nullable SentProbe asyncTtlProbe;

  private @Nullable RedisValue reply;
  private Completion completion = Completion.PENDING;
  private long replyBytes;
  private String store;
  private boolean identityPending;
  private boolean storeUnknown;
  private @Nullable AnsweredProbe answeredProbe;
  private volatile boolean ended;

  private CommandCall(
      RedisEndpoint endpoint, RedisRequest request, Command step, Site site, long requestBytes) {
    this.requestBytes = requestBytes;
    this.step = step;
    this.endpoint = endpoint;
    store = endpoint.getStore();
    this.request = request;
    RedisCommand command = request.transaction() ? null : request.commands().get(0);
    listedPattern = KeyListings.trackPattern(step.getTask(), command);
    followsListing = step.getTask().hasListedKeys();
    expiries =
        CheckedExpiry.trackCommands(
            step.getTask().getCheckedKeys(), request, step.getTask().isJob());
    this.site = site;
  }

  /** The application must not be able to modify the arguments of {@code request}. */
  static @Nullable CommandCall begin(
      RedisEndpoint endpoint,
      RedisRequest request,
      @Nullable ProbeRoute route,
      @Nullable Site knownSite) {
    Task task = Tracer.getOrStartTask();
    if (task == null) {
      return null;
    }
    long requestBytes = RedisSizes.estimateBytes(request);
    if (requestBytes > RedisSizes.MAX_BYTES) {
      AgentRuntime.getBackend().reportLoss(Gap.Cause.OVERSIZED_EVENT);
      return null;
    }
    Site site =
        knownSite != null
            ? knownSite
            : Tracer.captureSite(
                task, request.transaction() ? "EXEC" : request.commands().get(0).name());
    Command step =
        Command.beginAt(
            task,
            site,
            requestBytes,
            () ->
                hashKeys(
                    endpoint,
                    ScriptCache.createRedaction(task.getRedactor()).redactRequest(request)));
    if (step == null) {
      return null;
    }
    CommandCall call = new CommandCall(endpoint, request, step, site, requestBytes);
    if (route != null) {
      if (!request.transaction() && !step.startsSampledOut()) {
        call.runProbe(route, request.commands().get(0));
      }
      PipelinedCalls.addCall(call);
    }
    return call;
  }

  private static long[] hashKeys(RedisEndpoint endpoint, RedisRequest request) {
    return request.commands().stream()
        .flatMap(command -> CommandTable.findKeys(command).stream())
        .mapToLong(key -> RedisClassifier.createResource(endpoint.getStore(), key).hashKey())
        .toArray();
  }

  @Override
  public CompletableFuture<Void> passGate() {
    if (!AgentRuntime.getBackend().isReplay()) {
      return CompletableFuture.allOf();
    }
    return step.gate(
        endpoint.createOperation(request.toBytes(), Completion.PENDING),
        listAccesses(request, RedisClassifier.findEffects(request, null), key -> key));
  }

  @Override
  public boolean isPoll() {
    return false;
  }

  @Override
  public Issuer getIssuer() {
    return new Issuer(step.getTask(), site, 0);
  }

  boolean hasEnded() {
    return ended;
  }

  List<Bytes> listKeys() {
    return request.commands().stream()
        .flatMap(command -> CommandTable.findKeys(command).stream())
        .toList();
  }

  /** A reply is used only if it has arrived before {@code command} is sent. */
  private void runProbe(ProbeRoute route, RedisCommand command) {
    AnsweredProbe earlier = DISCARDED_PROBES.remove(step.getTask());
    RedisCommand probe = PreImageSampler.sampleProbe(endpoint, site, command);
    if (probe == null) {
      return;
    }
    ProbeConnection connection = ProbeConnection.getOrOpen(route);
    if (PipelinedCalls.mayChangeKeys(listKeys())) {
      submitTtlProbe(connection, command);
      return;
    }
    RedisValue probeReply = connection == null ? null : connection.executeCommand(probe);
    if (probeReply == null
        && earlier != null
        && earlier.endpoint == endpoint
        && earlier.command.equals(probe)) {
      probeReply = earlier.reply;
    }
    if (probeReply != null) {
      answeredProbe = new AnsweredProbe(endpoint, probe, probeReply);
      completeProbe(probe, probeReply);
    } else {
      submitTtlProbe(connection, command);
    }
  }

  private void submitTtlProbe(@Nullable ProbeConnection connection, RedisCommand command) {
    RedisCommand query = PreImageProbe.createTtlProbe(command);
    if (connection != null && query != null) {
      Probe probe = new Probe(query, unused -> {});
      asyncTtlProbe = new SentProbe(connection, probe);
      connection.submitProbe(probe);
    }
  }

  /** An absent key shows nothing, because the command or a later one may have deleted it. */
  private void collectTtlProbe() {
    SentProbe sent = asyncTtlProbe;
    if (sent == null || !sent.connection().awaitProbe(sent.probe())) {
      return;
    }
    RedisValue probeReply = sent.probe().getReply();
    if (probeReply instanceof RedisValue.ErrorReply
        || (probeReply instanceof RedisValue.Int && probeReply.asLong() != ABSENT_KEY_TTL)) {
      completeProbe(sent.probe().getCommand(), probeReply);
    }
  }

  private void completeProbe(RedisCommand probe, RedisValue probeReply) {
    if (probeReply instanceof RedisValue.ErrorReply error) {
      if (RedisScripts.isScript(probe)) {
        PreImageSampler.reportRefusal(endpoint, error);
      } else {
        PreImageSampler.reportTtlRefusal(endpoint, error);
      }
    } else if (probeReply instanceof RedisValue.Int) {
      probedTtlMillis = probeReply.asLong();
    } else {
      preImage = copyValue(probeReply);
    }
  }

  @Override
  public void completeCall(RedisValue receivedReply) {
    if (RedisSession.isRedirection(receivedReply)) {
      discardCall();
      // Other processes may have used the slot on this server.
      endpoint.recordAccess(this::listKeys);
      return;
    }
    reply = receivedReply;
    endCall(Completion.REPLIED);
  }

  @Override
  public void failCall(Completion failure) {
    endCall(failure);
  }

  /** The emitter drops an event of this size, with a gap that names its keys' patterns. */
  @Override
  public void completeOversized() {
    replyBytes = RedisSizes.MAX_BYTES;
    endCall(Completion.PENDING);
  }

  @Override
  public void discardCall() {
    ended = true;
    AnsweredProbe answered = answeredProbe;
    if (answered != null) {
      DISCARDED_PROBES.put(step.getTask(), answered);
    }
    step.discard();
  }

  @Override
  public EventContent createContent(Redactor redactor) {
    if (identityPending) {
      ServerIdentity server = endpoint.getServer();
      server.awaitName();
      storeUnknown = server.isProvisional();
      store = endpoint.getStore();
    }
    collectTtlProbe();
    RedisRedaction redaction = ScriptCache.createRedaction(redactor);
    RedisRequest redactedRequest = redaction.redactRequest(request);
    RedisValue redactedReply = reply == null ? null : redaction.redactReply(redactedRequest, reply);
    List<KeyEffect> effects = findEffects(redactedRequest, redactedReply);
    RedisValue redactedPreImage = redaction.redactPreImage(preImage);
    boolean keepsPreImage = !OverwrittenValues.mayHoldToken(request, preImage, redactedPreImage);
    RedisValue recordedPreImage = keepsPreImage ? redactedPreImage : RedisValue.Nil.INSTANCE;
    Bytes hints =
        endpoint.encodeHints(
            ScriptCache.findScripts(request, redaction),
            recordedPreImage,
            PreImageSampler.obtainTtlHint(
                site.id(), redactedRequest, effects, redactedPreImage, probedTtlMillis));
    Bytes response = redactedReply == null ? Bytes.EMPTY : Resp.encodeSpliced(redactedReply);
    return new EventContent(
        new Operation(
            Protocol.REDIS, store, redactedRequest.toSplicedBytes(), response, completion, hints),
        addFormerStores(
            PreImageValues.addPreImages(
                listAccesses(redactedRequest, effects, key -> redaction.redactBytes(null, key)),
                redactedPreImage)),
        RedisClassifier.listMessageLinks(effects));
  }

  @Override
  public boolean isStoreUnknown() {
    return storeUnknown;
  }

  @Override
  public long estimateBytes() {
    return replyBytes + requestBytes;
  }

  private List<Access> listAccesses(
      RedisRequest recorded, List<KeyEffect> effects, UnaryOperator<Bytes> keyRedactor) {
    List<Access> accesses = RedisClassifier.listAccesses(store, recorded, effects);
    if (!isRejected()) {
      expiries.forEach(expiry -> accesses.add(expiry.toAccess(store, recorded)));
      addUndeclaredAccesses(recorded, keyRedactor, accesses);
    }
    if (followsListing) {
      Resource pattern =
          listedPattern == null
              ? null
              : RedisClassifier.createResource(store, keyRedactor.apply(listedPattern));
      accesses.addAll(KeyListings.listAccesses(pattern, recorded, accesses));
    }
    return accesses;
  }

  /** Whether the server executed no command, as for a missing script or an aborted transaction. */
  private boolean isRejected() {
    return reply != null
        && (RedisScripts.isMissingScript(reply)
            || (request.transaction() && !(reply instanceof RedisValue.Array)));
  }

  private void addUndeclaredAccesses(
      RedisRequest recorded, UnaryOperator<Bytes> keyRedactor, List<Access> accesses) {
    for (int index = 0; index < request.commands().size(); index++) {
      RedisCommand command = request.commands().get(index);
      ScriptKeys keys = ScriptCache.findKeys(command);
      if (KeyspaceWrites.isFlush(command) || (keys.selectsKeys() && step.getTask().isJob())) {
        accesses.addAll(KeyspaceWrites.listAccesses(store, command));
      } else if (keys.deletesSelectedKeys()) {
        accesses.addAll(
            KeyspaceWrites.listScriptDeletions(store, recorded.commands().get(index), keyRedactor));
      }
      if (keys.hasUnknownKey()) {
        AgentRuntime.getBackend().countUnwatched("redis", "key that a script computes");
      }
      for (KeyEffect.Opaque effect : keys.listEffects(recorded.commands().get(index))) {
        accesses.add(
            Access.of(
                RedisClassifier.createResource(store, keyRedactor.apply(effect.key())),
                effect.type()));
      }
    }
  }

  /** Repeats {@code accesses} under each former identity. Collectors keep one of them. */
  private List<Access> addFormerStores(List<Access> accesses) {
    List<String> formerStores = endpoint.recordAccess(this::listKeys);
    return formerStores.isEmpty()
        ? accesses
        : Stream.concat(Stream.of(store), formerStores.stream())
            .distinct()
            .flatMap(identity -> accesses.stream().map(access -> access.withStore(identity)))
            .toList();
  }

  private void endCall(Completion outcome) {
    ended = true;
    answeredProbe = null;
    completion = outcome;
    identityPending = endpoint.getServer().isProbing() || endpoint.getServer().isProvisional();
    store = endpoint.getStore();
    // The task's next step needs its locks at once.
    if (RedisClassifier.mayAcquireLock(request) || step.getTask().holdsLock()) {
      updateLocks();
    }
    RedisValue received = reply;
    reply = null;
    if (!step.trySkipEvent()) {
      reply = received == null ? null : copyValue(received);
      step.finish(this);
    }
  }

  private void updateLocks() {
    for (KeyEffect effect : findEffects(request, reply)) {
      if (RedisClassifier.isLockAcquisition(effect)) {
        step.getTask().acquireLock(DisplayText.escapeBytes(effect.key()));
      } else if (RedisClassifier.isLockRelease(effect)) {
        step.getTask().releaseLock(DisplayText.escapeBytes(effect.key()));
      }
    }
  }

  private RedisValue copyValue(RedisValue value) {
    replyBytes += RedisSizes.BYTES_PER_ELEMENT;
    if (value instanceof RedisValue.Text text) {
      replyBytes += text.value().length();
      return new RedisValue.Text(Bytes.wrap(text.value().unwrap().clone()));
    }
    if (value instanceof RedisValue.Array array) {
      List<RedisValue> elements = new ArrayList<>(array.elements());
      elements.replaceAll(this::copyValue);
      return new RedisValue.Array(elements);
    }
    return value;
  }

  private static List<KeyEffect> findEffects(RedisRequest request, @Nullable RedisValue reply) {
    try {
      return RedisClassifier.findEffects(request, reply);
    } catch (FormatException | IndexOutOfBoundsException unexpectedShape) {
      AgentRuntime.getBackend()
          .countUnwatched(
              "redis",
              "unexpected reply to "
                  + (request.transaction() ? "EXEC" : request.commands().get(0).name()));
      return RedisClassifier.findEffects(request, null);
    }
  }
}
