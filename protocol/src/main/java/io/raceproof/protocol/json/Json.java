package io.raceproof.protocol.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.UTF8JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.EnumNamingStrategies;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.witness.SampleGroups;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;

/**
 * The JSON form of records: components only, snake_case names and enums, base64 bytes and RFC 3339
 * times. Unknown fields are ignored, so that nodes of adjacent versions interoperate. The agent
 * does not ship this package.
 */
public final class Json {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
          .disable(
              SerializationFeature.WRITE_DATES_AS_TIMESTAMPS,
              SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS,
              SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          // Stored witnesses have no sample groups, and keep the bytes of earlier releases.
          .withConfigOverride(
              SampleGroups.class,
              override ->
                  override.setIncludeAsProperty(
                      JsonInclude.Value.empty().withValueInclusion(JsonInclude.Include.NON_NULL)))
          .addModule(new JavaTimeModule())
          .addModule(
              new SimpleModule()
                  .setSerializerModifier(new RecordComponentFilter())
                  .addSerializer(Bytes.class, new BytesSerializer())
                  .addDeserializer(Bytes.class, new BytesDeserializer())
                  .addSerializer(StepPath.class, ToStringSerializer.instance))
          .build();

  private Json() {}

  /** Returns the JSON name of {@code constant}, such as {@code lost_update}. */
  public static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static byte[] encodeValue(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Decodes {@code json}, or throws {@link FormatException}. */
  public static <T> T decodeValue(byte[] json, Class<T> type) {
    try {
      T value = MAPPER.readValue(json, type);
      if (value == null) {
        throw new FormatException("expected " + type.getSimpleName() + ", found null");
      }
      return value;
    } catch (IOException e) {
      throw new FormatException("malformed " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  /** The JDK's encoder gives the same text as Jackson's, with vector instructions. */
  static void writeBase64(Bytes value, JsonGenerator generator) throws IOException {
    if (generator instanceof UTF8JsonGenerator) {
      byte[] text = Base64.getEncoder().encode(value.unwrap());
      generator.writeRawUTF8String(text, 0, text.length);
    } else {
      generator.writeBinary(value.unwrap());
    }
  }

  /** Omits a record's derived getters. */
  private static final class RecordComponentFilter extends BeanSerializerModifier {
    private static final long serialVersionUID = 1L;

    @Override
    public List<BeanPropertyWriter> changeProperties(
        SerializationConfig config,
        BeanDescription description,
        List<BeanPropertyWriter> properties) {
      RecordComponent[] components = description.getBeanClass().getRecordComponents();
      if (components != null) {
        List<String> names = Arrays.stream(components).map(RecordComponent::getName).toList();
        properties.removeIf(property -> !names.contains(property.getMember().getName()));
      }
      return properties;
    }
  }

  private static final class BytesSerializer extends JsonSerializer<Bytes> {
    @Override
    public void serialize(Bytes value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      if (provider.getAttribute(SharedValueJson.WriteTable.class)
          instanceof SharedValueJson.WriteTable table) {
        table.writeBytes(value, generator);
      } else {
        writeBase64(value, generator);
      }
    }
  }

  private static final class BytesDeserializer extends JsonDeserializer<Bytes> {
    @Override
    public Bytes deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      if (parser.currentToken() == JsonToken.VALUE_NUMBER_INT
          && context.getAttribute(SharedValueJson.ReadTable.class)
              instanceof SharedValueJson.ReadTable table
          && parser.getIntValue() >= 0
          && parser.getIntValue() < table.values().size()) {
        return table.values().get(parser.getIntValue());
      }
      return Bytes.wrap(parser.getBinaryValue());
    }
  }
}
