package io.raceproof.agent.context;

import io.raceproof.agent.site.SiteCapture;
import io.raceproof.redaction.Redactor;

/** The process-wide collaborators of the hooks. Set once, before any class is instrumented. */
@SuppressWarnings("NullAway.Init")
public final class AgentRuntime {
  private static Backend backend;
  private static Redactor redactor;
  private static SiteCapture sites;

  private AgentRuntime() {}

  public static void initialize(
      Backend selectedBackend, Redactor selectedRedactor, SiteCapture.StackWeaver stackWeaver) {
    backend = selectedBackend;
    redactor = selectedRedactor;
    sites = new SiteCapture(backend.getOrigin().service(), stackWeaver);
  }

  public static Backend getBackend() {
    return backend;
  }

  /** Returns the redactor of the current task's entry, or else the process's. */
  public static Redactor getRedactor() {
    Task task = Tracer.getCurrentTask();
    return task == null ? redactor : task.getRedactor();
  }

  public static Redactor getProcessRedactor() {
    return redactor;
  }

  static SiteCapture getSites() {
    return sites;
  }

  /**
   * Runs {@code recording} for a hook's wrapper, which has no bridge to keep failures from the
   * host.
   */
  public static void runGuarded(String library, Runnable recording) {
    try {
      recording.run();
    } catch (RuntimeException | Error failure) {
      backend.reportFailure(library, failure);
    }
  }
}
