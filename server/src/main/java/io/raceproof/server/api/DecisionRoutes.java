package io.raceproof.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.config.DecisionYaml;
import io.raceproof.server.config.EnumNames;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Owners' decisions. A request names an outcome, so a repeat cannot decide another question. */
final class DecisionRoutes {
  private final DecisionStore decisions;
  private final CommandRevisions revisions;

  DecisionRoutes(ApiServer.Backend backend, CommandRevisions revisions) {
    this.revisions = revisions;
    decisions = backend.getLeader(DecisionStore.class);
  }

  void addRoutes(RoutesConfig routes) {
    routes.get(
        "/api/v1/decisions",
        context ->
            ApiServer.sendJsonOrText(
                context, decisions.listDecisions(), DecisionYaml::formatDecisions),
        Permission.READ);
    routes.put("/api/v1/decisions/{outcome}", this::putDecision, Permission.ADMINISTER);
    routes.post("/findings/{id}/decisions/{outcome}", this::submitForm, Permission.SUBMIT_FORM);
  }

  private void putDecision(Context context) throws IOException {
    ApiRequests.DecideOutcome request =
        Json.decodeValue(context.bodyAsBytes(), ApiRequests.DecideOutcome.class);
    decideOutcome(context, request.decision(), request.reason());
    context.status(HttpStatus.NO_CONTENT);
  }

  private void submitForm(Context context) throws IOException {
    decideOutcome(
        context,
        Objects.requireNonNullElse(context.formParam("decision"), ""),
        context.formParam("reason"));
    context.redirect(
        "/findings/" + URLEncoder.encode(context.pathParam("id"), UTF_8), HttpStatus.SEE_OTHER);
  }

  private void decideOutcome(Context context, String decision, @Nullable String reason)
      throws IOException {
    String outcomeId = context.pathParam("outcome");
    Decision parsed = EnumNames.parseConstant(Decision.class, "decision", decision);
    String text = Objects.requireNonNullElse(reason, "").strip();
    OptionalLong revision = revisions.findRevision(context);
    if (revision.isPresent()) {
      decisions.decideOutcomeOnce(outcomeId, parsed, text, revision.getAsLong());
    } else {
      decisions.decideOutcome(outcomeId, parsed, text);
    }
  }
}
