package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.check.Violation;
import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.EmitterFaults;
import io.raceproof.faulttest.load.RaceDriver;
import io.raceproof.faulttest.load.ServiceDefinition;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Withholds each batch of a race in turn, and each batch of its correct twin. Then every race
 * occurs again, undisturbed.
 */
public final class WithheldBatches implements Scenario {
  private static final List<Target> TARGETS =
      List.of(
          new Target(0, false),
          new Target(0, true),
          new Target(1, false),
          new Target(1, true),
          new Target(2, false));

  /** The batch with one instance's read or write. */
  private record Target(int instance, boolean write) {
    boolean matches(Event event, String key) {
      return event
              .origin()
              .instanceId()
              .equals(ServiceDefinition.ACCOUNTS.formatInstanceId(instance))
          && ConflictKeys.streamAccesses(event)
              .anyMatch(
                  access ->
                      access.resource().key().equals(key) && access.type().isWrite() == write);
    }
  }

  @Override
  public List<Violation> runScenario(Deployment deployment) throws IOException {
    RaceDriver races = deployment.races();
    List<String> raceKeys = new ArrayList<>();
    for (Target target : TARGETS) {
      String raceKey = prepareKey(deployment, target);
      raceKeys.add(raceKey);
      races.plantRace(raceKey, RaceDriver.PROMISED_REPORT_TIME);
      // The twin's missing batch must not fall into the race's windows, nor either into the next
      // race's.
      Polling.sleepMillis(3000);
      races.plantTwin(prepareKey(deployment, target));
      Polling.sleepMillis(EmitterFaults.WITHHOLDING_TIME.plusSeconds(2).toMillis());
    }
    Polling.sleepMillis(10_000);
    for (String key : raceKeys) {
      races.plantRace(key, RaceDriver.PROMISED_REPORT_TIME);
    }
    return List.of();
  }

  private static String prepareKey(Deployment deployment, Target target) {
    String key = deployment.races().allocateKey();
    deployment
        .clients()
        .faults()
        .withholdBatch(events -> events.stream().anyMatch(event -> target.matches(event, key)));
    String detail =
        ServiceDefinition.ACCOUNTS.formatInstanceId(target.instance)
            + (target.write ? " writing " : " reading ")
            + key;
    Progress.printLine("withholding the batch of " + detail);
    long startMicros = Micros.readClock();
    long endMicros = startMicros + TimeUnit.MICROSECONDS.convert(EmitterFaults.WITHHOLDING_TIME);
    deployment
        .clients()
        .recorder()
        .addFault(
            new History.Fault(
                Json.formatEnum(FaultKind.WITHHELD_BATCH),
                detail,
                startMicros,
                endMicros,
                endMicros,
                true));
    return key;
  }
}
