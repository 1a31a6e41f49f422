package com.woodvale.platform;

import com.woodvale.util.Document;
import com.woodvale.util.Http;

/** How a flow maps a handler's result to an HTTP response. */
public enum ResponseStyle {
  STATUS_CODE(200, 409),
  ALWAYS_OK(200, 200),
  /** Every response has a result code, a generated request id and a timestamp. */
  ENVELOPE(200, 200),
  CREATED_OR_UNPROCESSABLE(201, 422),
  ACCEPTED_OR_UNAVAILABLE(202, 503);

  private final int acceptanceStatus;
  private final int refusalStatus;

  ResponseStyle(int acceptanceStatus, int refusalStatus) {
    this.acceptanceStatus = acceptanceStatus;
    this.refusalStatus = refusalStatus;
  }

  public Http.Response buildResponse(Document result, Traits traits) {
    Document body =
        this == ENVELOPE
            ? result
                .with("code", result.isAccepted() ? 0 : 1)
                .with("request_id", traits.stampStyle().createStamp())
                .with("served_at", System.currentTimeMillis())
            : result;
    return new Http.Response(
        result.isAccepted() ? acceptanceStatus : refusalStatus, traits.encodeMessage(body));
  }
}
