package io.raceproof.server.node;

import io.raceproof.collector.Collector;
import io.raceproof.collector.CollectorOptions;
import io.raceproof.collector.DataPort;
import io.raceproof.collector.example.ExampleRepair;
import io.raceproof.collector.io.DataTls;
import io.raceproof.controller.Controller;
import io.raceproof.controller.leader.LaterCallService;
import io.raceproof.controller.raft.Voter;
import io.raceproof.images.CatalogImages;
import io.raceproof.images.ImagePrefetcher;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.CollectorDirectory;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.ControllerGroup;
import io.raceproof.protocol.cluster.EmitterRoster;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.ReaderRegistry;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.concurrent.PeriodicTask;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.replay.worker.CollectorReaders;
import io.raceproof.replay.worker.LaterCallSearch;
import io.raceproof.replay.worker.LaterWriteSearch;
import io.raceproof.replay.worker.SandboxOptions;
import io.raceproof.replay.worker.SandboxWorker;
import io.raceproof.replay.worker.WriterCache;
import io.raceproof.server.api.ApiServer;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.rpc.CollectorClient;
import io.raceproof.server.rpc.ControlClient;
import io.raceproof.server.rpc.ExampleClient;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wires one node's roles together. Components stop in the reverse order of their start.
 * Thread-safe.
 */
