package io.raceproof.payload.serial;

import static io.raceproof.payload.SerializedObjects.serializeObject;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.KeyPattern;
import java.io.IOException;
import java.io.Serializable;
import java.math.BigDecimal;
import java.net.URL;
import java.net.URLClassLoader;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JavaSerializationTest {
  private static final Instant TIME = Instant.parse("2027-01-08T05:30:02.314Z");
  private static final Cart CART =
      new Cart(
          7,
          new BigDecimal("-12.50"),
          new HashMap<>(Map.of("mat", 2)),
          new ArrayList<>(
              List.of(
                  TIME, Date.from(TIME), LocalDateTime.of(2027, 1, 8, 5, 30), DayOfWeek.FRIDAY)));

  private record Cart(long id, BigDecimal total, Map<String, Integer> items, List<Object> times)
      implements Serializable {}

  @Test
  void rendersFieldsCollectionsAndTimes() throws IOException {
    assertThat(convertObject(CART))
        .isEqualTo(
            """
        {"id":7,"items":{"mat":2},"times":["2027-01-08T05:30:02.314Z","2027-01-08T05:30:02.314Z",\
        "2027-01-08T05:30:00","FRIDAY"],"total":-12.50}""");
  }

  @Test
  void rendersScalarsAsPlainText() throws IOException {
    assertThat(convertObject("cart:7")).isEqualTo("cart:7");
    assertThat(convertObject(7L)).isEqualTo("7");
  }

  @Test
  void aSerializedRedisKeyKeepsItsPattern() throws IOException {
    assertThat(
            KeyPattern.inferPattern(DisplayText.escapeBytes(Bytes.wrap(serializeObject("cart:7")))))
        .isEqualTo("cart:{} (serialized)");
  }

  @Test
  void namesAKeyWithoutTheLibrariesThatTheAgentLacks() throws Exception {
    URL[] classPath = {
      DisplayText.class.getProtectionDomain().getCodeSource().getLocation(),
      Bytes.class.getProtectionDomain().getCodeSource().getLocation()
    };
    try (URLClassLoader loader = new URLClassLoader(classPath, null)) {
      Class<?> bytesType = loader.loadClass(Bytes.class.getName());
      Object key =
          bytesType
              .getMethod("wrap", byte[].class)
              .invoke(null, (Object) serializeObject("cart:7"));

      assertThat(
              loader
                  .loadClass(DisplayText.class.getName())
                  .getMethod("escapeBytes", bytesType)
                  .invoke(null, key))
          .isEqualTo("cart:7 (serialized)");
    }
  }

  @Test
  void marksCycles() throws IOException {
    Object[] array = new Object[1];
    array[0] = array;

    assertThat(convertObject(array)).isEqualTo("[\"(cycle)\"]");
  }

  @Test
  void keepsAGraphThatExpandsExponentially() throws IOException {
    Object graph = "leaf";
    for (int depth = 0; depth < 50; depth++) {
      graph = new Object[] {graph, graph};
    }
    Bytes stream = Bytes.wrap(serializeObject(graph));

    assertThat(JavaSerialization.convertToJson(stream)).isSameAs(stream);
  }

  @Test
  void toleratesEveryTruncationAndBitFlip() throws IOException {
    byte[] stream = serializeObject(CART);
    for (int bit = 0; bit < stream.length * Byte.SIZE; bit++) {
      Bytes truncated = Bytes.wrap(Arrays.copyOf(stream, bit / Byte.SIZE));
      byte[] corrupted = stream.clone();
      corrupted[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

      assertThat(JavaSerialization.convertToJson(truncated)).isSameAs(truncated);
      assertThatNoException()
          .isThrownBy(() -> JavaSerialization.convertToJson(Bytes.wrap(corrupted)));
    }
  }

  private static String convertObject(Object value) throws IOException {
    return JavaSerialization.convertToJson(Bytes.wrap(serializeObject(value))).toUtf8();
  }
}
