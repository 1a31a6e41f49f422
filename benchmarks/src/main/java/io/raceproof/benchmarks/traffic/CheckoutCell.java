package io.raceproof.benchmarks.traffic;

import io.raceproof.protocol.clock.StepPath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Plans the call trees and times of the test fleet's deep checkouts, for one instance of each
 * service. Times are relative to the run's start. The plan depends only on the seed. Thread-safe.
 */
final class CheckoutCell {
  /** The steps of a request before its calls are its commands. */
  static final int FIRST_CALL_STEP = 6;

  private static final int EVENTS_PER_CHECKOUT = 200;
  private static final int MIN_SPAN = 15;
  private static final int MAX_SPAN = 40;
  private static final int MAX_FAN_OUT = 3;
  private static final int USER_COUNT = 10_000_000;

  // A checkout's duration has the median and the 99th percentile of a full-size run.
  private static final double MEDIAN_STEP_MICROS = 1450;
  private static final double STEP_SIGMA = 0.8;
  private static final double MAX_STEP_MICROS = 15 * MEDIAN_STEP_MICROS;

  /** One outside request. {@code stepMicros} is the mean time of one of its network steps. */
  record Checkout(
      long traceId, int rootIndex, long user, long product, long startMicros, double stepMicros) {}

  /**
   * One service's part in a checkout.
   *
   * @param callPath the path of the call, which is empty for the checkout's first service
   * @param unjoined the parallel branches that run beside this request
   * @param commandMicros the start of each step before {@link #FIRST_CALL_STEP}, and the end of the
   *     last. Step 0 is the entry
   * @param span the number of services in this request's subtree
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Request(
      Checkout checkout,
      int serviceIndex,
      int span,
      StepPath callPath,
      List<StepPath> unjoined,
      long[] commandMicros,
      List<Call> calls,
      long endMicros) {
    long getStartMicros() {
      return commandMicros[0];
    }
  }

  /** A request as its caller sees it. */
  record Call(Request callee, long startMicros, long endMicros) {}

  private final SplittableRandom random;
  private final double meanIntervalMicros;
  private final List<Queue<Request>> requestsByService;
  private double nextStartMicros;

  CheckoutCell(long seed, int serviceCount, long eventsPerSecond) {
    random = new SplittableRandom(seed);
    meanIntervalMicros = 1e6 * EVENTS_PER_CHECKOUT / eventsPerSecond;
    requestsByService =
        Stream.<Queue<Request>>generate(
                () -> new PriorityQueue<>(Comparator.comparingLong(Request::getStartMicros)))
            .limit(serviceCount)
            .toList();
  }

  /** Removes and returns the requests to one service that start before {@code micros}, in order. */
  synchronized List<Request> takeRequests(int serviceIndex, long micros) {
    while (nextStartMicros < micros) {
      planCheckout((long) nextStartMicros);
      nextStartMicros += random.nextExponential() * meanIntervalMicros;
    }
    Queue<Request> queue = requestsByService.get(serviceIndex);
    List<Request> requests = new ArrayList<>();
    while (!queue.isEmpty() && queue.element().getStartMicros() < micros) {
      requests.add(queue.remove());
    }
    return requests;
  }

  private void planCheckout(long startMicros) {
    Checkout checkout =
        new Checkout(
            random.nextLong(),
            random.nextInt(requestsByService.size()),
            random.nextInt(USER_COUNT),
            ZipfKeys.getRank(random.nextLong()),
            startMicros,
            Math.min(
                MAX_STEP_MICROS,
                MEDIAN_STEP_MICROS * Math.exp(STEP_SIGMA * random.nextGaussian())));
    int span = Math.min(requestsByService.size(), random.nextInt(MIN_SPAN, MAX_SPAN + 1));
    planRequest(checkout, checkout.rootIndex, span, StepPath.ROOT, List.of(), startMicros);
  }

  /**
   * A request covers {@code span} consecutive services. Those with an even index call in parallel.
   */
  private Request planRequest(
      Checkout checkout,
      int serviceIndex,
      int span,
      StepPath callPath,
      List<StepPath> unjoined,
      long startMicros) {
    long[] commandMicros = new long[FIRST_CALL_STEP + 1];
    commandMicros[0] = startMicros;
    // All requests reach their first command equally soon, so its values follow their order.
    commandMicros[1] = startMicros + Hop.ACCESS_MICROS;
    commandMicros[2] = commandMicros[1] + Hop.ACCESS_MICROS;
    commandMicros[3] = commandMicros[2] + Hop.ACCESS_MICROS;
    for (int step = 4; step <= FIRST_CALL_STEP; step++) {
      commandMicros[step] = commandMicros[step - 1] + drawStepMicros(checkout);
    }
    int nextIndex = serviceIndex + 1;
    int remainingSpan = span - 1;
    int callCount = Math.min(remainingSpan, 1 + nextIndex % MAX_FAN_OUT);
    boolean parallel = callCount > 1 && serviceIndex % 2 == 0;
    List<Call> calls = new ArrayList<>(callCount);
    List<StepPath> running = unjoined;
    long endMicros = commandMicros[FIRST_CALL_STEP];
    for (int index = 0; index < callCount; index++) {
      int calleeSpan = remainingSpan / (callCount - index);
      StepPath step = callPath.appendStep(FIRST_CALL_STEP + index);
      long callMicros = parallel ? commandMicros[FIRST_CALL_STEP] : endMicros;
      Request callee =
          planRequest(
              checkout,
              nextIndex % requestsByService.size(),
              calleeSpan,
              parallel ? step.appendStep(1) : step,
              running,
              callMicros + drawStepMicros(checkout));
      calls.add(new Call(callee, callMicros, callee.endMicros + drawStepMicros(checkout)));
      endMicros = Math.max(endMicros, calls.get(index).endMicros);
      running = parallel ? Stream.concat(running.stream(), Stream.of(step)).toList() : running;
      nextIndex += calleeSpan;
      remainingSpan -= calleeSpan;
    }
    Request request =
        new Request(
            checkout,
            serviceIndex,
            span,
            callPath,
            unjoined,
            commandMicros,
            calls,
            endMicros + drawStepMicros(checkout));
    requestsByService.get(serviceIndex).add(request);
    return request;
  }

  private long drawStepMicros(Checkout checkout) {
    return Hop.ACCESS_MICROS + (long) (random.nextExponential() * checkout.stepMicros);
  }
}