public final class Node implements AutoCloseable {
  public static final String LOCK_FILE_NAME = "node.lock";
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration LATER_CALL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);
  private static final Duration EXAMPLE_REPAIR_INTERVAL = Duration.ofMillis(500);
  private static final Duration LIVE_BUILD_INTERVAL = Duration.ofSeconds(2);
  private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(5);
  private static final Duration VOTE_RESTORATION_INTERVAL = Duration.ofSeconds(1);

  private final NodeOptions options;
  private final ConfigurationSource configuration;
  private final Deque<AutoCloseable> components = new ArrayDeque<>();

  private volatile @Nullable Collector collector;
  private volatile @Nullable ExampleRepair exampleRepair;

  private Node(NodeOptions options, ConfigurationSource configuration) {
    this.options = options;
    this.configuration = configuration;
  }

  /** Returns once the node listens, which may be before the controllers have a leader. */
  public static Node start(NodeOptions options, ConfigurationSource configuration)
      throws IOException {
    Node node = new Node(options, configuration);
    try {
      node.startComponents();
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** Returns the running component of that type, such as the {@link Controller}. */
  public synchronized <T> Optional<T> findComponent(Class<T> type) {
    return components.stream().filter(type::isInstance).map(type::cast).findFirst();
  }

  private synchronized void startComponents() throws IOException {
    Member member = options.member();
    NodeOptions.Network network = options.network();
    lockDataDirectory();
    NodeClient client = new NodeClient(network.credentials(), TokenKind.PEER);
    Controller controller =
        member.roles().contains(Role.CONTROLLER) ? startController(client) : null;
    ControlClient control =
        new ControlClient(
            client, options.controllers().stream().map(Voter::address).toList(), controller);
    if (controller != null) {
      startWebhook(controller, control);
    }
    CollectorClient collectors = new CollectorClient(client, control);
    if (controller != null) {
      startLaterCallSearch(controller, collectors);
    }
    NodeReporter reporter =
        new NodeReporter(
            options, control.createProxy(NodeRegistry.class, Duration.ZERO), configuration);
    components.push(
        new ApiServer(
            new InetSocketAddress(network.bindAddress(), network.apiPort()),
            network.credentials(),
            new ApiServer.Backend(
                control,
                controller,
                () -> Optional.ofNullable(collector),
                keys ->
                    new CollectorReaders(
                            collectors, task -> DaemonThreads.startThread("readers", task))
                        .findReaders(keys),
                configuration,
                () -> reporter.isReady() && isCollectorReady())));
    if (member.roles().contains(Role.COLLECTOR)) {
      startCollector(client, control);
    }
    SandboxWorker worker =
        options.sandbox() == null
            ? null
            : startSandboxWorker(collectors, control, options.sandbox(), reporter);
    components.push(
        PeriodicTask.start(
            "node-report",
            NodeReporter.REPORT_INTERVAL,
            () ->
                reporter.sendReport(
                    isDiskFailing(controller),
                    countCorruptions(controller),
                    Optional.ofNullable(exampleRepair)
                        .map(ExampleRepair::getRepairedEpoch)
                        .orElse(0L),
                    worker == null ? 0 : worker.countUsableSlots())));
    components.push(
        PeriodicTask.start(
            "controller-discovery", DISCOVERY_INTERVAL, control::refreshControllers));
    if (controller != null) {
      components.push(
          PeriodicTask.start(
              "vote-restoration",
              VOTE_RESTORATION_INTERVAL,
              () -> restoreVote(controller, control)));
    }
    components.push(
        PeriodicTask.start("configuration-reload", RELOAD_INTERVAL, this::reloadConfiguration));
    LOG.info("Node {} with roles {} listens on {}", member.id(), member.roles(), member.apiUrl());
  }

  private void lockDataDirectory() throws IOException {
    Path file = Files.createDirectories(options.dataDirectory()).resolve(LOCK_FILE_NAME);
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    components.push(channel);
    if (channel.tryLock() == null) {
      throw new IllegalArgumentException(
          "another node is using the data directory " + options.dataDirectory());
    }
  }

  private Controller startController(NodeClient client) throws IOException {
    Controller controller =
        new Controller(
            new Controller.Options(
                options.member().id(),
                options.controllers(),
                PrivateFiles.createDirectory(options.dataDirectory().resolve("controller"))),
            client,
            configuration::getConfiguration);
    components.push(controller);
    return controller;
  }

  private void restoreVote(Controller controller, ControlClient control) throws IOException {
    Member member = options.member();
    ControllerGroup group = control.createProxy(ControllerGroup.class, Duration.ZERO);
    if (controller.getRaftNode().isRestoredWithoutVote()
        && !group.listControllerIds().contains(member.id())) {
      group.addController(member.id(), member.apiUrl());
      LOG.info("{} is a voter again after a restore from before its promotion", member.id());
    }
  }

  private void startLaterCallSearch(Controller controller, CollectorDirectory collectors) {
    ExecutorService threads =
        Executors.newCachedThreadPool(task -> new Thread(task, "writer-examples"));
    components.push(threads::shutdownNow);
    WriterCache writers = new WriterCache(collectors, threads);
    LaterCallService.Searcher searcher =
        (candidate, known, complete, losses) -> {
          var declarations = configuration.getConfiguration().declarations();
          var search = new LaterCallSearch(collectors, candidate, declarations);
          return new LaterWriteSearch(collectors, candidate, declarations)
              .addResults(
                  search.searchCalls(search.listPossibleDuplicates(), known, complete, losses),
                  writers,
                  known,
                  complete,
                  losses);
        };
    components.push(
        PeriodicTask.start(
            "later-call-search",
            LATER_CALL_INTERVAL,
            () -> {
              if (controller.isLeader()) {
                controller.getService(LaterCallService.class).runDueSearches(searcher);
              }
            }));
  }

  private void startWebhook(Controller controller, ControlClient control) {
    ExecutorService senders =
        Executors.newCachedThreadPool(task -> DaemonThreads.createThread("webhook-sender", task));
    components.push(senders::shutdownNow);
    WebhookRouter router =
        new WebhookRouter(
            options.member().apiUrl(),
            control.createProxy(WebhookState.class, Duration.ZERO),
            Clock.systemUTC(),
            senders);
    components.push(
        PeriodicTask.start(
            "webhook",
            WebhookSender.POLL_INTERVAL,
            () -> {
              if (controller.isLeader()) {
                router.routeFindings(
                    configuration.listWebhooks(),
                    new WebhookRouter.Sources(
                        new SharedStatus(controller.getService(StatusSource.class)),
                        configuration.getConfiguration(),
                        controller.getClusterTime()));
              }
            }));
  }

  private void startCollector(NodeClient client, ControlClient control) throws IOException {
    NodeOptions.Network network = options.network();
    InetSocketAddress address = new InetSocketAddress(network.bindAddress(), network.dataPort());
    Credentials credentials = network.credentials();
    DataPort dataPort =
        credentials == null
            ? new DataPort(address, "", "", null)
            : new DataPort(
                address,
                credentials.readToken(TokenKind.EMITTER),
                credentials.readToken(TokenKind.PEER),
                DataTls.create(credentials.loadKeyManagers(), credentials.loadTrustManagers()));
    Collector started =
        Collector.start(
            new CollectorOptions(
                options.member(),
                dataPort,
                options.dataDirectory().resolve("collector"),
                options.collector()),
            control.createProxy(CollectorRegistry.class, Duration.ZERO),
            control.createProxy(CandidateSink.class, Duration.ZERO));
    components.push(started);
    ExampleRepair repair =
        started.createExampleRepair(
            options.member(), peer -> new ExampleClient(client, peer.apiUrl()));
    components.push(
        PeriodicTask.start("example-repair", EXAMPLE_REPAIR_INTERVAL, repair::runRoundIfDue));
    collector = started;
    exampleRepair = repair;
    ReaderReporter readers =
        new ReaderReporter(
            options.member().id(),
            control.createProxy(ReaderRegistry.class, Duration.ZERO),
            started.getExamples()::listSites);
    components.push(
        PeriodicTask.start(
            "reader-report", ReaderReporter.POLL_INTERVAL, readers::sendReportIfDue));
  }

  private boolean isDiskFailing(@Nullable Controller controller) {
    Collector running = collector;
    return (running != null && running.isDiskHung())
        || (controller != null && controller.getRaftNode().findDiskProblem().isPresent());
  }

  private long countCorruptions(@Nullable Controller controller) {
    Collector running = collector;
    return (running == null ? 0 : running.countCorruptions())
        + (controller == null ? 0 : controller.countCorruptions());
  }

  private boolean isCollectorReady() {
    Collector running = collector;
    return running == null ? !options.member().roles().contains(Role.COLLECTOR) : running.isReady();
  }

  private SandboxWorker startSandboxWorker(
      CollectorClient collectors,
      ControlClient control,
      SandboxOptions sandbox,
      NodeReporter reporter)
      throws IOException {
    if (sandbox.images() instanceof CatalogImages images) {
      startPrefetcher(images, control.createProxy(EmitterRoster.class, Duration.ZERO));
    }
    reporter.refreshFingerprints();
    components.push(
        PeriodicTask.start(
            "build-fingerprints",
            NodeReporter.FINGERPRINT_INTERVAL,
            reporter::refreshFingerprints));
    SandboxWorker worker =
        new SandboxWorker(
            options.member().id(),
            control.createProxy(ReplayQueue.class, Duration.ZERO),
            collectors,
            configuration::getConfiguration,
            reporter::getSettingsFingerprint,
            sandbox,
            options.dataDirectory());
    components.push(worker);
    worker.start();
    return worker;
  }

  private void startPrefetcher(CatalogImages images, EmitterRoster roster) {
    ImagePrefetcher prefetcher =
        new ImagePrefetcher(
            images, () -> configuration.getConfiguration().services(), Clock.systemUTC());
    components.push(
        PeriodicTask.start(
            "live-builds",
            LIVE_BUILD_INTERVAL,
            () -> {
              if (prefetcher.hasImages()) {
                prefetcher.setLiveBuilds(roster.listLiveBuilds());
              }
            }));
    components.push(
        PeriodicTask.start(
            "image-tags", ImagePrefetcher.LOOKUP_INTERVAL, prefetcher::refreshNextTag));
    components.push(
        PeriodicTask.start("image-pulls", LIVE_BUILD_INTERVAL, prefetcher::pullNewBuilds));
  }

  private void reloadConfiguration() {
    if (configuration.hasChanged()) {
      try {
        configuration.reloadFiles();
        LOG.info("Reloaded the configuration");
      } catch (IllegalArgumentException e) {
        LOG.warn("Keeping the previous configuration: {}", e.getMessage());
      }
    }
  }

  @Override
  public synchronized void close() {
    while (!components.isEmpty()) {
      AutoCloseable component = components.pop();
      try {
        component.close();
      } catch (Exception e) {
        LOG.warn("Cannot stop {}", component.getClass().getSimpleName(), e);
      }
    }
  }
}
