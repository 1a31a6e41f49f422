package io.raceproof.redaction.redis;

import io.raceproof.protocol.event.Operation;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.Resp;

/** Passes an encoded Redis command through the hooks' redaction, outside any service. */
public final class RedisOperationScanner {
  private RedisOperationScanner() {}

  /** Only the listener of {@code redactor} receives a result. */
  public static void scanOperation(Redactor redactor, Operation operation) {
    RedisRedaction redaction =
        new RedisRedaction(redactor, RedisOperationScanner::parseInlineScript);
    RedisRequest request = RedisRequest.fromBytes(operation.request());
    redaction.redactRequest(request);
    if (!operation.response().isEmpty()) {
      redaction.redactReply(request, Resp.decodeValue(operation.response()));
    }
  }

  private static ScriptNames parseInlineScript(RedisCommand command) {
    int bodyIndex = RedisScripts.findBodyIndex(command);
    return bodyIndex < 0
        ? ScriptNames.NONE
        : ScriptNames.parseScript(command.getArgument(bodyIndex).toUtf8());
  }
}
