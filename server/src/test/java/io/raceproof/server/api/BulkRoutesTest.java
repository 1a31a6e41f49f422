package io.raceproof.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.leader.BulkQueues;
import io.raceproof.controller.leader.RequestQueue;
import io.raceproof.protocol.cluster.LeaderBusyException;
import io.raceproof.server.rpc.ControlMethod;
import io.raceproof.server.testing.TestNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The routes of bulk calls pass the leader's queues, before they parse their bodies. */
class BulkRoutesTest {
  /** Exceeds the running and waiting requests of any queue. */
  private static final int BLOCKER_COUNT = 100;

  private static final int MALFORMED = 400;
  private static final int OVERLOADED = 429;

  private final HttpClient client = HttpClient.newHttpClient();

  @Test
  void fullQueueRefusesOnlyItsOwnRoute(@TempDir Path directory) throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (TestNode node = new TestNode(directory, null)) {
      node.seeder.awaitFormatUpgrade();
      BulkQueues queues = node.getController().getService(BulkQueues.class);
      Map<String, RequestQueue> queuesByMethod =
          Map.of(
              "submitCandidate", queues.candidates(),
              "offerWitnesses", queues.offers(),
              "reportReaderSites", queues.readerSites());
      for (Map.Entry<String, RequestQueue> entry : queuesByMethod.entrySet()) {
        assertThat(postMalformedBody(node, entry.getKey())).as(entry.getKey()).isEqualTo(MALFORMED);
        fillQueue(entry.getValue(), threads, release);
        assertThat(postMalformedBody(node, entry.getKey()))
            .as(entry.getKey())
            .isEqualTo(OVERLOADED);
      }
      String likelyBug = "submitCandidate?" + ControlMethod.LIKELY_BUG_PARAMETER + "=true";
      assertThat(postMalformedBody(node, likelyBug)).isEqualTo(MALFORMED);
      fillQueue(queues.likelyBugs(), threads, release);
      assertThat(postMalformedBody(node, likelyBug)).isEqualTo(OVERLOADED);
      assertThat(postMalformedBody(node, "sendHeartbeat")).isEqualTo(MALFORMED);
    } finally {
      release.complete(true);
      threads.shutdown();
    }
  }

  /** Returns once the queue has refused a request. The running ones wait for {@code release}. */
  private static void fillQueue(
      RequestQueue queue, ExecutorService threads, CompletableFuture<Boolean> release)
      throws InterruptedException {
    CountDownLatch refusal = new CountDownLatch(1);
    for (int count = 0; count < BLOCKER_COUNT; count++) {
      threads.execute(
          () -> {
            try {
              queue.runRequest(release::join);
            } catch (LeaderBusyException e) {
              refusal.countDown();
            } catch (IOException e) {
              throw new AssertionError(e);
            }
          });
    }
    assertThat(refusal.await(TestNode.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
  }

  private int postMalformedBody(TestNode node, String method)
      throws IOException, InterruptedException {
    return client
        .send(
            node.createRequest(ControlMethod.PATH + method)
                .POST(HttpRequest.BodyPublishers.ofString("not JSON"))
                .build(),
            HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
