package io.raceproof.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.DecoderFuzzer;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Origin;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCodecTest {
  static List<Frame> listFrames() {
    return List.of(
        new Frame.Hello(new Origin(-1, "stock", "stock-1", "digest"), 5, 4000, "token"),
        new Frame.Welcome(List.of("a:1", "b:2")),
        new Frame.ClockProbe(7),
        new Frame.ClockReply(7, 9, 11),
        new Frame.BatchData(Bytes.ofUtf8("batch")),
        new Frame.Ack(300),
        new Frame.Ack(300, 1_800_000_000_000_000L),
        new Frame.Refused(300, 250, "disk full"),
        new Frame.Hello(new Origin(-1, "stock", "stock-1", "digest"), 5, 4000, "", "::2", true),
        new Frame.Sampling(100, 900, 400, 500),
        new Frame.FlowControl(true, 500),
        new Frame.CreditRequest(3, 4000, 50, new Frame.Backlog(9000, 200, 100_000), 70, 12),
        new Frame.Credit(4000),
        new Frame.Rejected("wrong token"));
  }

  @ParameterizedTest
  @MethodSource("listFrames")
  void frameRoundTripsAndItsMutationsFailCleanly(Frame frame) {
    ByteBuffer encoded = FrameCodec.encodeFrame(frame);
    byte[] body = new byte[FrameCodec.checkLength(encoded.getInt())];
    encoded.get(body);

    assertThat(FrameCodec.decodeBody(new ByteReader(Bytes.wrap(body)))).isEqualTo(frame);
    DecoderFuzzer.fuzzDecoder(
        Bytes.wrap(body), bytes -> FrameCodec.decodeBody(new ByteReader(Bytes.wrap(bytes))));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, FrameCodec.MAX_BODY_BYTES + 1})
  void lengthOutOfRangeIsRejected(int length) {
    assertThatThrownBy(() -> FrameCodec.checkLength(length))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("frame length " + length);
  }
}
