package io.raceproof.replay.minimize;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.raceproof.payload.Document;
import io.raceproof.payload.Documents;
import io.raceproof.payload.format.Base64Format;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.json.Json;
import io.raceproof.stores.api.ValueRewriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Renders all of a bundle as JSON in which no recorded value is still encoded. */
public final class BundleContent {
  /** Base64 of JSON, also after a delimiter that is in the alphabet, as in a path. */
  private static final Pattern EMBEDDED_JSON = Pattern.compile("\\beyJ[\\w-]{9,}");

  /** Other Base64 that no format unwraps, such as a form's. */
  private static final Pattern BASE64_RUN = Pattern.compile("[\\w+/-]{12,}={0,2}");

  private BundleContent() {}

  private record DecodedEvent(
      EventKind kind,
      String instanceId,
      Site site,
      Protocol protocol,
      String target,
      List<?> request,
      List<?> response) {}

  public static String renderBundle(Bundle bundle) throws IOException {
    SimpleModule module = new SimpleModule();
    addConversion(module, Event.class, BundleContent::decodeEvent);
    addConversion(module, Bytes.class, BundleContent::decodeBytes);
    return Json.MAPPER
        .copy()
        .registerModule(module)
        .writerWithDefaultPrettyPrinter()
        .writeValueAsString(bundle);
  }

  private static <T> void addConversion(
      SimpleModule module, Class<T> type, Function<T, Object> conversion) {
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator generator, SerializerProvider provider)
              throws IOException {
            provider.defaultSerializeValue(conversion.apply(value), generator);
          }
        });
  }

  private static DecodedEvent decodeEvent(Event event) {
    PartCollector request = new PartCollector(new ArrayList<>());
    PartCollector response = new PartCollector(new ArrayList<>());
    Operation operation = OperationRewriting.rewriteOperation(event, request, response);
    return new DecodedEvent(
        event.kind(),
        event.origin().instanceId(),
        event.site(),
        operation.protocol(),
        operation.target(),
        event.kind() == EventKind.VALUES
            ? ConsumedValue.decodeAll(operation.request())
            : request.parts,
        response.parts);
  }

  static Object decodeBytes(Bytes content) {
    return convertDocument(Documents.parseDocument(content));
  }

  private static Object convertDocument(Document document) {
    if (document instanceof Document.Fields object) {
      Map<String, Object> fields = new LinkedHashMap<>();
      object.fields().forEach((name, value) -> fields.put(name, convertDocument(value)));
      return fields;
    } else if (document instanceof Document.Elements array) {
      return array.elements().stream().map(BundleContent::convertDocument).toList();
    }
    String text = ((Document.Text) document).text();
    List<Object> embedded =
        Stream.of(EMBEDDED_JSON, BASE64_RUN)
            .flatMap(pattern -> pattern.matcher(text).results())
            .map(match -> match.group().getBytes(StandardCharsets.US_ASCII))
            .filter(run -> Base64Format.startsReadableContent(run, 0))
            .flatMap(run -> Stream.ofNullable(Base64Format.decodeText(run, 0, run.length)))
            .map(content -> decodeBytes(Bytes.wrap(content)))
            .distinct()
            .toList();
    return embedded.isEmpty() ? text : Map.of(text, embedded);
  }

  private record PartCollector(List<Object> parts) implements ValueRewriter {
    @Override
    public Bytes rewriteValue(String name, Bytes value) {
      parts.add(Map.of(name, value));
      return value;
    }

    @Override
    public Bytes rewriteName(Bytes name) {
      parts.add(name);
      return name;
    }

    @Override
    public void visitSyntax(String text) {
      parts.add(text);
    }
  }
}
