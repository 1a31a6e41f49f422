package io.raceproof.faulttest.load;

import com.example.accounts.AccountService;
import com.example.checkout.CheckoutService;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Recorder;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends checkouts through the {@link CheckoutService} processes, and plants races in them.
 * Thread-safe.
 */
public final class CheckoutDriver {
  private static final int BACKGROUND_CHECKOUT_COUNT = 3;

  private final List<ServiceInstance> instances;
  private final DepositClient client;

  /** {@code instances} has the only instance of each service, by index. */
  CheckoutDriver(List<ServiceInstance> instances, Recorder recorder) {
    this.instances = instances;
    client = new DepositClient(new TreeRouter(), recorder, instances.size());
  }

  /** Whether the test has checkout services, and none of them is down. */
  public boolean isAvailable() {
    return !instances.isEmpty() && instances.stream().allMatch(ServiceInstance::isAvailable);
  }

  public void plantRace(String key) throws IOException {
    client.sendDeposits(
        History.Conflict.Kind.HARMFUL, "rewrite", key, RaceDriver.PROMISED_REPORT_TIME);
  }

  /**
   * Sends two overlapping checkouts to correct code.
   *
   * @param locked whether they run the racy code under the root's lock, instead of an increment
   */
  public void plantTwin(String key, boolean locked) throws IOException {
    client.sendDeposits(
        History.Conflict.Kind.CORRECT,
        locked ? "locked" : "increment",
        key,
        RaceDriver.PROMISED_REPORT_TIME);
  }

  /** Sends overlapping correct checkouts for one account, and waits for their responses. */
  public void sendBackgroundCheckouts() {
    String key = AccountService.formatKey("shared");
    IntStream.range(0, BACKGROUND_CHECKOUT_COUNT)
        .mapToObj(unused -> client.sendRequest(0, key, "/increment/5"))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private final class TreeRouter implements DepositClient.Router {
    @Override
    public ServiceInstance selectInstance(int clientIndex) {
      return instances.get(
          clientIndex == DepositClient.READING_CLIENT
              ? CheckoutService.getReaderIndex(instances.size())
              : 0);
    }

    @Override
    public Optional<ServiceInstance> findFailedCallee(HttpResponse<String> response) {
      return response.statusCode() == CheckoutService.CALLEE_FAILED_STATUS
          ? Optional.of(instances.get(Integer.parseInt(response.body())))
          : Optional.empty();
    }
  }
}
