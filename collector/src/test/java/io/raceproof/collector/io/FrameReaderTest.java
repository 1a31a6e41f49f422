package io.raceproof.collector.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.raceproof.protocol.codec.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameReaderTest {
  private static final int FRAME_BYTES = 8 << 20;

  private static final class RecordingReader extends FrameReader {
    final List<byte[]> bodies = new ArrayList<>();

    @Override
    protected int getMaxBodyBytes() {
      return FRAME_BYTES;
    }

    @Override
    protected void handleBody(ByteReader body) {
      bodies.add(
          Arrays.copyOfRange(body.array(), body.position(), body.position() + body.remaining()));
    }
  }

  @Test
  void bufferGrowsWithTheBytesThatArrive() {
    RecordingReader reader = new RecordingReader();
    EmbeddedChannel channel = new EmbeddedChannel(reader);
    byte[] body = new byte[FRAME_BYTES];
    new Random(1).nextBytes(body);

    channel.writeInbound(Unpooled.copyInt(FRAME_BYTES));
    assertThat(reader.getBufferBytes()).isLessThanOrEqualTo(FrameReader.SMALL_FRAME_BYTES);
    for (int offset = 0; offset < FRAME_BYTES; offset += 50_000) {
      channel.writeInbound(
          Unpooled.wrappedBuffer(body, offset, Math.min(50_000, FRAME_BYTES - offset)));
    }
    assertThat(reader.bodies).containsExactly(body);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000, 70_000, 500_000})
  void framesSurviveAnySplitOfTheStream(int readBytes) {
    Random random = new Random(1);
    List<byte[]> bodies = new ArrayList<>();
    ByteBuf stream = Unpooled.buffer();
    int limit = FrameReader.SMALL_FRAME_BYTES;
    for (int length : List.of(1, 900, limit, 3, limit + 1, 20_000, 1)) {
      byte[] body = new byte[length];
      random.nextBytes(body);
      bodies.add(body);
      stream.writeInt(length).writeBytes(body);
    }
    RecordingReader reader = new RecordingReader();
    EmbeddedChannel channel = new EmbeddedChannel(reader);

    while (stream.isReadable()) {
      channel.writeInbound(stream.readRetainedSlice(Math.min(readBytes, stream.readableBytes())));
    }

    assertThat(reader.bodies).containsExactlyElementsOf(bodies);
  }

  @Test
  void budgetRefusesOnlyLargeFramesAndOnlyWhileOthersHoldIt() {
    FrameBudget budget = new FrameBudget(3L * FRAME_BYTES);
    List<RecordingReader> holders = Stream.generate(RecordingReader::new).limit(3).toList();
    assertThat(holders).allMatch(holder -> budget.tryHold(holder, FRAME_BYTES));

    RecordingReader added = new RecordingReader();
    assertThat(budget.tryHold(added, FRAME_BYTES)).isFalse();
    assertThat(budget.tryHold(added, FrameReader.SMALL_FRAME_BYTES)).isTrue();
    budget.releaseBuffer(holders.get(0));
    assertThat(budget.tryHold(added, FRAME_BYTES)).isTrue();
  }
}
