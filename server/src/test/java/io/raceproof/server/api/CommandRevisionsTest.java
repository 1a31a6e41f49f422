package io.raceproof.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.PauseDetector;
import io.raceproof.protocol.cluster.RevisionSource;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CommandRevisionsTest {
  @Test
  void commandThatIsDatedToAPauseEndsOnlyWhenItsSuccessorWouldNotBe() throws IOException {
    AtomicLong nanos = new AtomicLong(System.nanoTime() - TimeUnit.MINUTES.toNanos(1));
    PauseDetector pauses =
        new PauseDetector(() -> nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(600)));
    CommandRevisions revisions =
        new CommandRevisions(() -> new RevisionSource.Reading(1, 1), pauses);
    long resumedNanos = nanos.addAndGet(TimeUnit.SECONDS.toNanos(5));

    assertThat(revisions.findRevision((String) null).orElseThrow()).isLessThan(1);

    assertThat(pauses.getEarliestArrivalNanos()).isGreaterThan(resumedNanos);
  }
}
