package io.raceproof.stores.mongodb.model;

import io.raceproof.protocol.codec.Bytes;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * What decides whether a collection accepts a write, and how long it keeps a document.
 *
 * @param options those of the {@code create} command
 * @param indexes the specifications of the unique and the TTL indexes, without that of {@code _id}
 */
public record CollectionSchema(Document options, List<Document> indexes) {
  private static final String TTL_OPTION = "expireAfterSeconds";
  private static final String VIEW_OPTION = "viewOn";
  private static final Set<String> INDEX_FIELDS =
      Set.of("key", "name", "unique", "sparse", "partialFilterExpression", "collation", TTL_OPTION);

  /**
   * Reads the schema of {@code collection}. {@code server} runs a command in its database, and
   * throws an {@link IllegalStateException} if that is refused.
   */
  public static CollectionSchema readSchema(String collection, UnaryOperator<Document> server) {
    try {
      return querySchema(collection, server);
    } catch (IllegalStateException refused) {
      // listIndexes fails if the collection was dropped or renamed after listCollections.
      return querySchema(collection, server);
    }
  }

  private static CollectionSchema querySchema(String collection, UnaryOperator<Document> server) {
    List<Document> entries =
        server
            .apply(
                Document.of("listCollections", Scalar.of(1))
                    .withField("filter", Document.of("name", collection)))
            .getDocument("cursor")
            .listDocuments("firstBatch");
    if (entries.isEmpty()) {
      return new CollectionSchema(Document.EMPTY, List.of());
    }
    Document options = entries.get(0).getDocument("options");
    if (options.hasField(VIEW_OPTION)) {
      // A view has no indexes, and its pipeline may hold values that nothing would redact.
      return new CollectionSchema(options.selectFields(VIEW_OPTION::equals), List.of());
    }
    // A collection has at most 64 indexes, so the first batch holds all.
    return new CollectionSchema(
        options,
        server
            .apply(Document.of("listIndexes", collection))
            .getDocument("cursor")
            .listDocuments("firstBatch")
            .stream()
            .filter(index -> index.isSet("unique") || index.hasField(TTL_OPTION))
            .map(index -> index.selectFields(INDEX_FIELDS::contains))
            .toList());
  }

  /**
   * Returns the collection or view on which a view is defined, or an empty text for a collection.
   */
  public String getViewSource() {
    return options.getText(VIEW_OPTION);
  }

  /** As {@link #getViewSource}, for {@code encoded}, which may be empty. Decodes only a view's. */
  public static String findViewSource(Bytes encoded) {
    return encoded.toUtf8().contains(VIEW_OPTION) ? fromBytes(encoded).getViewSource() : "";
  }

  /** Returns the field paths of each unique index. */
  public List<Set<String>> listUniqueKeys() {
    return indexes.stream()
        .filter(index -> index.isSet("unique"))
        .map(index -> index.getDocument("key").fields().keySet())
        .toList();
  }

  /** Returns when a TTL index deletes {@code document}, if one does. */
  public Optional<Instant> findExpiry(Document document) {
    return indexes.stream()
        .filter(index -> index.hasField(TTL_OPTION) && !index.hasField("partialFilterExpression"))
        .flatMap(
            index ->
                document.listValuesAt(index.getDocument("key").getFirstName()).stream()
                    .filter(
                        value ->
                            value instanceof Scalar scalar && scalar.type() == Scalar.Type.DATE)
                    .map(
                        date ->
                            Instant.parse(date.toPlainText())
                                .plusSeconds(index.getNumber(TTL_OPTION))))
        .min(Comparator.naturalOrder());
  }

  public Bytes toBytes() {
    return JsonCodec.encodeValue(
        Document.of("options", options).withField("indexes", new ValueList(indexes)));
  }

  public static CollectionSchema fromBytes(Bytes bytes) {
    Document schema = JsonCodec.decodeDocument(bytes);
    return new CollectionSchema(schema.getDocument("options"), schema.listDocuments("indexes"));
  }
}
