package shop;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.regex.Pattern;

/** One execution of a flow's traffic script on a fresh entity, with its responses. */
public final class Trial extends Context {
  private record Response(String operation, int status, String body) {}

  private static final Pattern REQUEST = Pattern.compile("(\\w+)(?::(\\d+))?(?:\\+(\\d+))?");
  private static final List<Integer> EXPECTED_STATUSES =
      List.of(200, 201, 202, 401, 402, 403, 404, 409, 410, 412, 422, 423, 429);
  private final List<Response> responses = new CopyOnWriteArrayList<>();
  private final Gateway gateway;

  Trial(Flow flow, long id, Gateway gateway) {
    super(flow, new Input(id, "auditor", 0));
    this.gateway = gateway;
  }

  /** Creates the entity, runs the script, waits for the jobs and calls every reader. */
  void runScript(ExecutorService executor) throws Exception {
    if (flow.endpoints.containsKey("create")) {
      runRequest("create", 0);
    }
    for (String stage : flow.script.split(";")) {
      List<Callable<Boolean>> requests = new ArrayList<>();
      for (String request : stage.split("\\|")) {
        int userIndex = requests.size();
        requests.add(() -> runRequest(request.trim(), userIndex));
      }
      for (var future : executor.invokeAll(requests)) {
        future.get();
      }
    }
    if (flow.hasJobs) {
      Thread.sleep(700);
      int maxAttemptCount = flow.label == Flow.Label.CORRECT ? 100 : 12;
      for (int attempt = 0; attempt < maxAttemptCount && !flow.invariant.holds(this); attempt++) {
        Thread.sleep(200);
      }
    }
    for (var entry : flow.endpoints.entrySet()) {
      if (entry.getValue().method().equals("GET")) {
        runRequest(entry.getKey(), 0);
      }
    }
  }

  private boolean runRequest(String request, int userIndex) throws Exception {
    var match = REQUEST.matcher(request);
    if (!match.matches()) {
      throw new IllegalArgumentException("invalid request in script: " + request);
    }
    Thread.sleep(parseLong(match.group(3)));
    String operation = match.group(1);
    Input input =
        new Input(
            id,
            Ids.createUserName(id, userIndex),
            match.group(2) == null ? 1 : parseLong(match.group(2)));
    if (flow.clientWorkflows.containsKey(operation)) {
      return responses.add(runClientWorkflow(operation, input));
    }
    var response = sendRequest(operation, input);
    String body = RequestIds.removeRequestId(response.body());
    return responses.add(new Response(operation, response.statusCode(), body));
  }

  private Response runClientWorkflow(String operation, Input input) throws Exception {
    try {
      flow.clientWorkflows.get(operation).run(new Context(flow, input));
      return new Response(operation, 200, "{}");
    } catch (RejectedException e) {
      return new Response(operation, e.status, e.getMessage());
    }
  }

  private List<String> getBodies(String operation) {
    return responses.stream()
        .filter(response -> response.operation().equals(operation) && response.status() / 100 == 2)
        .map(Response::body)
        .toList();
  }

  public long countOk(String operation) {
    return getBodies(operation).size();
  }

  public long countDistinct(String operation) {
    return getBodies(operation).stream().distinct().count();
  }

  /** Returns {@code field} of each successful {@link Reply} of {@code operation}. */
  public List<String> getValues(String operation, String field) {
    return getBodies(operation).stream()
        .map(body -> Reply.parseData(body).getString(field))
        .toList();
  }

  public long countDistinct(String operation, String field) {
    return getValues(operation, field).stream().distinct().count();
  }

  public long sumGateway(String endpoint) {
    return gateway.sumAmounts(endpoint, id);
  }

  List<String> getErrors() {
    return responses.stream()
        .filter(response -> !EXPECTED_STATUSES.contains(response.status()))
        .filter(response -> response.status() != 500 || !flow.allowsServerErrors)
        .map(Response::toString)
        .toList();
  }
}
