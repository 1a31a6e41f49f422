package io.raceproof.agent.hook.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.internal.connection.ByteBufferBsonOutput;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.bson.ByteBuf;
import org.bson.ByteBufNIO;
import org.junit.jupiter.api.Test;

class CommandBuffersTest {
  @Test
  void copiesAllBuffersWithoutADuplicate() {
    AtomicInteger duplicateCount = new AtomicInteger();
    byte[] command = new byte[5000];
    new Random(1).nextBytes(command);
    try (ByteBufferBsonOutput output =
        new ByteBufferBsonOutput(
            size ->
                new ByteBufNIO(ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN)) {
                  @Override
                  public ByteBuf duplicate() {
                    duplicateCount.incrementAndGet();
                    return super.duplicate();
                  }
                })) {
      output.writeBytes(command);
      output.writeBytes(command);
      output.truncateToPosition(command.length);

      assertThat(CommandBuffers.copyBytes(output)).isEqualTo(command);
      assertThat(duplicateCount).hasValue(0);
    }
  }
}
