package shop;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.ToNumberPolicy;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.postgresql.util.PGobject;

/** A mutable JSON object. An absent field reads as 0, "" or an empty list. */
public final class Document extends LinkedHashMap<String, Object> {
  public interface Mutation {
    void apply(Document document) throws Exception;
  }

  private static final Gson JSON =
      new GsonBuilder().setObjectToNumberStrategy(ToNumberPolicy.LONG_OR_DOUBLE).create();

  /** Builds a document from {@code fields}: one map, or alternating names and values. */
  public static Document of(Object... fields) {
    Document document = new Document();
    if (fields.length == 1) {
      ((Map<?, ?>) fields[0]).forEach((name, value) -> document.put((String) name, value));
      return document;
    }
    for (int index = 0; index < fields.length; index += 2) {
      document.put((String) fields[index], fields[index + 1]);
    }
    return document;
  }

  public static Document parseJson(String json) {
    return json == null ? new Document() : JSON.fromJson(json, Document.class);
  }

  static Document fromRow(Map<String, Object> row) {
    Document document = of(row);
    document.replaceAll((name, value) -> convertColumn(value));
    return document;
  }

  private static Object convertColumn(Object value) {
    if (value instanceof Timestamp timestamp) {
      return timestamp.toInstant().toString();
    }
    return value instanceof PGobject json ? parseJson(json.getValue()) : value;
  }

  public String toJson() {
    return JSON.toJson(this);
  }

  public long getLong(String name) {
    return get(name) == null ? 0 : Long.parseLong(getString(name));
  }

  public String getString(String name) {
    return Objects.toString(get(name), "");
  }

  public List<?> getList(String name) {
    return (List<?>) getOrDefault(name, List.of());
  }

  public boolean hasStatus(String expected) {
    return expected.equals(get("status"));
  }

  public Document set(String name, Object value) {
    put(name, value);
    return this;
  }

  public Document incrementField(String name, long delta) {
    return set(name, getLong(name) + delta);
  }

  public Document appendElement(String name, Object element) {
    List<Object> elements = new ArrayList<>(getList(name));
    elements.add(element);
    return set(name, elements);
  }

  Document updateTimestamp() {
    return set("updatedAt", Instant.now().toString());
  }
}
