package io.raceproof.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void encodesOnlyRecordComponents() {
    var request =
        new RecordedRequest(
            "GET", "/a?b", List.of(), new HttpBody(HttpBody.Capture.AT_CALLEE, Bytes.ofUtf8("hi")));
    byte[] json = Json.encodeValue(request);
    assertThat(Bytes.wrap(json).toUtf8())
        .isEqualTo(
            """
        {"method":"GET","uri":"/a?b","headers":[],"body":{"capture":"at_callee","content":"aGk="}}""");
    assertThat(Json.decodeValue(json, RecordedRequest.class)).isEqualTo(request);
  }

  @Test
  void roundTripsLabelsAndVerdicts() {
    var label = new Label(StepPath.of(3, 200), List.of(StepPath.ROOT, StepPath.of(1)), true);
    assertThat(Json.decodeValue(Json.encodeValue(label), Label.class)).isEqualTo(label);
    Verdict verdict = new Verdict.Inconclusive("reason", "remedy");
    assertThat(Json.decodeValue(Json.encodeValue(verdict), Verdict.class)).isEqualTo(verdict);
  }

  @Test
  void namesTheTypeOfMalformedInput() {
    assertThatThrownBy(() -> Json.decodeValue(Bytes.ofUtf8("{").unwrap(), Label.class))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("malformed Label");
  }
}
