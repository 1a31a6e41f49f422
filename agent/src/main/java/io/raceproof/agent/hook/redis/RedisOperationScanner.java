package io.raceproof.agent.hook.redis;

import io.raceproof.agent.redact.Redactor;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.Resp;

/** Passes an encoded Redis command through the hooks' redaction, outside any service. */
public final class RedisOperationScanner {
  private RedisOperationScanner() {}

  /** Only the listener of {@code redactor} receives a result. */
  public static void scanOperation(Redactor redactor, Operation operation) {
    RedisRedaction redaction = new RedisRedaction(redactor);
    RedisRequest request = RedisRequest.fromBytes(operation.request());
    redaction.redactRequest(request);
    if (!operation.response().isEmpty()) {
      redaction.redactReply(request, Resp.decodeValue(operation.response()));
    }
  }
}
