package io.raceproof.controller.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.protocol.io.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real Ratis servers on real disks, connected by an in-process transport. */
final class RaftCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** The command that deletes data. */
  static final int ERASURE_NUMBER = 127;

  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(300);

  private final Path directory;
  private final List<Voter> voters;
  private final Map<String, RaftNode> nodes = new ConcurrentHashMap<>();
  private final Map<String, CommandList> states = new ConcurrentHashMap<>();
  private final ExecutorService network = Executors.newCachedThreadPool();

  /** The nodes whose links add 250 ms to a large request. */
  final Set<String> slowIds = ConcurrentHashMap.newKeySet();

  /** The requests that fail, as after a timeout. */
  final Set<PeerMethod> failingMethods = ConcurrentHashMap.newKeySet();

  final AtomicInteger failedRequestCount = new AtomicInteger();

  RaftCluster(Path directory, String... ids) throws IOException {
    this.directory = directory;
    voters = Stream.of(ids).map(id -> new Voter(id, id)).toList();
    startNodes(ids);
  }

  void startNodes(String... ids) throws IOException {
    for (String id : ids) {
      startNode(id, id, voters);
    }
  }

  /** Starts a node whose list of voters omits it. The other methods name it by its address. */
  void startJoiningNode(String id, String address) throws IOException {
    startNode(id, address, voters.stream().filter(voter -> !voter.id().equals(id)).toList());
  }

  void startNode(String id, String ownAddress, List<Voter> listedVoters) throws IOException {
    states.put(ownAddress, new CommandList());
    nodes.put(
        ownAddress,
        new RaftNode(
            new RaftSettings(id, listedVoters, directory.resolve(id), ELECTION_TIMEOUT),
            (address, method, request, timeout) -> {
              if (failingMethods.contains(method)) {
                failedRequestCount.incrementAndGet();
                throw new IOException(method + " timed out");
              }
              delayRequest(id, address, request);
              return sendRequest(address, method, request, timeout);
            },
            states.get(ownAddress),
            // The CPU load of this process is that of all nodes and of other tests.
            () -> false));
  }

  void stopNodes(String... ids) throws IOException {
    for (String id : ids) {
      nodes.remove(id).close();
    }
  }

  RaftNode getNode(String id) {
    return nodes.get(id);
  }

  CommandList getState(String id) {
    return states.get(id);
  }

  Optional<RaftNode> findLeader() {
    return nodes.values().stream().filter(RaftNode::isLeader).findFirst();
  }

  /** Commits the numbers from {@code start} to {@code end}, exclusive. */
  void commitRange(int start, int end) {
    for (int number = start; number < end; number++) {
      byte[] command = {(byte) number};
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .pollDelay(Duration.ZERO)
          .ignoreExceptions()
          .untilAsserted(() -> findLeader().orElseThrow().submitCommand(command));
    }
  }

  void waitForCommands(IntStream expected, String... ids) {
    List<Integer> numbers = expected.boxed().toList();
    for (String id : ids) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                assertThat(states.get(id).numbers).as("commands of %s", id).isEqualTo(numbers);
                assertThat(getNode(id).getStatus().recovered()).isTrue();
              });
    }
  }

  void backUpDisk(String id) throws IOException {
    stopNodes(id);
    Path source = directory.resolve(id);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(id + ".backup").resolve(source.relativize(path)));
      }
    }
    startNodes(id);
  }

  void restoreDisk(String id) throws IOException {
    eraseDisk(id);
    Files.move(directory.resolve(id + ".backup"), directory.resolve(id));
  }

  void eraseDisk(String id) {
    Directories.deleteTree(directory.resolve(id));
  }

  /**
   * Handles the request on another thread, so that interrupting the sender cannot reach the
   * receiver.
   */
  private byte[] sendRequest(String address, PeerMethod method, byte[] request, Duration timeout)
      throws IOException {
    try {
      return network
          .submit(
              () ->
                  requireNonNull(nodes.get(address), "node is down")
                      .handlePeerRequest(method, request))
          .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(e);
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  private void delayRequest(String senderId, String receiverId, byte[] request) {
    if (request.length > 10_000 && (slowIds.contains(senderId) || slowIds.contains(receiverId))) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(250));
    }
  }

  @Override
  public void close() throws IOException {
    stopNodes(nodes.keySet().toArray(String[]::new));
    network.shutdownNow();
  }

  /** Ignores a repeated number, because a retried command may be committed twice. */
  static final class CommandList implements ReplicatedState {
    final CopyOnWriteArrayList<Integer> numbers = new CopyOnWriteArrayList<>();

    /** While a test holds it, a snapshot stops after it has copied the numbers. */
    final Semaphore snapshotPermit = new Semaphore(1);

    private boolean erasureRequested;

    @Override
    public void applyCommand(byte[] command) {
      numbers.addIfAbsent((int) command[0]);
      erasureRequested = command[0] == ERASURE_NUMBER;
    }

    @Override
    public boolean takeErasureRequest() {
      return erasureRequested;
    }

    @Override
    public void writeSnapshot(OutputStream output, Runnable resumeCommands) throws IOException {
      List<Integer> copiedNumbers = List.copyOf(numbers);
      resumeCommands.run();
      snapshotPermit.acquireUninterruptibly();
      snapshotPermit.release();
      for (int number : copiedNumbers) {
        output.write(number);
      }
    }

    @Override
    public void readSnapshot(InputStream input) throws IOException {
      resetState();
      for (byte number : input.readAllBytes()) {
        numbers.add((int) number);
      }
    }

    @Override
    public void resetState() {
      numbers.clear();
    }
  }
}
