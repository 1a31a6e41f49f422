package shop;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One feature: its tables, endpoints, jobs, traffic script and audited invariant. */
final class Flow {
  enum Label {
    CORRECT,
    ACCEPTED,
    BUG
  }

  interface Handler {
    Object handle(Context context) throws Exception;
  }

  interface Action {
    void run(Context context) throws Exception;
  }

  interface Invariant {
    boolean holds(Trial trial) throws Exception;
  }

  record Endpoint(Service service, String method, Handler handler) {}

  record Job(Service service, Action action) {}

  final String group;
  final String name;
  final Label label;
  final String description;
  final List<String> tables = new ArrayList<>();
  final Map<String, Endpoint> endpoints = new LinkedHashMap<>();
  final List<Job> jobs = new ArrayList<>();
  String script;
  Invariant invariant;
  private Service service;

  Flow(String group, String name, Label label, Service service, String description) {
    this.group = group;
    this.name = name;
    this.label = label;
    this.service = service;
    this.description = description;
  }

  String getPath(String operation) {
    return "/" + group + "/" + name + "/" + operation + "/";
  }

  /** Selects the service of the endpoints and jobs that follow. */
  Flow inService(Service next) {
    service = next;
    return this;
  }

  /** Adds a table with one row per entity. */
  Flow addTable(String suffix, String columns) {
    return addDefinition(suffix, "id bigint primary key, " + columns);
  }

  /** Adds a table with any number of rows per entity. */
  Flow addChildTable(String suffix, String columns) {
    return addDefinition(suffix, "id bigserial primary key, parent_id bigint not null, " + columns);
  }

  private Flow addDefinition(String suffix, String columns) {
    tables.add("create table " + name + "_" + suffix + " (" + columns + ");");
    return this;
  }

  /** Adds a POST endpoint that responds with the result of {@code handler}. */
  Flow onPost(String operation, Handler handler) {
    endpoints.put(operation, new Endpoint(service, "POST", handler));
    return this;
  }

  /** Adds a POST endpoint that responds with a constant acknowledgement. */
  Flow onCommand(String operation, Action action) {
    return onPost(
        operation,
        c -> {
          action.run(c);
          return "ok";
        });
  }

  /** Adds a POST endpoint that executes {@code statements} atomically. */
  Flow onSql(String operation, String... statements) {
    return onCommand(
        operation,
        c -> {
          if (statements.length == 1) {
            c.update(statements[0]);
          } else {
            c.runTransaction(
                () -> {
                  for (String statement : statements) {
                    c.update(statement);
                  }
                });
          }
        });
  }

  Flow onGet(String operation, Handler handler) {
    endpoints.put(operation, new Endpoint(service, "GET", handler));
    return this;
  }

  Flow showRows(String sql) {
    return onGet("page", c -> c.queryRows(sql));
  }

  Flow showKeys(String... parts) {
    return onGet(
        "view",
        c -> {
          Map<String, String> values = new LinkedHashMap<>();
          for (String part : parts) {
            values.put(part, c.getString(part));
          }
          return values;
        });
  }

  Flow showHash(String part) {
    return onGet("details", c -> new TreeMap<>(c.redis.hgetAll(c.toKey(part))));
  }

  Flow seedKey(String part, Object value) {
    return onCommand("create", c -> c.setValue(part, value));
  }

  /** Adds a table, and a create endpoint that inserts a row of default values. */
  Flow seedTable(String suffix, String columns) {
    return addTable(suffix, columns)
        .onSql("create", "insert into @" + suffix + " (id) values (:id)");
  }

  Flow addJob(Action action) {
    jobs.add(new Job(service, action));
    return this;
  }

  /** Adds a job that runs {@code action} for each message of the flow's Redis queue. */
  Flow addConsumer(Action action) {
    return addJob(
        c -> {
          String message;
          while ((message = c.redis.rpop(name + ":queue")) != null) {
            action.run(new Context(this, Http.JSON.fromJson(message, Context.Input.class)));
          }
        });
  }

  /**
   * Sets the traffic and invariant. In {@code script}, ";" separates sequential stages and "|"
   * concurrent requests. A request is {@code operation[:amount][+delayMillis]}, and its index in
   * the stage selects the user.
   */
  void verifyWith(String script, Invariant invariant) {
    this.script = script;
    this.invariant = invariant;
  }
}
