package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.finding.Finding;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FindingListingTest {
  @Test
  void onlyALargeListingIsSharedUntilItAgesOrAUserChangesIt() throws IOException {
    TestLeader leader = new TestLeader();
    leader.replayWitness(Samples.createAnomaly(1), Samples.REFUTED);
    Finding finding = leader.getOnlyFinding();
    List<Finding> stored = new ArrayList<>();
    FindingListing listing = new FindingListing(() -> leader.now, () -> List.copyOf(stored));
    int count = FindingListing.MIN_SHARED_FINDING_COUNT;
    assertThat(listing.obtainSnapshot(List.of(1)).findings()).isEmpty();

    stored.addAll(Collections.nCopies(count, finding));
    assertThat(listing.obtainSnapshot(List.of(1)).findings()).hasSize(count);
    stored.add(finding);
    assertThat(listing.obtainSnapshot(List.of(1)).findings()).hasSize(count);
    assertThat(listing.obtainSnapshot(List.of(2)).findings()).hasSize(count + 1);
    stored.add(finding);
    leader.now = leader.now.plus(FindingListing.MAX_AGE);
    assertThat(listing.obtainSnapshot(List.of(2)).findings()).hasSize(count + 2);
  }
}
