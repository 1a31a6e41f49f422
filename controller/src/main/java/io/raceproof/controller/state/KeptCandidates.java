package io.raceproof.controller.state;

import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One signature's kept candidates: undecided before benign ones, the strongest anomalies first. */
@Stored
final class KeptCandidates {
  private static final int MAX_COUNT = 3;

  private final List<KeptCandidate> candidates = new ArrayList<>();

  List<KeptCandidate> listAll() {
    return List.copyOf(candidates);
  }

  void copyTo(KeptCandidates empty) {
    empty.candidates.addAll(candidates);
  }

  Optional<KeptCandidate> findFirst(FindingState state) {
    return candidates.stream().filter(kept -> kept.state() == state).findFirst();
  }

  boolean containsWitness(Witness witness) {
    return candidates.stream().anyMatch(kept -> kept.job().witness().equals(witness));
  }

  long countBytes() {
    return candidates.stream().mapToLong(kept -> kept.job().candidate().byteCount()).sum();
  }

  /** Returns the candidates for which there is no room. */
  List<KeptCandidate> addCandidate(KeptCandidate added, boolean prefersUndecided) {
    boolean retried = containsWitness(added.job().witness());
    candidates.removeIf(
        kept ->
            kept.job().witness().equals(added.job().witness())
                || (isSameClass(kept, added.job()) && isReplacedBy(kept, added, prefersUndecided)));
    candidates.add(0, retried ? added.withStage(KeptCandidate.Stage.RETRIED) : added);
    candidates.sort(
        Comparator.comparing((KeptCandidate kept) -> kept.state() != FindingState.CONFIRMED)
            .thenComparing(kept -> prefersUndecided && kept.state() != FindingState.INCONCLUSIVE)
            .thenComparing(kept -> kept.job().witness().anomaly()));
    List<KeptCandidate> excess =
        candidates.subList(Math.min(MAX_COUNT, candidates.size()), candidates.size());
    List<KeptCandidate> displaced = List.copyOf(excess);
    excess.clear();
    return displaced;
  }

  /** A refutation holds for its own witness, so it leaves the other anomalies of its class. */
  void recordRefutation(Job job) {
    candidates.removeIf(
        kept ->
            kept.job().witness().equals(job.witness())
                || (isUndecidedIn(kept, job) && !job.witnessClass().isAnomalous()));
    candidates.replaceAll(
        kept ->
            isUndecidedIn(kept, job) && kept.stage() == KeptCandidate.Stage.FIRST_VERDICT
                ? kept.withStage(KeptCandidate.Stage.RETRY_DUE)
                : kept);
  }

  void markUndecidedDue() {
    candidates.replaceAll(
        kept ->
            kept.state() == FindingState.INCONCLUSIVE
                ? kept.withStage(KeptCandidate.Stage.RETRY_DUE)
                : kept);
  }

  void removeWitness(Witness witness) {
    candidates.removeIf(kept -> kept.job().witness().equals(witness));
  }

  /** Removes every candidate but the confirmed one of {@code witness}. */
  void retainProof(@Nullable Witness witness) {
    candidates.removeIf(
        kept -> kept.state() != FindingState.CONFIRMED || !kept.job().witness().equals(witness));
  }

  /** A benign verdict, like a refutation, does not decide another witness's anomaly. */
  private static boolean isReplacedBy(
      KeptCandidate kept, KeptCandidate added, boolean prefersUndecided) {
    return kept.state() != FindingState.CONFIRMED
        && !(prefersUndecided
            && kept.state() == FindingState.INCONCLUSIVE
            && added.state() == FindingState.BENIGN
            && kept.job().witnessClass().isAnomalous());
  }

  private static boolean isUndecidedIn(KeptCandidate kept, Job job) {
    return kept.state() == FindingState.INCONCLUSIVE && isSameClass(kept, job);
  }

  private static boolean isSameClass(KeptCandidate kept, Job job) {
    return kept.job().witnessClass().equals(job.witnessClass());
  }
}
