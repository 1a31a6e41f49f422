package io.raceproof.server.security;

import io.raceproof.protocol.json.Json;

/** Who presents a token. Each kind has its own file in a credentials directory. */
public enum TokenKind {
  EMITTER,
  READER,
  ADMIN,
  PEER;

  String getFileName() {
    return Json.formatEnum(this) + ".token";
  }
}
