package com.example.redis;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.redisson.Redisson;
import org.redisson.api.BatchOptions;
import org.redisson.api.RBatch;
import org.redisson.api.RLock;
import org.redisson.api.RMap;
import org.redisson.api.RedissonClient;
import org.redisson.client.codec.StringCodec;
import org.redisson.config.Config;

/** Uses Redisson's objects, and fails if the agent changes a result. Arguments: port, password. */
@SuppressWarnings("LockNotBeforeTry")
public final class RedissonApplication {
  private final RedissonClient client;

  private RedissonApplication(RedissonClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws InterruptedException {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (thread, failure) -> {
              thread.getThreadGroup().uncaughtException(thread, failure);
              System.exit(1);
            });
    Config config = new Config().setCodec(StringCodec.INSTANCE).setNettyThreads(2);
    config
        .useSingleServer()
        .setAddress("redis://127.0.0.1:" + arguments[0])
        .setDatabase(2)
        .setConnectionMinimumIdleSize(1)
        .setPassword(arguments[1])
        .setTimeout(120_000)
        .setConnectTimeout(120_000);
    RedissonApplication application = new RedissonApplication(Redisson.create(config));
    application.useValues();
    application.useMap();
    application.useBatches();
    application.useReentrantLock();
    application.useOtherLocks();
    application.consumeQueue();
    System.exit(0);
  }

  private void useValues() {
    client.getAtomicLong("stock").delete();
    client.getBucket("large").set(RedisApplication.LARGE_VALUE);
    checkResult(client.getBucket("large").get(), RedisApplication.LARGE_VALUE);
    checkResult(client.getAtomicLong("stock").addAndGet(5), 5L);
    checkResult(client.getAtomicLong("stock").compareAndSet(5, 4), true);
  }

  private void useMap() {
    RMap<String, String> user = client.getMap("user");
    user.put("password", "hunter2");
    checkResult(user.putIfAbsent("password", "hunter3"), "hunter2");
    checkResult(user.get("password"), "hunter2");
    checkResult(user.remove("password"), "hunter2");
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void useBatches() {
    for (String mode : List.of("IN_MEMORY", "IN_MEMORY_ATOMIC", "REDIS_WRITE_ATOMIC")) {
      RBatch batch =
          client.createBatch(
              BatchOptions.defaults().executionMode(BatchOptions.ExecutionMode.valueOf(mode)));
      batch.getBucket("sold").setAsync("1");
      batch.getAtomicLong("sold").incrementAndGetAsync();
      checkResult(batch.execute().getResponses().get(1), 2L);
    }
  }

  private void useReentrantLock() {
    RLock lock = client.getLock("lock");
    lock.lock(90, TimeUnit.SECONDS);
    lock.lock(90, TimeUnit.SECONDS);
    checkResult(
        client.getLock("lock").tryLockAsync(Long.MAX_VALUE).toCompletableFuture().join(), false);
    lock.unlock();
    checkResult(lock.isHeldByCurrentThread(), true);
    lock.unlock();
    checkResult(lock.isLocked(), false);
  }

  private void useOtherLocks() {
    for (RLock lock :
        List.of(
            client.getFairLock("fair"),
            client.getReadWriteLock("shared").readLock(),
            client.getReadWriteLock("shared").writeLock())) {
      checkResult(lock.tryLock(), true);
      lock.unlock();
    }
  }

  private void consumeQueue() throws InterruptedException {
    client.getBlockingQueue("orders").add("812");
    checkResult(client.getBlockingQueue("orders").take(), "812");
    client.getAtomicLong("shipped").incrementAndGet();
  }

  private static void checkResult(Object actual, Object expected) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected " + expected + ", found " + actual);
    }
  }
}
