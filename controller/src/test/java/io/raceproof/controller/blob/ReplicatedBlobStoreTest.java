package io.raceproof.controller.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.raft.LogPosition;
import io.raceproof.controller.raft.NoLeaderException;
import io.raceproof.controller.raft.PeerMethod;
import io.raceproof.controller.raft.Voter;
import io.raceproof.controller.raft.VoterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three stores on real directories. Voter {@code a} leads. */
class ReplicatedBlobStoreTest {
  private static final byte[] CONTENT = {1, 2, 3};
  private static final BlobId ID = BlobId.of(CONTENT);
  private static final List<Voter> VOTERS =
      Stream.of("a", "b", "c").map(id -> new Voter(id, id)).toList();

  private final Map<String, Replica> replicas = new ConcurrentHashMap<>();
  private final CountDownLatch testEnded = new CountDownLatch(1);
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile boolean batchesSupported = true;
  private volatile String stalledId = "";
  private volatile Map<String, String> zonesById = Map.of();
  @TempDir private Path directory;

  private final class Replica implements ReplicatedBlobStore.Group {
    final String id;
    final Set<BlobId> references = ConcurrentHashMap.newKeySet();
    final BlobDirectory local;
    final ReplicatedBlobStore store;
    boolean stateRecovered = true;

    Replica(String id) throws IOException {
      this.id = id;
      local = new BlobDirectory(directory.resolve(id));
      store =
          new ReplicatedBlobStore(
              local,
              this,
              (address, method, request, timeout) -> sendRequest(address, method, request));
      replicas.put(id, this);
    }

    void runScans(int scanCount) throws IOException {
      for (int scan = 0; scan < scanCount; scan++) {
        store.runMaintenance();
      }
    }

    @Override
    public VoterStatus getStatus() {
      return new VoterStatus(id, true, id.equals("a"), 1, 0, new LogPosition(1, 1), VOTERS);
    }

    @Override
    public boolean isStateRecovered() {
      return stateRecovered;
    }

    @Override
    public Map<String, String> getZonesById() {
      return zonesById;
    }

    @Override
    public Set<BlobId> listReferences() {
      return references;
    }

    @Override
    public void awaitReadIndex() throws IOException {
      if (!id.equals("a")) {
        throw new NoLeaderException(id + " is not the leader");
      }
    }
  }

  @AfterEach
  void closeStores() {
    testEnded.countDown();
    replicas.values().forEach(replica -> replica.store.close());
  }

  @Test
  void writeFailsWithoutAMajority() throws IOException {
    Replica leader = new Replica("a");

    assertThatThrownBy(() -> leader.store.storeBlob(CONTENT)).hasMessageContaining("needs 2 of 3");
  }

  @Test
  void stalledVoterDelaysNoWriteAndReadsFromItsPeers() throws IOException {
    Replica leader = new Replica("a");
    Replica follower = new Replica("b");
    Replica stalled = new Replica("c");
    stalledId = "c";

    assertThat(leader.store.storeBlob(CONTENT)).isEqualTo(ID);

    replicas.remove("a");
    assertThat(follower.local.containsBlob(ID)).isTrue();
    assertThat(stalled.local.containsBlob(ID)).isFalse();
    assertThat(stalled.store.readBlob(ID)).isEqualTo(CONTENT);
  }

  @Test
  void majorityInOneZoneWaitsForAnotherZoneAndContinuesWithoutIt() throws IOException {
    zonesById = Map.of("a", "east", "b", "east", "c", "west");
    Replica leader = new Replica("a");
    new Replica("b");
    new Replica("c");
    stalledId = "c";
    long startNanos = System.nanoTime();

    assertThat(leader.store.storeBlob(CONTENT)).isEqualTo(ID);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(SecondZoneWait.TIMEOUT);
  }

