package com.woodvale.platform;

import com.woodvale.util.Document;
import com.woodvale.util.Http;
import java.util.UUID;

/** How a flow maps a handler's result to an HTTP response. */
public enum ResponseStyle {
  /** A refusal has status 409. */
  STATUS_CODE,
  /** Every response has status 200. */
  ALWAYS_OK,
  /** Every response has status 200, a result code, a random request id and a timestamp. */
  ENVELOPE;

  public Http.Response buildResponse(Document result) {
    return switch (this) {
      case STATUS_CODE -> new Http.Response(result.isAccepted() ? 200 : 409, result);
      case ALWAYS_OK -> new Http.Response(200, result);
      case ENVELOPE ->
          new Http.Response(
              200,
              result
                  .with("code", result.isAccepted() ? 0 : 1)
                  .with("request_id", UUID.randomUUID().toString())
                  .with("served_at", System.currentTimeMillis()));
    };
  }
}
