package shop.set5;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import shop.Context;
import shop.Document;
import shop.Flow;
import shop.Reply;
import shop.Service;

/** Builds a flow from one aggregate, its readers and handlers that use a {@link Session}. */
final class Application {
  interface Handler {
    Document handle(Session session) throws Exception;
  }

  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final String BASE_COLUMNS =
      "remark text, deleted boolean not null default false, created_by text, updated_by text,"
          + " created_at timestamptz default now(), updated_at timestamptz default now(), ";
  final Flow flow;
  final List<String> childTables = new ArrayList<>();
  String rootTable;
  private final List<Option> options;
  private final List<String> seedStatements = new ArrayList<>();

  Application(Flow flow, Option... options) {
    this.flow = flow;
    this.options = List.of(options);
  }

  boolean hasOption(Option option) {
    return options.contains(option);
  }

  Application inService(Service service) {
    flow.inService(service);
    return this;
  }

  /** Adds the root table, its reader, the create endpoint and what the options require. */
  Application addRoot(String table, String columns) {
    rootTable = table;
    flow.addTable(
            "tenants",
            "name text default 'Main', currency text default 'EUR', status text default 'ACTIVE'")
        .addTable(table, "tenant_id bigint, " + BASE_COLUMNS + columns)
        .onTransaction(
            "create",
            c -> {
              for (String statement : seedStatements) {
                c.update(statement);
              }
              return Reply.created(c.selectRow(table));
            });
    seedStatements.add("insert into @tenants (id) values (:id)");
    seedStatements.add("insert into @" + table + " (id, tenant_id) values (:id, :id)");
    if (hasOption(Option.SERVER_ERRORS)) {
      flow.allowServerErrors();
    }
    if (hasOption(Option.OPERATION_LOG)) {
      flow.addChildTable(
              "operations",
              "title text, operator text, response text, created_at timestamptz default now()")
          .showQuery(
              "operations",
              "select * from @operations where parent_id = :id order by id desc limit 10");
    }
    if (hasOption(Option.SESSION_TOKENS)) {
      flow.onPost(
          "login",
          c -> {
            String token = UUID.randomUUID().toString();
            c.redis.setex(
                toSessionKey(token),
                1800,
                Document.of("userId", c.id, "username", "member" + c.id).toJson());
            return Reply.ok("token", token);
          });
    }
    return onGet(table, Session::findRoot);
  }

  /** Adds a child table and a paged reader that joins it to the root. */
  Application addChildren(String table, String columns) {
    childTables.add(table);
    String keyType = hasOption(Option.UUID_KEYS) ? "uuid default gen_random_uuid()" : "bigserial";
    flow.addSchema(
        "create table @%s (id %s primary key, parent_id bigint not null, %s)"
            .formatted(table, keyType, BASE_COLUMNS + columns));
    String source =
        " from @%s c join @%s p on p.id = c.parent_id where p.id = :id and c.deleted = false"
            .formatted(table, rootTable);
    return onGet(
        table,
        s ->
            Document.of(
                "totalElements",
                s.queryLong("select count(*)" + source),
                "content",
                s.queryDocuments(
                    "select c.*, p.tenant_id"
                        + source
                        + " order by c.created_at desc limit ? offset ?",
                    20,
                    0),
                "number",
                0,
                "size",
                20));
  }

  Application addSchema(String statement) {
    flow.addSchema(statement);
    return this;
  }

  /** Makes the create endpoint insert one child for each value list in {@code rows}. */
  Application seedRows(String table, String columns, String... rows) {
    for (String row : rows) {
      seedStatements.add(
          "insert into @%s (parent_id, %s) values (:id, %s)".formatted(table, columns, row));
    }
    return this;
  }

  /** Adds the endpoint that {@link Session#putRoot} calls. */
  Application addReplaceEndpoint() {
    flow.onPost(
        "replace",
        c ->
            handleRequest(
                new Context.Input(c.id, "internal", 0),
                wrapTransaction(s -> s.mergeRoot(Document.parseJson(c.user)))));
    return this;
  }

