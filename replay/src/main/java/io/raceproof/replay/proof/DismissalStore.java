package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Verdict;
import java.util.List;
import java.util.Optional;

/** The finished searches that dismissed their witnesses, on the current catalog and builds. */
public interface DismissalStore {
  DismissalStore NONE =
      new DismissalStore() {
        @Override
        public Optional<Dismissal> findDismissal(long planHash) {
          return Optional.empty();
        }

        @Override
        public void addDismissal(long planHash, Dismissal dismissal) {}
      };

  /** {@code verdict} holds as long as each of {@code lookups} finds the same code. */
  record Dismissal(Verdict verdict, List<ReaderLookup> lookups) {}

  /** {@code siteHash} covers the code sites and builds of the readers that {@code keys} had. */
  record ReaderLookup(List<Resource> keys, long siteHash) {}

  Optional<Dismissal> findDismissal(long planHash);

  void addDismissal(long planHash, Dismissal dismissal);
}
