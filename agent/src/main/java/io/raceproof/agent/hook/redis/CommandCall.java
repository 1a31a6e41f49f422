package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Command;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.redis.CommandTable;
import io.raceproof.protocol.redis.KeyEffect;
import io.raceproof.protocol.redis.PreImageProbe;
import io.raceproof.protocol.redis.RedisClassifier;
import io.raceproof.protocol.redis.RedisCommand;
import io.raceproof.protocol.redis.RedisRequest;
import io.raceproof.protocol.redis.RedisText;
import io.raceproof.protocol.redis.RedisValue;
import io.raceproof.protocol.redis.Resp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A command or transaction that is a step of a trace. */
final class CommandCall implements RedisCall {
  private final RedisEndpoint endpoint;
  private final RedisRequest request;
  private final Bytes encodedRequest;
  private final Command step;
  private final RedisRedaction redaction = new RedisRedaction();
  private final @Nullable RedisCommand probe;
  private volatile RedisValue preImage = RedisValue.Nil.INSTANCE;

  private CommandCall(
      RedisEndpoint endpoint, RedisRequest request, Command step, @Nullable RedisCommand probe) {
    this.endpoint = endpoint;
    this.request = request;
    this.step = step;
    this.probe = probe;
    encodedRequest = request.toBytes();
  }

  static @Nullable CommandCall begin(
      RedisEndpoint endpoint, RedisRequest original, boolean mayProbe, @Nullable Site site) {
    RedisRequest request = new RedisRedaction().redactRequest(original);
    List<Bytes> keys = new ArrayList<>(2);
    for (RedisCommand command : request.commands()) {
      keys.addAll(CommandTable.findKeys(command));
    }
    long[] keyHashes = new long[keys.size()];
    Arrays.setAll(
        keyHashes,
        index -> RedisClassifier.createResource(endpoint.store(), keys.get(index)).hashKey());
    Command step =
        site == null
            ? Command.begin(keyHashes)
            : Command.beginAt(Objects.requireNonNull(Tracer.getCurrentTask()), site, keyHashes);
    if (step == null) {
      return null;
    }
    boolean sampled =
        mayProbe
            && !original.transaction()
            && PreImageSampler.trySample(endpoint, step.getSite(), original.commands().get(0));
    return new CommandCall(
        endpoint,
        request,
        step,
        sampled ? PreImageProbe.createProbe(original.commands().get(0)) : null);
  }

  @Override
  public CompletableFuture<Void> passGate() {
    if (!AgentRuntime.getBackend().isReplay()) {
      return CompletableFuture.allOf();
    }
    return step.gate(
        endpoint.createOperation(encodedRequest, Completion.PENDING),
        listAccesses(RedisClassifier.findEffects(request, null)));
  }

  @Override
  public boolean isPoll() {
    return false;
  }

  @Override
  public @Nullable RedisCommand getProbe() {
    return probe;
  }

  @Override
  public void completeProbe(RedisValue reply) {
    if (reply instanceof RedisValue.ErrorReply error) {
      PreImageSampler.reportRefusal(endpoint, error);
    } else {
      preImage = redaction.redactValue(reply);
    }
  }

  @Override
  public void completeCall(RedisValue reply) {
    emitEvent(redaction.redactReply(request, reply), Completion.REPLIED);
  }

  @Override
  public void failCall(Completion completion) {
    emitEvent(null, completion);
  }

  @Override
  public void discardCall() {
    step.discard();
  }

  private void emitEvent(@Nullable RedisValue reply, Completion completion) {
    List<KeyEffect> effects = findEffects(reply);
    for (KeyEffect effect : effects) {
      if (RedisClassifier.isLockAcquisition(effect)) {
        step.getTask().acquireLock(RedisText.escapeBytes(effect.key()));
      } else if (RedisClassifier.isLockRelease(effect)) {
        step.getTask().releaseLock(RedisText.escapeBytes(effect.key()));
      }
    }
    Bytes hints = endpoint.encodeHints(ScriptCache.findScripts(request), preImage);
    Bytes response = reply == null ? Bytes.EMPTY : Resp.encodeValue(reply);
    step.finish(
        new Operation(
            Protocol.REDIS, endpoint.store(), encodedRequest, response, completion, hints),
        listAccesses(effects),
        RedisClassifier.listMessageLinks(effects));
  }

  private List<KeyEffect> findEffects(@Nullable RedisValue reply) {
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

  private List<Access> listAccesses(List<KeyEffect> effects) {
    return RedisClassifier.listAccesses(endpoint.store(), request, effects);
  }
}
