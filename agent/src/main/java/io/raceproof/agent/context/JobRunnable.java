package io.raceproof.agent.context;

/** A scheduled task, each of whose runs is a trace. {@code name} is the target of its entries. */
public record JobRunnable(String name, Runnable body) implements Runnable {
  @Override
  public void run() {
    Tracer.runJob(name, body);
  }

  @Override
  public String toString() {
    return body.toString();
  }
}
