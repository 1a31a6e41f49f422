package com.example.safety;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Chains and collections of futures. */
final class FutureCases {
  static final List<Case> ALL =
      List.of(
          new Case("async-chain", 10_000, FutureCases::chainStages),
          new Case("pending-chain", 300_000, FutureCases::chainPendingStages),
          new Case("composed-chain", 20_000, FutureCases::composeStages),
          new Case("diamond-chain", 20_000, FutureCases::combineWithItself),
          new Case("unused-fallbacks", 50_000, FutureCases::skipFallbacks),
          new Case("accumulated-all-of", 100_000, FutureCases::accumulateAllOf),
          new Case("wide-all-of", 20_000, FutureCases::joinAllOf),
          new Case("retained-futures", 200_000, FutureCases::retainFutures),
          new Case("large-results", 1000, FutureCases::discardLargeResults),
          new Case("delayed-executor", 1, FutureCases::delayCommand),
          new Case("stack-overflow", 1, FutureCases::overflowStack));

  private FutureCases() {}

  private static Object chainStages(Environment environment, int size) throws Exception {
    CompletableFuture<Integer> last = CompletableFuture.completedFuture(0);
    for (int index = 0; index < size; index++) {
      last = last.thenApplyAsync(value -> value + 1, environment.pool);
    }
    return last.join();
  }

  private static Object chainPendingStages(Environment environment, int size) throws Exception {
    CompletableFuture<Integer> first = new CompletableFuture<>();
    CompletableFuture<Integer> last = first;
    for (int index = 0; index < size; index++) {
      last = last.thenApply(value -> value + 1);
    }
    environment.measureHeap();
    first.complete(0);
    return last.join();
  }

  private static Object composeStages(Environment environment, int size) throws Exception {
    CompletableFuture<Integer> last = CompletableFuture.completedFuture(0);
    for (int index = 0; index < size; index++) {
      last =
          last.thenCompose(
              value -> CompletableFuture.supplyAsync(() -> value + 1, environment.pool));
    }
    return last.join();
  }

  private static Object combineWithItself(Environment environment, int size) throws Exception {
    CompletableFuture<Integer> last = CompletableFuture.completedFuture(0);
    for (int index = 0; index < size; index++) {
      last = last.thenCombine(last, (left, right) -> left + 1);
    }
    return last.join();
  }

  private static Object skipFallbacks(Environment environment, int size) throws Exception {
    CompletableFuture<Integer> last = CompletableFuture.completedFuture(1);
    int sum = 0;
    for (int index = 0; index < size; index++) {
      last = last.exceptionally(failure -> 0);
      sum += last.join();
    }
    environment.measureHeap();
    return sum;
  }

  private static Object accumulateAllOf(Environment environment, int size) throws Exception {
    CompletableFuture<?> all = CompletableFuture.allOf();
    for (int index = 0; index < size; index++) {
      all = CompletableFuture.allOf(all, CompletableFuture.runAsync(() -> {}, Runnable::run));
    }
    environment.measureHeap();
    all.join();
    return all.isDone();
  }

  private static Object joinAllOf(Environment environment, int size) throws Exception {
    List<CompletableFuture<Integer>> futures =
        IntStream.range(0, size)
            .mapToObj(index -> CompletableFuture.supplyAsync(() -> index, environment.pool))
            .toList();
    CompletableFuture<?> all =
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    return futures.stream()
        .mapToLong(future -> all.thenApply(unused -> future.join()).join())
        .sum();
  }

  private static Object retainFutures(Environment environment, int size) throws Exception {
    List<FutureTask<Integer>> futures = new ArrayList<>();
    for (int index = 0; index < size; index++) {
      FutureTask<Integer> future = new FutureTask<>(() -> 1);
      future.run();
      futures.add(future);
    }
    environment.measureHeap();
    int sum = 0;
    for (Future<Integer> future : futures) {
      sum += future.get();
    }
    return sum;
  }

  private static Object discardLargeResults(Environment environment, int size) throws Exception {
    long byteCount = 0;
    for (int index = 0; index < size; index++) {
      byteCount +=
          CompletableFuture.supplyAsync(() -> new byte[1 << 20], Runnable::run).join().length;
    }
    environment.measureHeap();
    return byteCount;
  }

  private static Object delayCommand(Environment environment, int size) throws Exception {
    CompletableFuture<Runnable> received = new CompletableFuture<>();
    Runnable command = () -> {};
    CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, received::complete)
        .execute(command);
    return received.get() == command;
  }

  private static Object overflowStack(Environment environment, int size) throws Exception {
    try {
      return recurseForever();
    } catch (StackOverflowError | CompletionException overflow) {
      return environment.pool.submit(() -> "recovered").get();
    }
  }

  @SuppressWarnings("InfiniteRecursion")
  private static int recurseForever() {
    return CompletableFuture.supplyAsync(() -> 1, Runnable::run).join() + recurseForever();
  }
}
