package io.raceproof.system.library;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.state.MovedCheckScenarios;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A build that does the reported harm by a check of another key is no fix. */
class MovedCheckIT extends ScenarioContract {
  MovedCheckIT() {
    super(List.of("voucher"), List.of());
  }

  @Override
  protected List<Object> listArguments() {
    return List.of("-cp", CLASS_PATH, MovedCheckScenarios.class.getName(), redisPort, servicePort);
  }

  @Override
  void startServices() throws IOException {
    startService(writeConfiguration("cluster", Map.of(), List.of("voucher:*:credit")));
  }

  @Override
  void checkReports() throws IOException {
    String id = listReproduced().get(0).required("id").asText();
    Path bundle = directory.resolve("voucher.bundle");
    assertThat(getExitStatus("export", id, "--output=" + bundle, getApiOption())).isZero();
    stopCluster();

    Path configuration =
        writeConfiguration("moved", Map.of("env", Map.of("CHECKED_SUFFIX", ":receipt")));
    assertThat(getExitStatus("replay", bundle, "--config=" + configuration)).isEqualTo(1);
  }
}
