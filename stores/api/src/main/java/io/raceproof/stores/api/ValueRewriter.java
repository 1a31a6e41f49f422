package io.raceproof.stores.api;

import io.raceproof.protocol.codec.Bytes;

/** Receives the decoded parts of a recorded request or response, and may replace its data. */
public interface ValueRewriter {
  /** Returns the replacement of a key, body or value. {@code name} is its column, field or role. */
  Bytes rewriteValue(String name, Bytes value);

  /** Returns the replacement of a name that may be data, such as a hash field. */
  Bytes rewriteName(Bytes name);

  /** Receives text that comes from code, such as a statement, a script or a column's name. */
  void visitSyntax(String text);

  default String rewriteText(String name, String value) {
    return rewriteValue(name, Bytes.ofUtf8(value)).toUtf8();
  }
}