  @Test
  void emptyDiskAndCorruptFileAreRepaired() throws IOException {
    new Replica("a").local.storeBlob(CONTENT);
    Replica follower = new Replica("b");
    follower.references.add(ID);
    assertThat(follower.store.isRecovered()).isFalse();
    follower.runScans(1);
    assertThat(follower.store.isRecovered()).isTrue();
    assertThat(follower.local.readBlob(ID)).isEqualTo(CONTENT);

    Files.write(directory.resolve("b/" + ID.sha256() + "-3"), new byte[] {1, 2, 4});
    assertThat(follower.store.readBlob(ID)).isEqualTo(CONTENT);
    follower.runScans(1);
    assertThat(follower.local.readBlob(ID)).isEqualTo(CONTENT);
    assertThat(follower.store.getCorruptFileCount()).isOne();
  }

  @Test
  void followerDeletesOnlyWhatTheLeaderNoLongerRefersTo() throws IOException {
    Replica leader = new Replica("a");
    Replica follower = new Replica("b");
    follower.local.storeBlob(CONTENT);
    leader.references.add(ID);
    follower.runScans(2 * ReplicatedBlobStore.SCANS_BEFORE_DELETION);
    assertThat(follower.local.readBlob(ID)).isEqualTo(CONTENT);

    leader.references.clear();
    follower.runScans(1);
    assertThat(directory.resolve("b")).isEmptyDirectory();
  }

  @Test
  void repeatedWriteRestartsTheGracePeriod() throws IOException {
    Replica leader = new Replica("a");
    for (int write = 0; write < 2; write++) {
      leader.local.storeBlob(CONTENT);
      leader.runScans(ReplicatedBlobStore.SCANS_BEFORE_DELETION - 1);
      assertThat(leader.local.readBlob(ID)).isEqualTo(CONTENT);
    }
    leader.runScans(1);
    assertThat(directory.resolve("a")).isEmptyDirectory();
  }

  @Test
  void emptyDiskIsNotRecoveredBeforeItsStateListsTheBlobs() throws IOException {
    new Replica("a").local.storeBlob(CONTENT);
    Replica follower = new Replica("b");
    follower.stateRecovered = false;
    follower.runScans(1);
    assertThat(follower.store.isRecovered()).isFalse();

    follower.references.add(ID);
    follower.stateRecovered = true;
    follower.runScans(1);
    assertThat(follower.store.isRecovered()).isTrue();
    assertThat(follower.local.readBlob(ID)).isEqualTo(CONTENT);
  }

  @Test
  void blobIsLostOnlyIfEveryVoterAnswersThatItHasNoCopy() throws IOException {
    Replica leader = new Replica("a");
    new Replica("b");
    leader.references.add(ID);
    assertThatThrownBy(() -> leader.runScans(1)).hasMessageContaining("c did not answer");
    assertThat(leader.store.isRecovered()).isFalse();
    assertThat(leader.store.getLostBlobs()).isEmpty();

    new Replica("c");
    leader.runScans(1);
    assertThat(leader.store.isRecovered()).isTrue();
    assertThat(leader.store.getLostBlobs()).containsExactly(ID);
  }

  @Test
  void restoredFileIsFoundWithoutARestart() throws IOException {
    Replica leader = new Replica("a");
    Replica follower = new Replica("b");
    new Replica("c");
    leader.references.add(ID);
    follower.references.add(ID);
    Path file = directory.resolve("b").resolve(ID.sha256() + "-" + ID.byteCount());
    Files.write(file, new byte[] {CONTENT[0]});
    follower.runScans(1);
    leader.runScans(1);
    assertThat(leader.store.getLostBlobs()).containsExactly(ID);

    Files.write(file, Arrays.copyOfRange(CONTENT, 1, CONTENT.length), StandardOpenOption.APPEND);
    follower.runScans(1);
    leader.runScans(1);

    assertThat(leader.store.getLostBlobs()).isEmpty();
    assertThat(leader.store.isVerified(ID)).isTrue();
  }

  @Test
  void corruptFilesAreReplacedWithoutARead() throws IOException {
    for (String id : List.of("a", "b", "c")) {
      new Replica(id).local.storeBlob(CONTENT);
    }
    corruptFile("a");
    corruptFile("b");
    Replica restarted = new Replica("b");
    restarted.references.add(ID);
    restarted.runScans(1);
    assertThat(restarted.store.isRecovered()).isTrue();
    assertThat(getFile("b")).hasBinaryContent(CONTENT);

    corruptFile("b");
    restarted.runScans(1);
    assertThat(getFile("b")).hasBinaryContent(CONTENT);
  }

