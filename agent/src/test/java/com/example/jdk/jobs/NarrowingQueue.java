package com.example.jdk.jobs;

import java.util.concurrent.LinkedBlockingQueue;

/** Its {@link #poll} returns a class that other packages cannot access. */
@SuppressWarnings("serial")
public final class NarrowingQueue extends LinkedBlockingQueue<NarrowingQueue.Job> {
  record Job(Runnable body) implements Runnable {
    @Override
    public void run() {
      body.run();
    }
  }

  public void addJob(Runnable body) {
    add(new Job(body));
  }

  @Override
  public Job poll() {
    return super.poll();
  }
}
