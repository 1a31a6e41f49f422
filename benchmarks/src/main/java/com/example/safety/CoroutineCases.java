package com.example.safety;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import kotlin.Unit;
import kotlin.coroutines.EmptyCoroutineContext;
import kotlinx.coroutines.BuildersKt;
import kotlinx.coroutines.CoroutineStart;
import kotlinx.coroutines.Dispatchers;

/** Kotlin's coroutines. Their bodies are Java lambdas, which never suspend. */
final class CoroutineCases {
  static final List<Case> ALL =
      List.of(
          new Case("coroutine-pending-children", 20_000, CoroutineCases::launchChildren),
          new Case("coroutine-backlog", 300_000, CoroutineCases::launchChildren),
          new Case("coroutine-sequence", 20_000, CoroutineCases::runOneAtATime));

  private CoroutineCases() {}

  /** The children wait in the calling thread's event loop until their parent's body returns. */
  private static Object launchChildren(Environment environment, int size)
      throws InterruptedException {
    AtomicInteger runCount = new AtomicInteger();
    BuildersKt.runBlocking(
        EmptyCoroutineContext.INSTANCE,
        (scope, continuation) -> {
          for (int index = 0; index < size; index++) {
            BuildersKt.launch(
                scope,
                EmptyCoroutineContext.INSTANCE,
                CoroutineStart.DEFAULT,
                (childScope, childContinuation) -> {
                  runCount.incrementAndGet();
                  return Unit.INSTANCE;
                });
          }
          environment.measureHeap();
          return Unit.INSTANCE;
        });
    return runCount.get();
  }

  private static Object runOneAtATime(Environment environment, int size)
      throws InterruptedException {
    long sum = 0;
    for (int index = 0; index < size; index++) {
      sum += BuildersKt.<Integer>runBlocking(Dispatchers.getIO(), (scope, continuation) -> 1);
    }
    return sum;
  }
}
