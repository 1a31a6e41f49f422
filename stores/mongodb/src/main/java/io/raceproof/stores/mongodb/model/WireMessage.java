package io.raceproof.stores.mongodb.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.codec.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A command as a driver sends it. The constructor reads only its name and namespace.
 *
 * <pre>
 * 0: length, 4: request id, 8: response id, 12: operation code, 16: flags
 * 20: 0 and the command's document
 * then any number of: 1, length, field name, documents
 * </pre>
 */
public final class WireMessage {
  public static final int OP_MSG = 2013;
  public static final int BODY_OFFSET = 21;

  private static final int OPERATION_CODE_OFFSET = 12;
  private static final byte[] DATABASE_FIELD = "$db".getBytes(UTF_8);
  private static final byte[] AUTOCOMMIT_FIELD = "autocommit".getBytes(UTF_8);
  private static final byte[] START_FIELD = "startTransaction".getBytes(UTF_8);
  private static final byte[] CURSOR_COLLECTION_FIELD = "collection".getBytes(UTF_8);

  /** The fields that concern the session or the transport, and not the data. */
  private static final Set<String> ENVELOPE_FIELDS =
      Set.of(
          "$db",
          "$clusterTime",
          "$readPreference",
          "readConcern",
          "writeConcern",
          "comment",
          "maxTimeMS",
          "apiVersion",
          "apiStrict",
          "apiDeprecationErrors",
          "recoveryToken",
          "startTransaction",
          "$traceparent");

  private final BsonReader reader;
  private final int length;
  private final String name;
  private final Namespace namespace;

  private WireMessage(BsonReader reader, byte[] bytes) {
    this.reader = reader;
    length = bytes.length;
    int typeOffset = BODY_OFFSET + Integer.BYTES;
    int nameEnd = reader.findNameEnd(typeOffset + 1);
    name = reader.readText(typeOffset + 1, nameEnd);
    int collectionOffset = bytes[typeOffset] == BsonType.STRING ? nameEnd + 1 : -1;
    if (name.equals(MongoCommand.GET_MORE)) {
      collectionOffset = reader.findField(BODY_OFFSET, CURSOR_COLLECTION_FIELD);
    }
    namespace =
        new Namespace(
            reader.readString(reader.findField(BODY_OFFSET, DATABASE_FIELD)),
            reader.readString(collectionOffset));
  }

  /** Returns null for the message format of servers before 3.6. */
  public static @Nullable WireMessage parseHead(byte[] bytes) {
    BsonReader reader = new BsonReader(bytes);
    return reader.readInt(OPERATION_CODE_OFFSET) == OP_MSG ? new WireMessage(reader, bytes) : null;
  }

  public String getName() {
    return name;
  }

  public Namespace getNamespace() {
    return namespace;
  }

  public boolean isInTransaction() {
    return reader.findField(BODY_OFFSET, AUTOCOMMIT_FIELD) >= 0;
  }

  public boolean startsTransaction() {
    return reader.findField(BODY_OFFSET, START_FIELD) >= 0;
  }

  /** Returns the cursor that a {@code getMore} continues, or else 0. */
  public long getCursorId() {
    return name.equals(MongoCommand.GET_MORE)
        ? reader.readLong(reader.findField(BODY_OFFSET, name.getBytes(UTF_8)))
        : 0;
  }

  public int getLength() {
    return length;
  }

  /**
   * A decoded command.
   *
   * @param command starts with the command's name and its collection
   * @param transaction equal for the commands of one transaction; empty outside any
   */
  public record Content(Document command, String transaction) {}

  public Content decodeContent() {
    Map<String, Value> fields =
        reader.readFields(BODY_OFFSET, field -> !ENVELOPE_FIELDS.contains(field));
    Value session = fields.remove("lsid");
    Value number = fields.remove("txnNumber");
    // A retryable write has a session and a number too.
    String transaction =
        fields.remove("autocommit") != null && session != null && number != null
            ? Long.toHexString(Hashing.hashText(session.toPlainText())) + "-" + number.toPlainText()
            : "";
    fields.put(name, Scalar.of(namespace.collection()));
    if (name.equals(MongoCommand.GET_MORE)) {
      fields.remove("collection");
    }
    for (int offset = BODY_OFFSET + reader.readInt(BODY_OFFSET); offset < length; ) {
      int end = offset + 1 + reader.readInt(offset + 1);
      int nameStart = offset + 1 + Integer.BYTES;
      int nameEnd = reader.findNameEnd(nameStart);
      List<Document> documents = new ArrayList<>();
      for (offset = nameEnd + 1; offset < end; offset += reader.readInt(offset)) {
        documents.add(reader.readDocument(offset));
      }
      fields.put(reader.readText(nameStart, nameEnd), new ValueList(documents));
    }
    return new Content(new Document(fields), transaction);
  }
}
