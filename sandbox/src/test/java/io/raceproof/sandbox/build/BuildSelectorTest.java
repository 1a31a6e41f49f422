package io.raceproof.sandbox.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.protocol.image.BuildId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BuildSelectorTest {
  private final BuildSelector selector =
      new BuildSelector(
          Map.of(
              "stock",
              createEntry("new")
                  .withOtherBuilds(List.of(createEntry("older"), createEntry("old")))),
          ImageSource.NONE);

  @Test
  void triesBuildsUntilOneHasTheRecordedClasses() {
    assertThat(startProcess("old")).containsExactly("old");
    assertThat(selector.selectBuild(new Origin(2, "stock", "reader", "ancient")).entry().command())
        .containsExactly("old");

    selector.beginJob(Map.of());
    assertThat(selector.selectBuild(new Origin(1, "stock", "pod", "old")).entry().command())
        .containsExactly("new");
  }

  @Test
  void unknownClassesEndOnTheCurrentBuild() {
    assertThat(startProcess("unknown")).containsExactly("new");
    assertThat(selector.findMissingBuild()).isPresent();
  }

  @Test
  void selectionTellsAnotherBuildFromTheEntrysOwn() {
    startProcess("old");
    assertThat(selector.listSelections()).map(SelectedBuild::otherBuild).containsExactly(true);
    assertThat(selector.findMissingBuild()).isEmpty();

    startProcess("new");
    assertThat(selector.listSelections()).map(SelectedBuild::otherBuild).containsExactly(false);
  }

  /** Each build's class digest equals its command. */
  private List<String> startProcess(String recordedDigest) {
    Origin origin = new Origin(1, "stock", "pod", recordedDigest);
    selector.beginJob(Map.of(origin, BuildId.parse(recordedDigest)));
    ServiceBuild build;
    do {
      build = selector.selectBuild(origin);
      selector.addProcess(build, new AgentMessage.Hello(0, build.entry().command().get(0), ""));
    } while (selector.reviseSelections());
    return build.entry().command();
  }

  private static ServiceEntry createEntry(String command) {
    return new ServiceEntry(List.of(command), Map.of(), "/", null, null, Duration.ZERO, Map.of());
  }
}
