package io.raceproof.protocol.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.io.Timeline.Stage;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract between {@link Timeline} and {@code bin/scale timeline}. */
class TimelineTest {
  private static final String SCORE =
      """
      {"flows": [
        {"audit": {"flow": "fast", "namespace": "oak", "bug": true, "first_harm": {"epoch_millis": 100000}},
         "verdict": "HIGH", "true_reports": [{"confirmed_at": "1970-01-01T00:01:55.500Z"}]},
        {"audit": {"flow": "stuck", "namespace": "elm", "bug": true, "first_harm": {"epoch_millis": 100000}},
         "verdict": "PENDING", "true_reports": []}]}
      """;

  private final List<String> lines = new ArrayList<>();

  @TempDir Path directory;

  @Test
  void followsTheReportingWitnessAndCountsUnreportedBugs() throws Exception {
    Witness refuted = createWitness(1, 100);
    Witness proven = createWitness(1, 101);
    Witness stuck = createWitness(2, 100);
    addLine(101, "collector", Stage.FOUND, refuted);
    addLine(102, "collector", Stage.SEALED, 100, 0);
    addLine(102, "collector", Stage.QUEUED, stuck, true, "elm:\tstock");
    addLine(102, "collector", Stage.OFFERED, proven, false);
    addLine(103, "collector", Stage.OFFERED, proven, true);
    addLine(104, "collector", Stage.ACCEPTED, proven);
    addLine(105, "collector", Stage.QUEUED, proven, true, "oak:stock");
    addLine(106, "worker", Stage.LEASED, proven);
    addLine(106, "first", Stage.REPLAYING, proven);
    addLine(107, "second", Stage.REPLAYING, refuted);
    addLine(109, "first", Stage.STARTED, 2_000_000, 4);
    addLine(110, "second", Stage.REPLAYED, "Refuted");
    addLine(111, "first", Stage.PROVING);
    addLine(115, "first", Stage.MINIMIZING);
    addLine(120, "first", Stage.REPLAYED, "Reproduced");
    Files.write(directory.resolve("node.log"), lines);
    Files.writeString(directory.resolve("score.json"), SCORE);
    Files.writeString(directory.resolve("checkouts.tsv"), "110\t100\t0\t0\t0\t8:98,64:1,512:1\n");

    Process process =
        new ProcessBuilder("../bin/scale", "timeline", "100", "130", directory.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains(
            "| reported | 15.5 | never | never |",
            "| fast | high | 1.0 | 3.0 | 4.0 | 5.0 | 6.0 | 11.0 | 15.5 | 20.0 | 1.0 | 2.0 | 2 |",
            "| stuck | pending | 2.0 | never | never | 2.0 | never |",
            "| reproduced, anomaly | 1 | 2.0 | 3.0 | 4.0 | 5.0 |",
            "| checkout, with its audit | 100 | 8.0 | 64.0 | 512.0 |");
    assertThat(process.waitFor()).isZero();
  }

  private void addLine(long epochSecond, String processId, Stage stage, Object... values) {
    lines.add(
        Timeline.formatLine(Instant.ofEpochSecond(epochSecond), processId, stage, List.of(values)));
  }

  private static Witness createWitness(long keyHash, long endSecond) {
    EventId event = new EventId(1, StepPath.ROOT);
    return new Witness(
        Signature.of(1, 2, 3),
        0,
        Anomaly.OVERWRITTEN_READ,
        keyHash,
        event,
        event,
        List.of(),
        0,
        endSecond * 1_000_000);
  }
}
