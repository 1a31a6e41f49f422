package io.raceproof.redaction.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.redisson.client.codec.Codec;
import org.redisson.codec.Kryo5Codec;

class CodecStringsTest {
  private static final String CARD = "4111111111111111";

  private final Codec codec = new Kryo5Codec();

  @Test
  void redactsCardNumbersAndKeepsKryoValuesDecodable(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("redaction.key"), "key");
    Redactor redactor = Redactor.create(directory, List.of());
    byte[] encoded = encodeValue(new String[] {"1234", CARD, CARD, "ann"});

    byte[] redacted = CodecStrings.redactSegments(encoded, redactor::redactValue);

    String token = redactor.redactText(CARD);
    assertThat(token).isNotEqualTo(CARD);
    assertThat((String[]) codec.getValueDecoder().decode(Unpooled.wrappedBuffer(redacted), null))
        .containsExactly("1234", token, token, "ann");
  }

  @Test
  void decodesFieldNames() throws IOException {
    assertThat(
            Stream.of(
                Bytes.wrap(encodeValue("cvv")),
                Bytes.ofUtf8("\"cvv\""),
                Bytes.ofUtf8("\4>\3cvv"),
                Bytes.ofUtf8("cvv")))
        .map(CodecStrings::decodeName)
        .containsOnly("cvv");
  }

  private byte[] encodeValue(Object value) throws IOException {
    return ByteBufUtil.getBytes(codec.getValueEncoder().encode(value));
  }
}
