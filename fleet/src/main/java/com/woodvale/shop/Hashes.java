package com.woodvale.shop;

import com.woodvale.util.Document;
import java.util.List;

/** Converts Redis hashes. */
final class Hashes {
  private Hashes() {}

  /** Converts an HGETALL reply, in which fields and values alternate. */
  static Document toDocument(List<String> reply) {
    Document document = Document.EMPTY;
    for (int index = 0; index < reply.size(); index += 2) {
      document = document.with(reply.get(index), reply.get(index + 1));
    }
    return document;
  }
}
