package io.raceproof.collector.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
  private static final int FRAME_BYTES = 8 << 20;

  private static final class RecordingReader extends FrameReader {
    final List<byte[]> bodies = new ArrayList<>();

    @Override
    protected int getMaxBodyBytes() {
      return FRAME_BYTES;
    }

    @Override
    protected void handleBody(byte[] body) {
      bodies.add(body);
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
