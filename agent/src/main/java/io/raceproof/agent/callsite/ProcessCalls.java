package io.raceproof.agent.callsite;

import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.run.Perturbation;
import java.lang.management.RuntimeMXBean;

/**
 * Replaces, in replay only, the calls that identify a thread or process. A perturbed run alters
 * their results, so that the oracle masks data derived from them. See {@link Replacements}.
 */
public final class ProcessCalls {

  private ProcessCalls() {}

  public static String getName(Thread thread) {
    return perturbName(thread.getName());
  }

  public static String getName(RuntimeMXBean runtime) {
    return perturbName(runtime.getName());
  }

  public static long getId(Thread thread) {
    return perturbId(thread.getId());
  }

  public static long pid(ProcessHandle process) {
    return perturbId(process.pid());
  }

  private static String perturbName(String name) {
    return Tracer.isPerturbed()
        ? name.replaceAll("[0-9]+", Perturbation.PROCESS_ID_PREFIX + "$0")
        : name;
  }

  private static long perturbId(long id) {
    return Long.parseLong(perturbName(Long.toString(id)));
  }
}
