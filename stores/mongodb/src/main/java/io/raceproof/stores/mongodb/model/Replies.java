package io.raceproof.stores.mongodb.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The recorded form of replies. It omits times, cursor ids, and error messages, which quote data.
 * All returned documents are in the field {@link #DOCUMENTS}.
 */
public final class Replies {
  public static final String DOCUMENTS = "documents";

  /** Set if the cursor has further documents. */
  public static final String MORE = "more";

  /** Set if the result was not recorded. */
  public static final String OMITTED = "omitted";

  public static final Document OMITTED_REPLY = Document.of(OMITTED, Scalar.TRUE);

  private static final Set<String> ERROR_FIELDS = Set.of("index", "code", "codeName", "keyValue");
  private static final Set<String> RESULT_FIELDS =
      Set.of(
          "cursor",
          "n",
          "nModified",
          "upserted",
          "values",
          "value",
          "lastErrorObject",
          "writeErrors",
          "code",
          "codeName",
          "keyValue");

  private Replies() {}

  /** Returns the cursor that the reply {@code body} leaves open, or 0. */
  public static long readCursorId(byte[] body) {
    BsonReader reader = new BsonReader(body);
    int cursorOffset = body.length == 0 ? -1 : reader.findField(0, "cursor".getBytes(UTF_8));
    return cursorOffset < 0
        ? 0
        : reader.readLong(reader.findField(cursorOffset, "id".getBytes(UTF_8)));
  }

  /** {@code body} starts with the reply's BSON document. */
  public static Document decodeReply(byte[] body) {
    Map<String, Value> fields = new BsonReader(body).readFields(0, RESULT_FIELDS::contains);
    if (fields.remove("cursor") instanceof Document cursor) {
      if (cursor.hasField("postBatchResumeToken")) {
        return OMITTED_REPLY;
      }
      fields.put(
          DOCUMENTS,
          new ValueList(
              cursor.listDocuments(cursor.hasField("firstBatch") ? "firstBatch" : "nextBatch")));
      if (!cursor.getText("id").equals("0")) {
        fields.put(MORE, Scalar.TRUE);
      }
    }
    if (fields.remove("lastErrorObject") instanceof Document modification) {
      fields.put("n", Scalar.of((int) modification.getNumber("n")));
      Value id = modification.findValue("upserted");
      if (id != null) {
        fields.put(
            "upserted",
            new ValueList(List.of(Document.of("index", Scalar.of(0)).withField(Document.ID, id))));
      }
      fields.put(
          DOCUMENTS,
          new ValueList(
              fields.remove("value") instanceof Document document ? List.of(document) : List.of()));
    }
    if (fields.containsKey("writeErrors")) {
      List<Document> errors = new Document(fields).listDocuments("writeErrors");
      fields.put(
          "writeErrors",
          new ValueList(
              errors.stream().map(error -> error.selectFields(ERROR_FIELDS::contains)).toList()));
    }
    return new Document(fields);
  }
}
