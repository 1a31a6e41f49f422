package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Laboratory;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Observer;
import io.raceproof.protocol.config.Declarations;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SequenceSearchTest {
  private static final int METRIC_COUNT = 30;

  /** The first result of each metric equals the order's quantity. */
  @Test
  void findsASequenceAmongManyMetricsWithoutARunForEach() {
    ModelLaboratory model =
        ModelLaboratory.of(
            Map.of("next-id", "500"),
            "/order/",
            List.of("ann", "bob"),
            (client, customer) -> {
              for (int index = 0; index < METRIC_COUNT; index++) {
                client.increment("metric-" + index, 1);
              }
              client.set("quantity:" + customer, 1);
              client.set("order:" + client.increment("next-id", 1), customer);
              return "ok";
            });
    Set<Experiment> editedRuns = new HashSet<>();
    Laboratory laboratory =
        (Laboratory)
            Proxy.newProxyInstance(
                Laboratory.class.getClassLoader(),
                new Class<?>[] {Laboratory.class},
                (proxy, method, arguments) -> {
                  if (arguments != null
                      && arguments[0] instanceof Experiment experiment
                      && !experiment.seedEdits().isEmpty()) {
                    editedRuns.add(experiment);
                  }
                  return method.invoke(model, arguments);
                });
    Observer observer =
        new Observer(
            model.createTrial(false), laboratory, Declarations.NONE, /* measuresNoise= */ true);

    assertThat(observer.observeRaw(new Subject.Serial(List.of(0, 1))).streamCells())
        .filteredOn(observer::isSequence)
        .map(cell -> cell.getKey().key())
        .containsExactly("next-id");
    assertThat(editedRuns).hasSize(3);
  }
}