  Application onGet(String operation, Handler handler) {
    flow.onGet(operation, c -> handleRequest(new Context.Input(c.id, c.user, 0), handler));
    return this;
  }

  /** Adds a handler whose entities are flushed immediately before the commit. */
  Application onTransaction(String operation, Handler handler) {
    return onPost(operation, wrapTransaction(handler));
  }

  /** Adds a handler that runs in autocommit mode. */
  Application onPost(String operation, Handler handler) {
    flow.onPost(operation, c -> interceptRequest(operation, authenticateRequest(c), handler));
    if (hasOption(Option.SESSION_TOKENS)) {
      flow.addClientWorkflow(
          operation,
          c -> {
            String token = c.fetchDocument("login").getString("token");
            var response = c.sendRequest(operation, new Context.Input(0, token, c.amount));
            c.require(response.statusCode() == 200, response.statusCode(), response.body());
          });
    }
    return this;
  }

  void verifyWith(String script, Flow.Invariant invariant) {
    flow.verifyWith(script, invariant);
  }

  /** Audits {@code predicate}, an SQL expression on the root's row. */
  void verifyRoot(String script, String predicate) {
    verifyRoot(script, predicate, t -> true);
  }

  void verifyRoot(String script, String predicate, Flow.Invariant invariant) {
    verifyWith(
        script,
        t -> t.selectLong(rootTable, "(" + predicate + ")::int") == 1 && invariant.holds(t));
  }

  private String toSessionKey(String token) {
    return flow.name + ":session:" + token;
  }

  private Context.Input authenticateRequest(Context context) {
    if (!hasOption(Option.SESSION_TOKENS)) {
      return new Context.Input(context.id, context.user, context.amount);
    }
    Document principal = Document.parseJson(context.redis.get(toSessionKey(context.user)));
    context.require(!principal.isEmpty(), 401, "invalid_token");
    return new Context.Input(
        principal.getLong("userId"), principal.getString("username"), context.amount);
  }

  private Reply interceptRequest(String operation, Context.Input input, Handler handler)
      throws Exception {
    if (!hasOption(Option.OPERATION_LOG)) {
      return handleRequest(input, handler);
    }
    Context context = new Context(flow, input);
    context.require(context.selectRow("tenants").hasStatus("ACTIVE"), 403, "tenant_disabled");
    Reply reply = handleRequest(input, handler);
    context.update(
        "insert into @operations (parent_id, title, operator, response) values (:id, ?, :user, ?)",
        operation,
        reply.data().toJson());
    return reply;
  }

  private static Handler wrapTransaction(Handler handler) {
    return session -> {
      Document response = new Document();
      session.runTransaction(
          () -> {
            Document entity = handler.handle(session);
            session.simulateWork();
            session.flushEntities();
            response.putAll(entity);
          });
      for (Context.Block callback : session.afterCommitCallbacks) {
        callback.run();
      }
      return response;
    };
  }

  private Reply handleRequest(Context.Input input, Handler handler) throws Exception {
    for (int attempt = 1; ; attempt++) {
      try {
        Document result = handler.handle(new Session(this, input));
        return hasOption(Option.RESULT_CODES)
            ? Reply.ok("code", 0, "msg", "success", "result", result)
            : Reply.ok(result);
      } catch (Context.RejectedException e) {
        return translateRejection(e);
      } catch (SQLException | Session.OptimisticLockException e) {
        if (e instanceof SQLException failure && !"23505".equals(failure.getSQLState())) {
          throw e;
        }
        if (hasOption(Option.RETRY) && attempt < MAX_ATTEMPT_COUNT) {
          continue;
        }
        if (hasOption(Option.SERVER_ERRORS)) {
          throw e;
        }
        return translateRejection(
            new Context.RejectedException(
                409, e instanceof SQLException ? "duplicate_key" : "version_conflict"));
      }
    }
  }

  private Reply translateRejection(Context.RejectedException rejection) {
    if (hasOption(Option.RESULT_CODES)) {
      return Reply.ok("code", 500, "msg", rejection.getMessage());
    }
    throw hasOption(Option.SERVER_ERRORS)
        ? new IllegalStateException(rejection.getMessage())
        : rejection;
  }
}
