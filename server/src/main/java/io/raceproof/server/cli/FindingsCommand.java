package io.raceproof.server.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "findings",
    description =
        "Lists findings, severe and new ones first. Only a confirmed finding is a report.")
final class FindingsCommand implements Callable<Integer> {
  @Option(
      names = "--state",
      paramLabel = "STATE",
      description =
          "confirmed (the default), fixed, suppressed, pending, refuted, incomplete, inconclusive, benign or all.")
  String state = "confirmed";

  @Option(
      names = "--service",
      paramLabel = "NAME",
      description = "Only findings that involve this service. A part of its name is enough.")
  String service = "";

  @Option(
      names = "--harm",
      paramLabel = "HARM",
      description = "Only this harm, such as lost_update.")
  String harm = "";

  @Option(names = "--severity", paramLabel = "LEVEL", description = "Only high or only low.")
  String severity = "";

  @Mixin ApiOptions api = new ApiOptions();
  @Mixin JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    byte[] response =
        api.fetchResource(
            "findings?state=%s&service=%s&harm=%s&severity=%s&format=%s"
                .formatted(
                    ApiOptions.encodeSegment(state),
                    ApiOptions.encodeSegment(service),
                    ApiOptions.encodeSegment(harm),
                    ApiOptions.encodeSegment(severity),
                    json.getFormat()));
    Terminal.printBytes(response);
    return Main.EXIT_OK;
  }
}
