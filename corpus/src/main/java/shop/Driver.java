package shop;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Prints the schema or the labels, or drives and audits flows. Arguments:
 * schema|labels|drive|serial, comma-separated names, and for the last two the number of trials.
 */
public final class Driver {
  private record Audit(
      String name,
      Flow.Label label,
      String description,
      boolean hasJobs,
      int trialCount,
      int violationCount,
      TreeSet<String> errors) {}

  private static final int MAX_TRIAL_COUNT = 12;
  private final AtomicInteger entityCount = new AtomicInteger();
  private final Gateway gateway = new Gateway();
  private final boolean serial;
  private final int minTrialCount;

  private Driver(boolean serial, int minTrialCount) {
    this.minTrialCount = minTrialCount;
    this.serial = serial;
  }

  public static void main(String[] arguments) {
    List<Flow> flows = Catalog.loadFlows();
    List<String> knownNames = flows.stream().map(flow -> flow.name).toList();
    List<String> names = arguments[1].isEmpty() ? knownNames : List.of(arguments[1].split(","));
    if (!knownNames.containsAll(names)) {
      System.err.println(
          "--flows " + names + " has an unknown name; expected any of " + knownNames);
      System.exit(2);
    }
    if (arguments[0].equals("schema")) {
      flows.forEach(flow -> flow.tables.forEach(System.out::println));
      return;
    }
    if (arguments[0].equals("labels")) {
      flows.forEach(flow -> System.out.println(flow.name + " " + flow.label + " " + flow.group));
      return;
    }
    try {
      System.out.println(
          Http.JSON.toJson(
              new Driver(arguments[0].equals("serial"), Integer.parseInt(arguments[2]))
                  .auditFlows(flows.stream().filter(flow -> names.contains(flow.name)).toList())));
      System.exit(0);
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  private List<Audit> auditFlows(List<Flow> flows) throws Exception {
    gateway.startServer();
    List<Callable<Audit>> tasks = new ArrayList<>();
    // Flows with jobs take longest, so they start first.
    for (Flow flow : flows) {
      tasks.add(flow.hasJobs ? 0 : tasks.size(), () -> auditFlow(flow));
    }
    List<Audit> audits = new ArrayList<>();
    for (var future : Executors.newFixedThreadPool(8).invokeAll(tasks)) {
      audits.add(future.get());
    }
    return audits;
  }

  private Audit auditFlow(Flow flow) {
    ExecutorService requestExecutor =
        serial ? Executors.newSingleThreadExecutor() : Executors.newCachedThreadPool();
    int violationCount = 0;
    int trialCount = 0;
    TreeSet<String> errors = new TreeSet<>();
    while (trialCount < minTrialCount
        || (flow.label == Flow.Label.BUG && violationCount == 0 && trialCount < MAX_TRIAL_COUNT)) {
      trialCount++;
      Trial trial = new Trial(flow, Ids.createId(entityCount.incrementAndGet()), gateway);
      try {
        trial.runScript(requestExecutor);
        if (!flow.invariant.holds(trial)) {
          violationCount++;
        }
      } catch (Exception e) {
        errors.add(e.toString());
      }
      errors.addAll(trial.getErrors());
    }
    requestExecutor.shutdown();
    return new Audit(
        flow.name, flow.label, flow.description, flow.hasJobs, trialCount, violationCount, errors);
  }
}
