package io.raceproof.faulttest.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDiskTest {
  private NodeDisk disk;
  private Path file;
  private UndoLog log;

  @BeforeEach
  void createFile(@TempDir Path directory) throws IOException {
    disk = new NodeDisk(directory);
    disk.flushCache();
    file =
        Files.writeString(
            Files.createDirectories(disk.getDataDirectory()).resolve("segment"), "........");
    log = new UndoLog(disk.getUndoFile(NodeDisk.readInode(file)));
  }

  @Test
  void revertsUnsyncedOverwritesAndAppends() throws IOException {
    writeText(0, "aaaa");
    log.markDurable(log.getWriteCount());
    writeText(2, "bbbb");
    writeText(5, "cccccc");

    assertThat(log.revertWrites(file, 0)).isEqualTo(2);
    assertThat(file).hasContent("aaaa....");
  }

  @Test
  void revertsWriteThatStartedDuringSync() throws IOException {
    writeText(0, "aa");
    long writeCount = log.getWriteCount();
    writeText(2, "bb");
    log.markDurable(writeCount);

    log.revertWrites(file, 0);

    assertThat(file).hasContent("aa......");
  }

  @Test
  void tearsOldestUnsyncedWrite() throws IOException {
    writeText(6, "aaaaaa");
    writeText(12, "bb");

    log.revertWrites(file, 3);

    assertThat(file).hasContent("......aaa");
  }

  @Test
  void findsOnlyWholeContent() throws IOException {
    writeText(3, "first batch,second bat");
    Bytes whole = Bytes.ofUtf8("first batch");

    assertThat(disk.findStored(List.of(whole, Bytes.ofUtf8("second batch"))))
        .containsExactly(whole);
  }

  @Test
  void corruptsSegmentDespiteManyNewerFilesElsewhere() throws IOException {
    String content = "x".repeat(1024);
    Files.setLastModifiedTime(Files.writeString(file, content), FileTime.fromMillis(0));
    Path blobDirectory = Files.createDirectory(disk.getDataDirectory().resolve("blobs"));
    for (int index = 0; index < 10; index++) {
      Files.writeString(blobDirectory.resolve("blob-" + index), content);
    }

    Random random = new Random(1);
    for (int index = 0; index < 20; index++) {
      disk.corruptSector(random);
    }

    assertThat(Files.readAllBytes(file)).isNotEqualTo(Bytes.ofUtf8(content).unwrap());
  }

  private void writeText(int offset, String text) throws IOException {
    log.addWrite(file, offset, text.length());
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(offset);
      content.writeBytes(text);
    }
  }
}
