package io.raceproof.server.api;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.raceproof.collector.Collector;
import io.raceproof.controller.Controller;
import io.raceproof.controller.leader.BulkQueues;
import io.raceproof.controller.leader.RequestQueue;
import io.raceproof.controller.raft.NoLeaderException;
import io.raceproof.controller.raft.PeerMethod;
import io.raceproof.protocol.cluster.ExampleHolder;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.config.EnumNames;
import io.raceproof.server.document.Resources;
import io.raceproof.server.rpc.CollectorClient;
import io.raceproof.server.rpc.ControlMethod;
import io.raceproof.server.rpc.ExampleClient;
import io.raceproof.server.rpc.NodeClient;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The routes that concern this node alone: health, metrics, its configuration and its controller.
 */
final class NodeRoutes {
  private final ApiServer.Backend backend;

  NodeRoutes(ApiServer.Backend backend) {
    this.backend = backend;
  }

  void addRoutes(RoutesConfig routes) {
    routes.get("/healthz", context -> context.result("ok\n"), Permission.PUBLIC);
    routes.get("/readyz", this::sendReadiness, Permission.PUBLIC);
    routes.get(
        "/openapi.yaml",
        context ->
            context.contentType("application/yaml").result(Resources.readText("openapi.yaml")),
        Permission.PUBLIC);
    routes.get(
        "/metrics",
        context -> context.contentType(Metrics.CONTENT_TYPE).result(Metrics.scrapeMetrics(backend)),
        Permission.READ);
    routes.post(
        "/api/v1/configuration/reload",
        context -> {
          backend.configuration().reloadFiles();
          context.status(204);
        },
        Permission.ADMINISTER);
    routes.get(
        "/api/v1/controller",
        context ->
            ApiServer.sendJson(context, backend.requireController().getRaftNode().getStatus()),
        Permission.READ);
    routes.post(
        "/api/v1/controller/override-recovery",
        context -> {
          backend.requireController().acceptDataLoss();
          context.status(204);
        },
        Permission.ADMINISTER);
    routes.get(
        "/api/v1/services/{id}/startup-calls", this::sendStartupCalls, Permission.ADMINISTER);
    routes.post(NodeClient.RAFT_PATH + "{method}", this::handleRaftRequest, Permission.PEER);
    routes.post(ControlMethod.PATH + "{method}", this::handleControlRequest, Permission.PEER);
    routes.post(
        CollectorClient.RANGE_PATH,
        context -> ApiServer.sendJson(context, backend.requireCollector().readLogRange()),
        Permission.PEER);
    routes.post(CollectorClient.PATH, this::sendOperations, Permission.PEER);
    routes.post(
        ExampleClient.EXAMPLES_PATH,
        context ->
            ApiServer.sendJson(
                context,
                getExamples()
                    .listExamples(
                        List.of(Json.decodeValue(context.bodyAsBytes(), Resource[].class)))),
        Permission.PEER);
    routes.post(
        ExampleClient.STORED_PATH,
        context -> ApiServer.sendJson(context, getExamples().listStoredExamples()),
        Permission.PEER);
    routes.post(
        ExampleClient.TRACE_BATCH_PATH,
        context ->
            ApiServer.sendJson(
                context,
                getExamples()
                    .readTraceBatch(
                        List.of(Json.decodeValue(context.bodyAsBytes(), Long[].class)))),
        Permission.PEER);
    routes.post(
        ExampleClient.TRACES_PATH,
        context ->
            ApiServer.sendJson(
                context,
                getExamples().readTraces(Json.decodeValue(context.bodyAsBytes(), Long.class))),
        Permission.PEER);
  }

  private void sendStartupCalls(Context context) throws IOException {
    try {
      ApiServer.sendJson(
          context,
          backend
              .readers()
              .findReaders(List.of(StartupCalls.getResource(context.pathParam("id")))));
    } catch (SandboxException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private ExampleHolder getExamples() throws IOException {
    return backend.requireCollector().getExamples();
  }

  private void sendOperations(Context context) throws IOException {
    CollectorClient.Request request =
        Json.decodeValue(context.bodyAsBytes(), CollectorClient.Request.class);
    ApiServer.sendJson(
        context, backend.requireCollector().findOperations(request.query(), request.nearMicros()));
  }

  private void sendReadiness(Context context) throws IOException {
    Controller controller = backend.controller();
    Optional<String> problem =
        controller == null ? Optional.empty() : controller.findRecoveryProblem();
    if (problem.isPresent()) {
      throw new IOException("this controller has not caught up with the others: " + problem.get());
    }
    if (backend.collector().get().filter(Collector::isDiskHung).isPresent()) {
      throw new IOException("a write to this collector's disk hangs");
    }
    if (backend.collector().get().filter(collector -> !collector.isReady()).isPresent()) {
      throw new IOException(
          "this collector has not joined the map, or a batch or an example still lacks its second copy");
    }
    if (!backend.readiness().getAsBoolean()) {
      throw new IOException("this node has not reached a controller leader recently");
    }
    context.result("ok\n");
  }

  private void handleRaftRequest(Context context) throws IOException {
    PeerMethod method =
        EnumNames.parseConstant(PeerMethod.class, "Raft method", context.pathParam("method"));
    context
        .result(backend.requireController().handlePeerRequest(method, context.bodyAsBytes()))
        .contentType("application/octet-stream");
  }

  private void handleControlRequest(Context context) throws IOException {
    // Jetty closes the connection of a request that fails before its body is read.
    byte[] body = context.bodyAsBytes();
    ControlMethod method = ControlMethod.parseName(context.pathParam("method"));
    if (backend.controller() == null) {
      // The caller may list a former controller, and must go on to the next one.
      throw new NoLeaderException("a listed node does not have the controller role");
    }
    Object service = getControlService(method);
    Optional<RequestQueue> queue =
        method.findQueue(
            backend.requireController().getService(BulkQueues.class),
            context.queryParam(ControlMethod.LIKELY_BUG_PARAMETER) != null);
    context
        .result(
            queue.isEmpty()
                ? method.handleRequest(service, body)
                : queue.get().runRequest(() -> method.handleRequest(service, body)))
        .contentType("application/json");
  }

  private Object getControlService(ControlMethod method) throws NoLeaderException {
    Object service = backend.requireController().getService(method.method().getDeclaringClass());
    // The caller may lack the catalog. If this node does, the caller must still redact with its
    // own.
    if (service instanceof FindingStore store
        && !backend.configuration().getConfiguration().services().isEmpty()) {
      return new RedactingFindingStore(store, backend.configuration()::getConfiguration);
    }
    return service;
  }
}