  @Test
  void repairFailsWhileAStoppedVoterMayHoldTheOnlyCopy() throws IOException {
    Replica leader = new Replica("a");
    new Replica("b");
    leader.references.add(ID);
    List<Voter> remaining = VOTERS.subList(0, 2);
    assertThatThrownBy(() -> leader.store.awaitRepair(remaining, 2))
        .hasMessageContainingAll("no verified copy of 1 blobs", "--accept-data-loss");

    leader.store.acceptDataLoss();
    leader.store.awaitRepair(remaining, 2);

    // The override ends when that voter returns.
    new Replica("c").local.storeBlob(CONTENT);
    leader.store.awaitRepair(remaining, 2);
    assertThat(getFile("b")).hasBinaryContent(CONTENT);
  }

  @Test
  void repairCopiesEveryBlobToANodeWhoseStateIsEmpty() throws IOException {
    Replica leader = new Replica("a");
    for (int index = 0; index <= BlobRepair.MAX_IDS_PER_REQUEST; index++) {
      leader.references.add(leader.local.storeBlob(new byte[index]));
    }
    Replica joiner = new Replica("d");
    leader.store.awaitRepair(List.of(new Voter("d", "d")), 1);
    assertThat(leader.references).allMatch(joiner.local::isVerified);
  }

  @Test
  void repeatedChangeOfVotersResumesItsVerificationAndAnotherChangeRepeatsIt() throws IOException {
    Replica leader = new Replica("a");
    leader.references.add(leader.local.storeBlob(CONTENT));
    new Replica("b").local.storeBlob(CONTENT);
    assertThatThrownBy(() -> leader.store.awaitRepair(VOTERS, 3)).hasMessageContaining("c did not");
    new Replica("c");
    // A read would replace this file.
    corruptFile("b");

    leader.store.awaitRepair(VOTERS, 3);
    assertThat(Files.readAllBytes(getFile("b"))).isNotEqualTo(CONTENT);

    leader.store.awaitRepair(VOTERS.subList(0, 2), 2);
    assertThat(getFile("b")).hasBinaryContent(CONTENT);
  }

  @Test
  void emptyDiskNeedsNoRoundTripPerBlob() throws IOException {
    recoverEmptyDisk();
    assertThat(requestCount).hasValueLessThan(20);
  }

  @Test
  void emptyDiskRecoversFromAReleaseWithoutBatches() throws IOException {
    batchesSupported = false;
    recoverEmptyDisk();
  }

  /** The first peer has a large blob, many small ones and a corrupt one. */
  private void recoverEmptyDisk() throws IOException {
    Replica leader = new Replica("a");
    Replica follower = new Replica("b");
    for (int index = 0; index < 300; index++) {
      follower.references.add(leader.local.storeBlob(new byte[index]));
    }
    follower.references.add(leader.local.storeBlob(new byte[BlobBatches.MAX_BATCH_BYTES + 1]));
    follower.references.add(leader.local.storeBlob(CONTENT));
    corruptFile("a");
    new Replica("c").local.storeBlob(CONTENT);

    follower.runScans(1);

    assertThat(follower.store.isRecovered()).isTrue();
    for (BlobId id : follower.references) {
      assertThat(follower.local.readBlob(id)).hasSize(id.byteCount());
    }
  }

  private Path getFile(String voterId) {
    return directory.resolve(voterId).resolve(ID.sha256() + "-" + ID.byteCount());
  }

  private void corruptFile(String voterId) throws IOException {
    Files.write(getFile(voterId), new byte[] {1, 2, 4});
  }

  private byte[] sendRequest(String address, PeerMethod method, byte[] request) throws IOException {
    requestCount.incrementAndGet();
    if (method == PeerMethod.READ_BLOBS && !batchesSupported) {
      throw new IOException(address + " rejected " + method);
    }
    if (address.equals(stalledId)) {
      try {
        testEnded.await();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    } else if (replicas.containsKey(address)) {
      return replicas.get(address).store.handleRequest(method, request);
    }
    throw new IOException(address + " did not answer");
  }
}
