package io.raceproof.replay.minimize;

import io.raceproof.payload.token.Tokenizer;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.replay.minimize.Vocabulary.Group;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds by experiment which recorded words a proof needs. A trial replaces some groups of words by
 * tokens under a random key that is never stored. It succeeds if the proof's schedule takes the
 * same path, or else if the whole proof finds the same harm. After a failure, each half of the
 * groups is tried. The proof is then repeated once on the result, and if that fails, the search
 * starts again with whole proofs only. So the returned proof always ran on the returned input. A
 * failed trial never changes the verdict. See journal/minimization.md. An instance is used once.
 */
public final class Minimizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Minimizer.class);
  private static final int MAX_TRIAL_COUNT = 24;

  private final ProofInput original;
  private final VariantProver prover;
  private final InstantSource clock;
  private final Vocabulary vocabulary;
  private final Tokenizer tokenizer;

  /** The words that are replaced in {@code input}, on which {@code proof} ran. */
  private Set<String> provenWords = Set.of();

  private ProofInput input;
  private Proof proof;

  /** The words of the last successful trial. */
  private Set<String> replacedWords = Set.of();

  private boolean acceptsEqualPaths = true;
  private int trialCount;

  /** {@code prover} repeats {@code proof} on a variant of {@code input}. */
  public Minimizer(ProofInput input, Proof proof, VariantProver prover, InstantSource clock) {
    original = input;
    this.input = input;
    this.proof = proof;
    this.prover = prover;
    this.clock = clock;
    vocabulary = new Vocabulary(input, proof.diagnosis().resources());
    byte[] key = new byte[32];
    new SecureRandom().nextBytes(key);
    tokenizer = new Tokenizer(key);
  }

  public Verdict.Reproduced minimizeProof() {
    Instant start = clock.instant();
    bisectGroups();
    if (!replacedWords.equals(provenWords)
        && !proveVariant(
            replacedWords, createVariant(replacedWords), /* searchesRepairs= */ false)) {
      acceptsEqualPaths = false;
      replacedWords = provenWords;
      bisectGroups();
    }
    List<String> originals = vocabulary.listOriginals(provenWords);
    LOGGER.debug(
        "replaced {} words and kept {} in {} trials and {} ms{}",
        provenWords.size(),
        originals.size(),
        trialCount,
        Duration.between(start, clock.instant()).toMillis(),
        acceptsEqualPaths ? "" : ", with whole proofs");
    return new Verdict.Reproduced(
        proof.withFetchedEvidence(List.of(), input.readers()),
        input.candidate().withKeptOriginals(originals));
  }

  private void bisectGroups() {
    Instant start = clock.instant();
    trialCount = 0;
    List<Group> groups = vocabulary.listGroups();
    Deque<List<Group>> pending = new ArrayDeque<>();
    for (Set<Rank> ranks :
        List.of(Set.of(Rank.TEXT, Rank.WORD), Set.of(Rank.SYMBOL), Set.of(Rank.OUTPUT))) {
      pending.add(groups.stream().filter(group -> ranks.contains(group.rank())).toList());
      while (!pending.isEmpty()) {
        List<Group> subset = pending.remove();
        if (!subset.isEmpty() && hasBudget(subset.get(0).rank(), start) && !tryReplacing(subset)) {
          pending.addAll(splitGroups(subset));
        }
      }
    }
  }

  /** However slow trials are, free text gets one with the plain words and one without them. */
  private boolean hasBudget(Rank rank, Instant start) {
    return (rank == Rank.TEXT && trialCount < 2)
        || (trialCount < MAX_TRIAL_COUNT && clock.instant().isBefore(start.plus(rank.timeLimit)));
  }

  /** Splits {@code groups} between ranks, or else between names, or else between words. */
  private static List<List<Group>> splitGroups(List<Group> groups) {
    Group first = groups.get(0);
    List<Group> parts =
        groups.size() > 1
            ? groups
            : first.words().stream().map(word -> new Group(first.rank(), Set.of(word))).toList();
    int firstRankCount = (int) parts.stream().filter(part -> part.rank() == first.rank()).count();
    int middle = firstRankCount < parts.size() ? firstRankCount : parts.size() / 2;
    return middle == 0
        ? List.of()
        : List.of(parts.subList(0, middle), parts.subList(middle, parts.size()));
  }

  private boolean tryReplacing(List<Group> groups) {
    Set<String> words = new HashSet<>(replacedWords);
    groups.stream()
        .flatMap(group -> group.words().stream())
        // A token that equals another word would merge two values.
        .filter(word -> !vocabulary.containsWord(Substitution.createToken(tokenizer, word)))
        .forEach(words::add);
    if (words.size() == replacedWords.size()) {
      return true;
    }
    trialCount++;
    ProofInput variant = createVariant(words);
    if ((acceptsEqualPaths && prover.repeatsPath(variant))
        || proveVariant(words, variant, /* searchesRepairs= */ true)) {
      replacedWords = words;
      return true;
    }
    return false;
  }

  private ProofInput createVariant(Set<String> words) {
    return new Substitution(tokenizer, words).applyTo(original);
  }

  private boolean proveVariant(Set<String> words, ProofInput variant, boolean searchesRepairs) {
    Verdict verdict = prover.proveVariant(variant, searchesRepairs);
    if (verdict instanceof Verdict.Reproduced confirmed
        && describeFinding(confirmed.proof()).equals(describeFinding(proof))) {
      provenWords = words;
      input = variant;
      proof = confirmed.proof();
      return true;
    }
    LOGGER.debug("trial {} failed: {}", trialCount, verdict.describeReason());
    return false;
  }

  /**
   * Returns what must not change. Keys count by pattern, since generated ids differ by run. The
   * steps' lines show a token that has moved the proof to another branch of a method.
   */
  private static List<Object> describeFinding(Proof proof) {
    Diagnosis diagnosis = proof.diagnosis();
    return List.of(
        diagnosis.harm(),
        diagnosis.severity(),
        Set.copyOf(diagnosis.rootCauses()),
        diagnosis.resources().stream().map(KeyPattern::inferPattern).sorted().toList(),
        proof.schedule().stream().map(step -> List.of(step.site().frames(), step.mark())).toList(),
        proof.evidence(),
        Optional.ofNullable(proof.assessment())
            .map(facts -> List.of(facts.proofs(), facts.likely(), facts.outcomeKey())));
  }
}
