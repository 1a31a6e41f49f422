package io.raceproof.agent.callsite;

import java.lang.management.RuntimeMXBean;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TransferQueue;
import java.util.concurrent.locks.Condition;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Maps JDK methods to the static methods that replace calls to them. A replacement has the JDK
 * method's name. It takes the receiver, if any, then the arguments, and last, if it records a
 * value, the hash of the calling method. Thread-safe.
 */
final class Replacements {
  private static final String DEQUE_TYPES =
      "util/Deque util/concurrent/BlockingDeque util/concurrent/LinkedBlockingDeque util/concurrent/ConcurrentLinkedDeque";
  private static final String QUEUE_TYPES =
      DEQUE_TYPES
          + " util/Queue util/AbstractQueue util/concurrent/BlockingQueue util/concurrent/ArrayBlockingQueue util/concurrent/LinkedBlockingQueue util/concurrent/PriorityBlockingQueue util/concurrent/SynchronousQueue util/concurrent/TransferQueue util/concurrent/LinkedTransferQueue util/concurrent/DelayQueue util/concurrent/ConcurrentLinkedQueue";

  /** An owner that has every rule of a queue. */
  private static final String DEQUE_OWNER = "java/util/Deque";

  /** {@code receivers} holds the types as which the holder's methods take a receiver. */
  private record Rule(Class<?> holderClass, List<Class<?>> receivers, boolean takesCaller) {
    String getHolder() {
      return Type.getInternalName(holderClass);
    }
  }

  record Replacement(String holder, String descriptor, boolean takesCaller) {}

  private final Map<String, List<Rule>> rulesByOwner = new HashMap<>();

  /** Filled on demand, since reflection loads the types in all of a holder's signatures. */
  private final Map<Class<?>, Set<String>> methodsByHolder = new ConcurrentHashMap<>();

  private Replacements() {
    addRule(
        WaitCalls.class,
        "lang/Thread util/concurrent/TimeUnit util/concurrent/locks/LockSupport util/concurrent/CountDownLatch util/concurrent/CompletableFuture",
        TimeUnit.class,
        CountDownLatch.class,
        CompletableFuture.class);
  }

  Replacements(boolean replay) {
    this();
    if (replay) {
      addRule(ProcessCalls.class, "lang/Thread", Thread.class);
      addRule(ProcessCalls.class, "lang/ProcessHandle", ProcessHandle.class);
      addRule(ProcessCalls.class, "lang/management/RuntimeMXBean", RuntimeMXBean.class);
    }
    addRule(
        TimeCalls.class,
        "lang/System time/Instant time/Clock time/InstantSource util/Calendar",
        InstantSource.class);
    addRule(
        RandomCalls.class,
        "lang/Math lang/StrictMath util/UUID util/Random util/SplittableRandom util/random/RandomGenerator util/concurrent/ThreadLocalRandom security/SecureRandom",
        RandomGenerator.class);
    addRule(TimedWaitCalls.class, "util/concurrent/TimeUnit", TimeUnit.class);
    addRule(TimedWaitCalls.class, "lang/Object", Object.class);
    addRule(TimedWaitCalls.class, "util/concurrent/CountDownLatch", CountDownLatch.class);
    addRule(TimedWaitCalls.class, "util/concurrent/Semaphore", Semaphore.class);
    addRule(TimedWaitCalls.class, "util/concurrent/locks/Condition", Condition.class);
    addRule(
        QueueCalls.class,
        QUEUE_TYPES,
        Queue.class,
        BlockingQueue.class,
        DelayQueue.class,
        TransferQueue.class);
    addRule(QueueBatchCalls.class, QUEUE_TYPES, Queue.class, BlockingQueue.class);
    addRule(DequeCalls.class, DEQUE_TYPES, Deque.class, BlockingDeque.class);
    addRule(CollectionCalls.class, "util/Collection util/AbstractCollection", Collection.class);
    rulesByOwner.put(
        "com/google/common/util/concurrent/Uninterruptibles",
        List.of(new Rule(UninterruptibleCalls.class, List.of(), false)));
  }

  /** Returns only the replacements of {@link WaitCalls}. */
  static Replacements createForSleeps() {
    return new Replacements();
  }

  boolean isQueueOperation(String name) {
    return hasMethod(DEQUE_OWNER, name + "(");
  }

  /** Whether a class that references this method may have a call to rewrite. */
  boolean mayReplace(String owner, String name) {
    return hasMethod(owner, name + "(")
        || (name.equals("now") && owner.startsWith("java/time/"))
        || owner.equals("java/util/Date");
  }

  @Nullable Replacement findForCall(
      String owner, String name, String descriptor, boolean isStatic) {
    return findReplacement(owner, name, descriptor, isStatic, null);
  }

  @Nullable Replacement findForSubtype(QueueSubtype subtype, String name, String descriptor) {
    return findReplacement(
        DEQUE_OWNER, name, subtype.eraseDescriptor(name, descriptor), false, subtype);
  }

  private @Nullable Replacement findReplacement(
      String owner,
      String name,
      String descriptor,
      boolean isStatic,
      @Nullable QueueSubtype subtype) {
    for (Rule rule : rulesByOwner.getOrDefault(owner, List.of())) {
      String suffix =
          rule.takesCaller ? descriptor.substring(1).replace(")", "I)") : descriptor.substring(1);
      for (String receiver : isStatic ? List.of("") : listReceivers(rule, subtype)) {
        if (getMethods(rule).contains(name + "(" + receiver + suffix)) {
          return new Replacement(rule.getHolder(), "(" + receiver + suffix, rule.takesCaller);
        }
      }
    }
    return null;
  }

  /** A subtype may declare a method of a queue interface that it does not implement. */
  private static List<String> listReceivers(Rule rule, @Nullable QueueSubtype subtype) {
    List<String> descriptors = new ArrayList<>();
    for (Class<?> receiver : rule.receivers) {
      if (subtype == null || subtype.isSubtypeOf(receiver)) {
        descriptors.add(Type.getDescriptor(receiver));
      }
    }
    return descriptors;
  }

  private boolean hasMethod(String owner, String prefix) {
    for (Rule rule : rulesByOwner.getOrDefault(owner, List.of())) {
      for (String method : getMethods(rule)) {
        if (method.startsWith(prefix)) {
          return true;
        }
      }
    }
    return false;
  }

  private Set<String> getMethods(Rule rule) {
    Set<String> methods = methodsByHolder.get(rule.holderClass);
    if (methods == null) {
      methods = new HashSet<>();
      for (Method method : rule.holderClass.getDeclaredMethods()) {
        if (Modifier.isPublic(method.getModifiers())) {
          methods.add(method.getName() + Type.getMethodDescriptor(method));
        }
      }
      methodsByHolder.put(rule.holderClass, methods);
    }
    return methods;
  }

  private void addRule(Class<?> holder, String owners, Class<?>... receiverTypes) {
    boolean recordsValues = holder == TimeCalls.class || holder == RandomCalls.class;
    for (String owner : owners.split(" ", -1)) {
      rulesByOwner
          .computeIfAbsent("java/" + owner, unused -> new ArrayList<>())
          .add(new Rule(holder, List.of(receiverTypes), recordsValues));
    }
  }
}
