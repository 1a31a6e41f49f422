package com.woodvale.platform;

import com.woodvale.store.ClientLibrary;
import com.woodvale.util.Document;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The properties of a flow that vary with the seed. None changes whether the flow is correct.
 *
 * @param hopCount the number of services that {@link Shop#consultPeers} passes through
 */
public record Traits(
    int hopCount,
    ClientLibrary client,
    boolean logsSlowCommands,
    ValueEncoding encoding,
    KeyStyle keyStyle,
    ResponseStyle responseStyle,
    QueueKind queueKind,
    Bookkeeping bookkeeping,
    Naming naming,
    IdFormat idFormat,
    StampStyle stampStyle,
    Magnitude magnitude) {
  public static final Traits PLAIN =
      new Traits(
          0,
          ClientLibrary.JEDIS,
          false,
          ValueEncoding.JSON,
          KeyStyle.COLON,
          ResponseStyle.STATUS_CODE,
          QueueKind.LIST,
          Bookkeeping.NONE,
          Naming.PLAIN,
          IdFormat.NUMBER,
          StampStyle.NONE,
          Magnitude.TYPICAL);
  private static final int MAX_HOP_COUNT = 3;
  private static final List<String> ID_FIELDS = List.of("id", "order", "customer", "source");
  private static final String STAMP_FIELD = "write_stamp";

  public static Traits generate(RandomGenerator random) {
    return new Traits(
        random.nextInt(MAX_HOP_COUNT + 1),
        chooseValue(random, ClientLibrary.values()),
        random.nextBoolean(),
        chooseValue(random, ValueEncoding.values()),
        chooseValue(random, KeyStyle.values()),
        chooseValue(random, ResponseStyle.values()),
        chooseValue(random, QueueKind.values()),
        chooseValue(random, Bookkeeping.values()),
        chooseValue(random, Naming.values()),
        chooseValue(random, IdFormat.values()),
        chooseValue(random, StampStyle.values()),
        chooseValue(random, Magnitude.values()));
  }

  public String formatKey(String namespace, String noun, long id) {
    return idFormat == IdFormat.NUMBER
        ? keyStyle.formatKey(namespace, naming.rename(noun), id)
        : formatKey(namespace, noun, idFormat.formatId(id));
  }

  public String formatKey(String namespace, String noun, String id) {
    return keyStyle.formatKey(namespace, naming.rename(noun), id);
  }

  /** Converts a request, response or message to the form in which it is sent. */
  public Document encodeMessage(Document message) {
    Document encoded = message;
    for (String field : ID_FIELDS) {
      if (idFormat != IdFormat.NUMBER && message.hasNumber(field)) {
        encoded = encoded.with(field, idFormat.formatId(message.getLong(field)));
      }
    }
    return renameFields(encoded);
  }

  public Document decodeMessage(Document encoded) {
    Document message = renameFields(encoded);
    for (String field : ID_FIELDS) {
      if (idFormat != IdFormat.NUMBER && idFormat.isId(message.getText(field))) {
        message = message.with(field, idFormat.parseId(message.getText(field)));
      }
    }
    return message;
  }

  /** Serializes a document for the store, with a stamp that {@link #decodeValue} removes. */
  public String encodeValue(Document document) {
    return encoding.encode(
        renameFields(
            stampStyle == StampStyle.NONE
                ? document
                : document.with(STAMP_FIELD, stampStyle.createStamp())));
  }

  public Document decodeValue(String value) {
    return renameFields(encoding.decode(value)).without(STAMP_FIELD);
  }

  private Document renameFields(Document document) {
    return naming == Naming.PLAIN ? document : document.renameFields(naming::rename);
  }

  private static <T> T chooseValue(RandomGenerator random, T[] values) {
    return values[random.nextInt(values.length)];
  }
}
