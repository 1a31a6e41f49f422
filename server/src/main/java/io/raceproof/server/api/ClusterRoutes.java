package io.raceproof.server.api;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.raceproof.protocol.cluster.ControllerGroup;
import io.raceproof.protocol.cluster.EmitterRoster;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.server.report.StatusReport;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.NoSuchElementException;
import java.util.OptionalLong;

/** The cluster's status, emitters and membership. The leader answers each of these. */
final class ClusterRoutes {
  /** A node that has just stopped counts as running until its last report expires. */
  private static final Duration STOP_DETECTION_TIMEOUT = Duration.ofSeconds(6);

  /** Covers the expiry of a paused collector and the failover of its emitters. */
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(25);

  private final StatusSource status;
  private final EmitterRoster roster;
  private final NodeRegistry nodes;
  private final ControllerGroup controllers;
  private final CommandRevisions revisions;

  ClusterRoutes(ApiServer.Backend backend, CommandRevisions revisions) {
    this.revisions = revisions;
    status = backend.getLeader(StatusSource.class);
    roster = backend.control().createProxy(EmitterRoster.class, FAILOVER_TIMEOUT);
    nodes = backend.getLeader(NodeRegistry.class);
    controllers = backend.getLeader(ControllerGroup.class);
  }

  void addRoutes(RoutesConfig routes) {
    routes.get(
        "/api/v1/status",
        context -> ApiServer.sendJsonOrText(context, status.getStatus(), StatusReport::renderText),
        Permission.READ);
    routes.get(
        "/api/v1/emitters",
        context -> ApiServer.sendJson(context, status.getStatus().emitters()),
        Permission.READ);
    routes.post("/api/v1/emitters/retire", this::retireEmitter, Permission.ADMINISTER);
    routes.post("/api/v1/emitters/sync", this::syncEmitters, Permission.ADMINISTER);
    routes.post("/api/v1/emitters/ended", this::retireEndedEmitters, Permission.ADMINISTER);
    routes.post(
        "/api/v1/nodes/{id}/drain", context -> setDraining(context, true), Permission.ADMINISTER);
    routes.delete(
        "/api/v1/nodes/{id}/drain", context -> setDraining(context, false), Permission.ADMINISTER);
    routes.delete("/api/v1/nodes/{id}", this::removeNode, Permission.ADMINISTER);
    routes.post("/api/v1/nodes/{id}/promote", this::addController, Permission.ADMINISTER);
  }

  private void retireEmitter(Context context) throws IOException {
    String id = Json.decodeValue(context.bodyAsBytes(), ApiRequests.RetireEmitter.class).id();
    OptionalLong revision = revisions.findRevision(context);
    ApiServer.sendJson(
        context,
        revision.isPresent()
            ? roster.retireEmitterOnce(id, revision.getAsLong())
            : roster.retireEmitter(id));
  }

  private void syncEmitters(Context context) throws IOException {
    var request = Json.decodeValue(context.bodyAsBytes(), ApiRequests.SyncEmitters.class);
    ApiServer.sendJson(context, roster.syncEmitters(request.liveInstanceIds(), request.listedAt()));
  }

  private void retireEndedEmitters(Context context) throws IOException {
    var request = Json.decodeValue(context.bodyAsBytes(), ApiRequests.EndedEmitters.class);
    ApiServer.sendJson(context, roster.retireEndedEmitters(request.emitterIds()));
  }

  private void setDraining(Context context, boolean draining) throws IOException {
    OptionalLong revision = revisions.findRevision(context);
    if (revision.isPresent()) {
      nodes.setDrainingOnce(context.pathParam("id"), draining, revision.getAsLong());
    } else {
      nodes.setDraining(context.pathParam("id"), draining);
    }
    context.status(204);
  }

  private void removeNode(Context context) throws IOException {
    String id = context.pathParam("id");
    OptionalLong revision = revisions.findRevision(context);
    if (status.getStatus().findNode(id).isEmpty()
        && !controllers.listControllerIds().contains(id)) {
      throw new NoSuchElementException("no node has the id " + id);
    }
    if (!Polling.waitUntil(
        STOP_DETECTION_TIMEOUT,
        () ->
            status
                .getStatus()
                .findNode(id)
                .filter(node -> node.state() != NodeStatus.State.DOWN)
                .isEmpty())) {
      throw new IllegalArgumentException("node " + id + " is running; drain and stop it first");
    }
    if (revision.isPresent()) {
      controllers.removeControllerOnce(id, revision.getAsLong());
    } else {
      controllers.removeController(id);
    }
    nodes.removeNode(id);
    context.status(204);
  }

  private void addController(Context context) throws IOException {
    String id = context.pathParam("id");
    OptionalLong revision = revisions.findRevision(context);
    NodeStatus node =
        status
            .getStatus()
            .findNode(id)
            .filter(
                found ->
                    found.roles().contains(Role.CONTROLLER)
                        && found.state() != NodeStatus.State.DOWN)
            .orElseThrow(
                () ->
                    new NoSuchElementException(
                        "no running node with the controller role has the id " + id));
    if (revision.isPresent()) {
      controllers.addControllerOnce(id, node.api(), revision.getAsLong());
    } else {
      controllers.addController(id, node.api());
    }
    context.status(204);
  }
}
