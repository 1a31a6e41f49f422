package io.raceproof.agent.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.redaction.Redactor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EncodedBodiesTest {
  private Redactor redactor;

  @BeforeEach
  void createRedactor(@TempDir Path credentials) throws IOException {
    Files.writeString(credentials.resolve("redaction.key"), "key\r\n");
    redactor = Redactor.create(credentials, List.of());
  }

  @Test
  void redactsInsideGzip() throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(body)) {
      output.write("card 4111111111111111".getBytes(UTF_8));
    }
    byte[] redacted = EncodedBodies.redact(body.toByteArray(), "gzip", redactor);

    assertThat(new GZIPInputStream(new ByteArrayInputStream(redacted)))
        .hasContent(redactor.redactText("card 4111111111111111"));
  }

  @Test
  void withholdsABodyInAnUnknownEncoding() {
    assertThat(EncodedBodies.redact(new byte[] {1, 2, 3}, "br", redactor)).isNull();
  }
}
