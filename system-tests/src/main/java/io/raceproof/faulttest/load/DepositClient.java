package io.raceproof.faulttest.load;

import com.example.accounts.AccountService;
import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Sends deposits and reads to real services, and records them. Thread-safe.
 *
 * @param depth the number of services in a checkout, or 0 for a single service
 */
record DepositClient(Router router, Recorder recorder, int depth) {
  static final long FAILED = -1;

  /** Clients 0 and 1 send the racing requests, and this one the reads. */
  static final int READING_CLIENT = 2;

  interface Router {
    ServiceInstance selectInstance(int clientIndex);

    /** Returns the other instance whose failure {@code response} passes on. */
    default Optional<ServiceInstance> findFailedCallee(HttpResponse<String> response) {
      return Optional.empty();
    }
  }

  /**
   * Sends two overlapping deposits to {@code operation}, and a read between them. If {@code
   * intendedKind} is {@code HARMFUL}, the final balance tells whether they lost an update.
   */
  History.Conflict sendDeposits(
      History.Conflict.Kind intendedKind, String operation, String key, Duration deadline)
      throws IOException {
    int firstAmount = ConflictKeys.isViewKey(key) ? 1 : 30;
    int secondAmount = ConflictKeys.isViewKey(key) ? 1 : 45;
    long initialBalance = sendRequest(READING_CLIENT, key, ConflictKeys.AUDIT_PATH).join();
    long startMicros = Micros.readClock();
    CompletableFuture<Long> first = sendRequest(0, key, "/" + operation + "/" + firstAmount);
    CompletableFuture<Long> second = sendRequest(1, key, "/" + operation + "/" + secondAmount);
    Polling.sleepMillis(200);
    List<Long> balances =
        List.of(
            initialBalance,
            sendRequest(READING_CLIENT, key, ConflictKeys.READ_PATH).join(),
            first.join(),
            second.join());
    long endMicros = Micros.readClock();
    boolean interrupted = balances.contains(FAILED);
    History.Conflict.Kind kind = intendedKind;
    if (intendedKind == History.Conflict.Kind.HARMFUL) {
      long finalBalance = sendRequest(READING_CLIENT, key, ConflictKeys.AUDIT_PATH).join();
      if (interrupted
          || finalBalance == FAILED
          || finalBalance == initialBalance + firstAmount + secondAmount) {
        kind = History.Conflict.Kind.RACY;
      }
    }
    History.Conflict conflict =
        new History.Conflict(kind, key, startMicros, endMicros, deadline, interrupted, depth);
    recorder.addConflict(conflict);
    return conflict;
  }

  /** Records a request, and returns the balance in its response, or {@link #FAILED}. */
  CompletableFuture<Long> sendRequest(int clientIndex, String key, String pathSuffix) {
    String path = "/" + AccountService.parseName(key) + pathSuffix;
    ServiceInstance instance = router.selectInstance(clientIndex);
    long startMicros = Micros.readClock();
    return instance
        .sendRequest(path)
        .handle(
            (response, failure) -> {
              int status = response == null ? 0 : response.statusCode();
              ServiceInstance responsible =
                  Optional.ofNullable(response).flatMap(router::findFailedCallee).orElse(instance);
              recorder.addRequest(
                  new History.Request(
                      responsible.getId(), path, startMicros, Micros.readClock(), status));
              return response != null && status == 200 ? Long.parseLong(response.body()) : FAILED;
            });
  }
}
