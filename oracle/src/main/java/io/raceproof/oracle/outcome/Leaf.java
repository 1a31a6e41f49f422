package io.raceproof.oracle.outcome;

import io.raceproof.payload.DisplayText;
import io.raceproof.payload.Document;
import io.raceproof.payload.Documents;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.run.StoredValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * One value inside a key or message.
 *
 * @param field a hash field, column or member; empty for none
 * @param path the position inside a document
 * @param element whether {@code value} is one element of a collection, whose order is ignored
 */
public record Leaf(String field, String path, String value, boolean element) {
  public static final String TTL_PATH = "time to live in ms";

  public static List<Leaf> listAll(StoredValue value) {
    return listConverted(value, UnaryOperator.identity());
  }

  static List<Leaf> listAll(String field, Bytes content) {
    List<Leaf> leaves = new ArrayList<>();
    if (!content.isEmpty()) {
      addLeaves(field, "", Documents.parseDocument(content), leaves);
    }
    return leaves;
  }

  /** As {@link #listAll(StoredValue)}, but the index of an array's element is part of its path. */
  public static List<Leaf> listIndexed(StoredValue value) {
    return listConverted(value, Leaf::indexElements);
  }

  private static Document indexElements(Document document) {
    Map<String, Document> children = new LinkedHashMap<>();
    if (document instanceof Document.Fields fields) {
      fields.fields().forEach((name, child) -> children.put(name, indexElements(child)));
    } else if (document instanceof Document.Elements elements) {
      elements
          .elements()
          .forEach(child -> children.put(Integer.toString(children.size()), indexElements(child)));
    } else {
      return document;
    }
    return new Document.Fields(children);
  }

  private static List<Leaf> listConverted(StoredValue value, UnaryOperator<Document> conversion) {
    List<Leaf> leaves = new ArrayList<>();
    for (StoredValue.Element element : value.elements()) {
      Document document = conversion.apply(Documents.parseDocument(element.value()));
      addLeaves(
          DisplayText.escapeBytes(element.name()),
          "",
          value.shape() == StoredValue.Shape.SEQUENCE
              ? new Document.Elements(List.of(document))
              : document,
          leaves);
    }
    return leaves;
  }

  public String getName() {
    return field.isEmpty() || path.isEmpty() ? field + path : field + "." + path;
  }

  static String renderAll(List<Leaf> leaves) {
    return leaves.stream().map(Leaf::renderText).sorted().collect(Collectors.joining(", "));
  }

  String renderText() {
    return getName().isEmpty() ? value : getName() + "=" + value;
  }

  private static void addLeaves(String field, String path, Document document, List<Leaf> leaves) {
    if (document instanceof Document.Fields fields) {
      fields
          .fields()
          .forEach(
              (name, child) ->
                  addLeaves(field, path.isEmpty() ? name : path + "." + name, child, leaves));
    } else if (document instanceof Document.Elements elements) {
      elements
          .elements()
          .forEach(child -> leaves.add(new Leaf(field, path, renderDocument(child), true)));
    } else {
      leaves.add(new Leaf(field, path, ((Document.Text) document).text(), false));
    }
  }

  private static String renderDocument(Document document) {
    List<Leaf> leaves = new ArrayList<>();
    addLeaves("", "", document, leaves);
    return document instanceof Document.Text text ? text.text() : "{" + renderAll(leaves) + "}";
  }
}
