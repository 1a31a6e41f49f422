package com.example.safety;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RecursiveTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import redis.clients.jedis.Jedis;

/** The lifetime, reuse and serialized form of the objects that a service passes between threads. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ObjectCases {
  static final List<Case> ALL =
      List.of(
          new Case("serialized-tasks", 1, ObjectCases::serializeTasks),
          new Case("unloaded-plugin", 1, ObjectCases::unloadPlugin),
          new Case("generated-classes", 1, ObjectCases::generateClasses),
          new Case("element-methods", 1, ObjectCases::countElementCalls),
          new Case("pool-shutdown", 1, ObjectCases::shutDownPool),
          new Case("interrupted-thread", 1, ObjectCases::workWhileInterrupted),
          new Case("repeated-element", 500_000, ObjectCases::queueOneElement),
          new Case("resubmitted-task", 200_000, ObjectCases::resubmitTask),
          new Case("completion-service", 100_000, ObjectCases::takeCompletions),
          new Case("deep-stack", 2000, ObjectCases::readRecursively));

  private static final class ConstantTask extends RecursiveTask<Integer> {
    private static final long serialVersionUID = 1L;

    @Override
    protected Integer compute() {
      return 7;
    }
  }

  private ObjectCases() {}

  private static Object serializeTasks(Environment environment, int size) throws Exception {
    ConstantTask task = new ConstantTask();
    ForkJoinPool.commonPool().submit(task).get();
    Random random = new Random(5);
    List<Long> values = List.of(random.nextLong(), random.nextLong());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(
          List.of(
              task,
              random,
              new LinkedBlockingQueue<>(values),
              new ConcurrentLinkedQueue<>(values)));
    }
    return Arrays.hashCode(bytes.toByteArray());
  }

  private static Object unloadPlugin(Environment environment, int size) throws Exception {
    Reference<ClassLoader> loader = runPlugin(environment);
    for (int attempt = 0; attempt < 20 && !loader.refersTo(null); attempt++) {
      Thread.sleep(400);
      environment.measureHeap();
    }
    return loader.refersTo(null);
  }

  private static Reference<ClassLoader> runPlugin(Environment environment) throws Exception {
    try (URLClassLoader loader = new URLClassLoader(new URL[0]);
        Jedis redis = environment.connectRedis()) {
      environment.pool.submit(createProxy(loader, () -> redis.incr("plugin:runs"))).get();
      return new WeakReference<>(loader);
    }
  }

  /**
   * Every method of the result, also {@code hashCode} and {@code toString}, runs {@code action}.
   */
  private static Runnable createProxy(ClassLoader loader, Runnable action) {
    return (Runnable)
        Proxy.newProxyInstance(
            loader,
            new Class<?>[] {Runnable.class},
            (proxy, method, arguments) -> {
              action.run();
              return null;
            });
  }

  /** Long names make few classes stand for many. */
  private static Object generateClasses(Environment environment, int size) throws Exception {
    int classCount = 800;
    for (int index = 0; index < classCount; index++) {
      new GeneratingLoader().defineEmptyClass("com/example/" + "G".repeat(60_000) + index);
      if (index % 200 == 199) {
        System.gc();
        Thread.sleep(300);
      }
    }
    environment.measureHeap();
    return classCount;
  }

  private static final class GeneratingLoader extends ClassLoader {
    void defineEmptyClass(String internalName) throws IOException {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      DataOutputStream output = new DataOutputStream(bytes);
      output.writeInt(0xCAFEBABE);
      output.writeInt(52); // Java 8
      output.writeShort(5);
      int constantIndex = 1;
      for (String name : List.of(internalName, "java/lang/Object")) {
        output.writeByte(1); // CONSTANT_Utf8
        output.writeUTF(name);
        output.writeByte(7); // CONSTANT_Class
        output.writeShort(constantIndex);
        constantIndex += 2;
      }
      // The flags, the class, its superclass, and no interface, field, method or attribute.
      for (int field : new int[] {0, 2, 4, 0, 0, 0, 0}) {
        output.writeShort(field);
      }
      defineClass(internalName.replace('/', '.'), bytes.toByteArray(), 0, bytes.size());
    }
  }

  private static Object countElementCalls(Environment environment, int size) throws Exception {
    AtomicInteger callCount = new AtomicInteger();
    Runnable element = createProxy(Case.class.getClassLoader(), callCount::incrementAndGet);
    BlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();
    queue.put(element);
    environment.pool.submit(queue.take()).get();
    CompletableFuture.supplyAsync(() -> element, environment.pool).thenAccept(Runnable::run).get();
    return callCount.get();
  }

  private static Object shutDownPool(Environment environment, int size) {
    Semaphore gate = new Semaphore(0);
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
    Runnable removed = gate::release;
    Runnable pending = gate::drainPermits;
    List.<Runnable>of(gate::acquireUninterruptibly, removed, pending).forEach(pool::execute);
    List<Boolean> observed =
        List.of(pool.remove(removed), pool.shutdownNow().equals(List.of(pending)));
    gate.release();
    return observed;
  }

  private static Object workWhileInterrupted(Environment environment, int size) {
    try (Jedis redis = environment.connectRedis()) {
      Thread.currentThread().interrupt();
      for (int index = 0; index < 3000; index++) {
        redis.set("cleanup", index + "x".repeat(10_000));
      }
      return Thread.interrupted();
    }
  }

  private static Object queueOneElement(Environment environment, int size) throws Exception {
    BlockingQueue<Object> permits = new LinkedBlockingQueue<>();
    Object permit = new ConstantTask();
    for (int index = 0; index < size; index++) {
      permits.put(permit);
    }
    environment.measureHeap();
    return environment
        .pool
        .submit(
            () -> {
              for (int index = 0; index < size; index++) {
                permits.put(permits.take());
              }
              return permits.size();
            })
        .get();
  }

  private static Object resubmitTask(Environment environment, int size) {
    CompletableFuture<Integer> result = new CompletableFuture<>();
    environment.pool.execute(
        new Runnable() {
          private int runCount;

          @Override
          public void run() {
            if (++runCount < size) {
              environment.pool.execute(this);
            } else {
              environment.measureHeap();
              result.complete(runCount);
            }
          }
        });
    return result.join();
  }

  private static Object takeCompletions(Environment environment, int size) throws Exception {
    ExecutorCompletionService<byte[]> service = new ExecutorCompletionService<>(environment.pool);
    long byteCount = 0;
    for (int index = 0; index < size; index++) {
      service.submit(() -> new byte[10_000]);
      byteCount += index < 100 ? 0 : service.take().get().length;
    }
    environment.measureHeap();
    return byteCount;
  }

  private static Object readRecursively(Environment environment, int size) {
    try (Jedis redis = environment.connectRedis()) {
      return countMissingAncestors(redis, size);
    }
  }

  private static int countMissingAncestors(Jedis redis, int depth) {
    return depth == 0
        ? 0
        : (redis.exists("node:" + depth) ? 0 : 1) + countMissingAncestors(redis, depth - 1);
  }
}
