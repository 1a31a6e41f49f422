package io.raceproof.faulttest.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FindingSamplerTest {
  private static final List<Finding> ALL =
      List.of(createFinding(1), createFinding(2), createFinding(3));
  private static final List<Finding> REMAINING = ALL.subList(0, 2);

  private final FindingSampler sampler = new FindingSampler();

  @BeforeEach
  void takeFirstSample() throws IOException {
    assertThat(takeSample(ALL, ALL)).isEqualTo(ALL);
  }

  @Test
  void signatureThatLeavesItsGroupBetweenTheRequestsStaysInTheSample() throws IOException {
    assertThat(takeSample(ALL, REMAINING)).isEqualTo(ALL);
  }

  @Test
  void membersStayInTheSampleWhenTheFirstLeavesBetweenTheRequests() throws IOException {
    assertThat(takeSample(ALL, List.of()))
        .extracting(Finding::id)
        .containsExactly("sig-1", "sig-2", "sig-3");
  }

  @Test
  void signatureThatTheListOmitsIsAbsentImmediately() throws IOException {
    assertThat(takeSample(REMAINING, REMAINING)).isEqualTo(REMAINING);
  }

  @Test
  void signatureThatTheVariantsOmitTwiceIsAbsent() throws IOException {
    takeSample(ALL, REMAINING);

    assertThat(takeSample(ALL, REMAINING)).isEqualTo(REMAINING);
  }

  @Test
  void withdrawnReportIsAbsentImmediately() throws IOException {
    Finding report = ALL.get(2).withId("rp-3").withState(FindingState.CONFIRMED, "");
    sampler.expandGroups(List.of(report), id -> List.of());

    assertThat(takeSample(ALL, REMAINING)).isEqualTo(REMAINING);
  }

  private List<Finding> takeSample(List<Finding> listedMembers, List<Finding> variants)
      throws IOException {
    return sampler.expandGroups(
        List.of(listedMembers.get(0).withTotalsOf(listedMembers)), id -> variants);
  }

  private static Finding createFinding(int index) {
    return new Finding(
        "sig-" + index,
        FindingState.INCONCLUSIVE,
        "",
        null,
        null,
        null,
        "",
        List.of("probe:" + index),
        List.of(),
        List.of(),
        1,
        Instant.EPOCH,
        null);
  }
}
