package io.raceproof.server.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.document.HtmlRenderer;
import io.raceproof.server.document.MarkdownRenderer;
import io.raceproof.server.document.TextRenderer;
import java.util.List;

/** The formats of {@code raceproof show}. */
public enum ReportFormat {
  TEXT("text/plain"),
  MARKDOWN("text/markdown"),
  HTML("text/html"),
  JSON("application/json");

  private final String mediaType;

  ReportFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  public String getContentType() {
    return mediaType + "; charset=utf-8";
  }

  public String renderReport(FindingDetail detail, ShellCommands commands, TraceLinks traces) {
    return switch (this) {
      case TEXT ->
          TextRenderer.renderDocument(FindingReport.createDocument(detail, commands, traces));
      case MARKDOWN ->
          MarkdownRenderer.renderDocument(FindingReport.createDocument(detail, commands, traces));
      case HTML ->
          HtmlRenderer.renderDocument(FindingReport.createDocument(detail, commands, traces));
      case JSON -> renderJson(detail, commands, traces);
    };
  }

  /** The fields of an element of {@code findings --json}, followed by the proof. */
  private static String renderJson(
      FindingDetail detail, ShellCommands commands, TraceLinks traces) {
    ObjectNode report = Json.MAPPER.valueToTree(detail.finding());
    report.set("variants", Json.MAPPER.valueToTree(detail.variants()));
    Proof proof = detail.proof();
    report.set("proof", Json.MAPPER.valueToTree(proof));
    if (proof != null) {
      report.withObjectProperty("proof").remove(List.of("certificate", "reader_examples"));
      report.put("usual_fix", FindingReport.getExplanation(proof).fix());
      report.set("trace_links", Json.MAPPER.valueToTree(traces.listLinks(proof)));
      report.put("rerun_command", commands.formatRerun(detail.finding().id()));
    }
    return report.toPrettyString() + "\n";
  }
}
