package com.woodvale.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.UUID;

/** How a flow names its keys. In every style the namespace is a whole word of the key. */
public enum KeyStyle {
  COLON,
  DOTTED_HEX,
  PATH_UUID,
  HASH_TAG,
  PREFIXED_ID;

  public String formatKey(String namespace, String noun, long id) {
    String idText =
        switch (this) {
          case COLON, HASH_TAG, PREFIXED_ID -> Long.toString(id);
          case DOTTED_HEX -> HexFormat.of().toHexDigits(id * 0x9E3779B97F4A7C15L);
          case PATH_UUID -> UUID.nameUUIDFromBytes(Long.toString(id).getBytes(UTF_8)).toString();
        };
    return formatKey(namespace, noun, idText);
  }

  public String formatKey(String namespace, String noun, String id) {
    return switch (this) {
      case COLON -> namespace + ":" + noun + ":" + id;
      case DOTTED_HEX -> noun + "." + namespace + "." + id;
      case PATH_UUID -> namespace + "/" + id + "/" + noun;
      case HASH_TAG -> "wv:" + namespace + ":{" + id + "}:" + noun;
      case PREFIXED_ID -> namespace + "_" + noun + "_WV-" + id;
    };
  }
}
