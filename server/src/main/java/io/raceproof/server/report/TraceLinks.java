package io.raceproof.server.report;

import io.raceproof.protocol.finding.Actor;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.server.config.ServerConfiguration;
import io.raceproof.server.document.Document;
import java.util.List;

/** Links a report's requests to the user's tracing system. An empty {@code template} gives none. */
public record TraceLinks(String template) {
  public static final TraceLinks NONE = new TraceLinks("");

  List<Document.Link> listLinks(Proof proof) {
    return proof.actors().stream()
        .filter(
            actor ->
                !template.isEmpty() && String.valueOf(actor.w3cTraceId()).matches("[0-9a-f]{32}"))
        .map(this::createLink)
        .toList();
  }

  private Document.Link createLink(Actor actor) {
    return new Document.Link(
        "Trace of " + actor.name(),
        template.replace(
            ServerConfiguration.TRACE_ID_PLACEHOLDER, String.valueOf(actor.w3cTraceId())));
  }
}
