package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.cluster.VirtualNetwork;
import io.raceproof.server.rpc.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The faults under which a node keeps working, but badly. Confined to one thread. */
final class Degradations {
  private final VirtualNetwork network;
  private final Random random;
  private final List<Closeable> undoSteps = new ArrayList<>();

  Degradations(VirtualNetwork network, Random random) {
    this.network = network;
    this.random = random;
  }

  /** Returns a description of the drawn severity. */
  String degradeNode(FaultKind kind, NodeProcess node) throws IOException {
    switch (kind) {
      case SLOW_LINK -> {
        int kilobitsPerSecond = 10_000 >> random.nextInt(5);
        network.limitBandwidth(node, kilobitsPerSecond);
        undoSteps.add(() -> network.restoreBandwidth(node));
        return " at " + kilobitsPerSecond + " kbit/s";
      }
      case LOSSY_LINK -> {
        int percent = random.nextInt(5, 41);
        network.setPacketLoss(node, percent);
        undoSteps.add(() -> network.setPacketLoss(node, 0));
        return " losing " + percent + "%";
      }
      case FLAPPING_LINK -> {
        int intervalMillis = random.nextInt(500, 5000);
        BackgroundLoop flapping =
            new BackgroundLoop(
                intervalMillis,
                iteration -> network.setPacketLoss(node, iteration % 2 == 0 ? 100 : 0));
        undoSteps.add(flapping::close);
        undoSteps.add(() -> network.setPacketLoss(node, 0));
        return " every " + intervalMillis + " ms";
      }
      case STARVED_CPU -> {
        int pauseMillis = random.nextInt(200, 1000);
        BackgroundLoop throttling =
            new BackgroundLoop(
                50,
                iteration -> {
                  node.pauseProcess();
                  Polling.sleepMillis(pauseMillis);
                  node.resumeProcess();
                });
        undoSteps.add(throttling::close);
        return " running 50 ms after each pause of " + pauseMillis + " ms";
      }

      default -> throw new IllegalArgumentException("kind " + kind + " is no degradation");
    }
  }

  void restoreNodes() throws IOException {
    for (Closeable step : undoSteps) {
      step.close();
    }
    undoSteps.clear();
  }
}
