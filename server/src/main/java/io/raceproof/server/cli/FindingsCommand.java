package io.raceproof.server.cli;

import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.document.Labels;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "findings", description = "Lists findings. Only a confirmed finding is a report.")
final class FindingsCommand implements Callable<Integer> {
  @Option(
      names = "--state",
      paramLabel = "STATE",
      description =
          "confirmed (the default), fixed, suppressed, pending, refuted, incomplete, inconclusive or all.")
  String state = "confirmed";

  @Option(
      names = "--service",
      paramLabel = "NAME",
      description = "Only findings that involve this service.")
  String service = "";

  @Option(
      names = "--harm",
      paramLabel = "HARM",
      description = "Only this harm, such as lost_update.")
  String harm = "";

  @Mixin ApiOptions api = new ApiOptions();
  @Mixin JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    byte[] response =
        api.fetchResource(
            "findings?state=%s&service=%s&harm=%s"
                .formatted(
                    ApiOptions.encodeSegment(state),
                    ApiOptions.encodeSegment(service),
                    ApiOptions.encodeSegment(harm)));
    if (json.enabled) {
      Terminal.printBytes(response);
      return Main.EXIT_OK;
    }
    String text =
        Stream.of(Json.decodeValue(response, Finding[].class))
            .map(FindingsCommand::describeFinding)
            .collect(Collectors.joining("\n"));
    Terminal.printText(
        text.isEmpty()
            ? "No finding matches. `raceproof status` shows what is being watched."
            : text);
    return Main.EXIT_OK;
  }

  private static String describeFinding(Finding finding) {
    String harm =
        finding.harm() == null
            ? ""
            : "  "
                + Json.formatEnum(finding.harm())
                + " ("
                + Labels.formatName(finding.evidence())
                + ")";
    String reason = finding.state() == FindingState.CONFIRMED ? "" : "  " + finding.reason() + "\n";
    return finding.id()
        + "  "
        + Json.formatEnum(finding.state())
        + harm
        + "\n  "
        + finding.summary()
        + "\n"
        + reason
        + "  services: "
        + String.join(", ", finding.services())
        + "; occurrences: "
        + finding.occurrenceCount()
        + "\n";
  }
}
