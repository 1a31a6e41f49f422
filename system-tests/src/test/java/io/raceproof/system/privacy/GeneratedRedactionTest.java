package io.raceproof.system.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.privacy.Sample;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratedRedactionTest {
  private static final int DOCUMENT_COUNT = Integer.getInteger("test.document.count", 2000);

  private Redactor redactor;

  @BeforeEach
  void createRedactor(@TempDir Path directory) throws IOException {
    redactor =
        Redactor.create(
            Files.writeString(directory.resolve("redaction.key"), "k").getParent(), List.of());
  }

  @Test
  void removesEverySecretAndKeepsEveryMeasure() throws IOException {
    for (int seed = 0; seed < DOCUMENT_COUNT; seed++) {
      DocumentGenerator generator = new DocumentGenerator(seed);
      byte[] document = generator.createDocument(1 + seed % 3);

      byte[] redacted = redactor.createForRequest("POST", "/").redactValue(document);

      DecodedText decoded = new DecodedText().addContent(redacted);
      assertThat(new DecodedText().addContent(document).findValues(generator.secrets)).isNotEmpty();
      assertThat(decoded.findValues(generator.secrets))
          .as("seed %d: %s", seed, Bytes.wrap(redacted).toUtf8())
          .isEmpty();
      assertThat(decoded.findValues(generator.measures))
          .as("seed %d: %s", seed, Bytes.wrap(redacted).toUtf8())
          .isEqualTo(generator.measures);
    }
  }

  @Test
  void replacesOnlyTheSampleValuesThatMustBeHidden() throws IOException {
    for (Sample sample : Sample.readSamples().stream().filter(Sample::isDocument).toList()) {
      byte[] document = sample.encodeDocument();
      List<String> value = List.of(sample.value());

      byte[] redacted = redactor.createForRequest("POST", "/").redactValue(document);

      assertThat(new DecodedText().addContent(document).findValues(value)).isEqualTo(value);
      assertThat(redacted).as("%s", sample).isNotEmpty();
      assertThat(new DecodedText().addContent(redacted).findValues(value))
          .as("%s", sample)
          .isEqualTo(sample.expectation().equals("hide") ? List.of() : value);
      for (int length = 0; length < document.length; length++) {
        assertThat(redactor.redactValue(Arrays.copyOf(document, length))).isNotNull();
      }
    }
  }

  @Test
  void acceptsCorruptedDocumentsAndLeavesThemUnmodified() throws IOException {
    Random random = new Random(1);
    for (int seed = 0; seed < 10 * DOCUMENT_COUNT; seed++) {
      byte[] document = new DocumentGenerator(seed).createDocument(2);
      document[random.nextInt(document.length)] = document[random.nextInt(document.length)];
      byte[] corrupted =
          Arrays.copyOfRange(document, seed % 2, 1 + random.nextInt(document.length));
      byte[] input = corrupted.clone();

      assertThat(redactor.createForRequest("POST", "/").redactValue(input)).isNotNull();
      assertThat(input).isEqualTo(corrupted);
    }
  }
}
