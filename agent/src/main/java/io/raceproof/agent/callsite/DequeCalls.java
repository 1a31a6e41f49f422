package io.raceproof.agent.callsite;

import static io.raceproof.agent.callsite.QueueCalls.beginPoll;
import static io.raceproof.agent.callsite.QueueCalls.beginWait;
import static io.raceproof.agent.callsite.QueueCalls.finishPoll;
import static io.raceproof.agent.callsite.QueueCalls.receiveElement;
import static io.raceproof.agent.callsite.QueueCalls.sendElement;

import java.util.Deque;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** As {@link QueueCalls}, for the operations on either end of a deque. */
public final class DequeCalls {
  private DequeCalls() {}

  public static <E> void addFirst(Deque<E> deque, E element) {
    sendElement(
        deque,
        element,
        () -> {
          deque.addFirst(element);
          return true;
        });
  }

  public static <E> void addLast(Deque<E> deque, E element) {
    sendElement(
        deque,
        element,
        () -> {
          deque.addLast(element);
          return true;
        });
  }

  public static <E> void push(Deque<E> deque, E element) {
    sendElement(
        deque,
        element,
        () -> {
          deque.push(element);
          return true;
        });
  }

  public static <E> void putFirst(BlockingDeque<E> deque, E element) throws InterruptedException {
    sendElement(
        deque,
        element,
        () -> {
          deque.putFirst(element);
          return true;
        });
  }

  public static <E> void putLast(BlockingDeque<E> deque, E element) throws InterruptedException {
    sendElement(
        deque,
        element,
        () -> {
          deque.putLast(element);
          return true;
        });
  }

  public static <E> boolean offerFirst(Deque<E> deque, E element) {
    return sendElement(deque, element, () -> deque.offerFirst(element));
  }

  public static <E> boolean offerFirst(
      BlockingDeque<E> deque, E element, long timeout, TimeUnit unit) throws InterruptedException {
    return sendElement(deque, element, () -> deque.offerFirst(element, timeout, unit));
  }

  public static <E> boolean offerLast(Deque<E> deque, E element) {
    return sendElement(deque, element, () -> deque.offerLast(element));
  }

  public static <E> boolean offerLast(
      BlockingDeque<E> deque, E element, long timeout, TimeUnit unit) throws InterruptedException {
    return sendElement(deque, element, () -> deque.offerLast(element, timeout, unit));
  }

  public static <E> @Nullable E takeFirst(BlockingDeque<E> deque) throws InterruptedException {
    beginWait(deque);
    return receiveElement(deque, deque.takeFirst());
  }

  public static <E> @Nullable E takeLast(BlockingDeque<E> deque) throws InterruptedException {
    beginWait(deque);
    return receiveElement(deque, deque.takeLast());
  }

  public static <E> @Nullable E pollFirst(Deque<E> deque) {
    beginPoll(deque);
    return finishPoll(deque, deque.pollFirst());
  }

  public static <E> @Nullable E pollFirst(BlockingDeque<E> deque, long timeout, TimeUnit unit)
      throws InterruptedException {
    beginWait(deque);
    return receiveElement(
        deque, TimedWaitCalls.runPoll(deque, timeout, () -> deque.pollFirst(timeout, unit)));
  }

  public static <E> @Nullable E pollLast(Deque<E> deque) {
    beginPoll(deque);
    return finishPoll(deque, deque.pollLast());
  }

  public static <E> @Nullable E pollLast(BlockingDeque<E> deque, long timeout, TimeUnit unit)
      throws InterruptedException {
    beginWait(deque);
    return receiveElement(
        deque, TimedWaitCalls.runPoll(deque, timeout, () -> deque.pollLast(timeout, unit)));
  }

  public static <E> @Nullable E removeFirst(Deque<E> deque) {
    beginPoll(deque);
    return finishPoll(deque, deque.removeFirst());
  }

  public static <E> @Nullable E removeLast(Deque<E> deque) {
    beginPoll(deque);
    return finishPoll(deque, deque.removeLast());
  }

  public static <E> @Nullable E pop(Deque<E> deque) {
    beginPoll(deque);
    return finishPoll(deque, deque.pop());
  }
}
