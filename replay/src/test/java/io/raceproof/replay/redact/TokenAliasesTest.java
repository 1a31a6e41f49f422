package io.raceproof.replay.redact;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenAliasesTest {
  private static final Verdict REFUTED = new Verdict.Refuted("The lock orders the requests");

  private final TokenAliases aliases = new TokenAliases(List.of());

  @ParameterizedTest
  @CsvSource({
    "account_number, 5535268553, account, 5588121002, true",
    "tax_id, 12-7654321, payer, 12-3456789, true",
    "surname, Smith, owner, Kirov, true",
    "account_number, 5535268553, account_number, 5588121002, false",
    "account, 5535268553, account, 5588121002, false",
    "account_number, 5535268553, account, 7788121002, false",
    "account_number, 5535268553, account, 558812100, false"
  })
  void replaysATokenAndItsPossibleOriginalAsOneValue(
      String firstName, String firstValue, String secondName, String secondValue, boolean doubted) {
    Candidate candidate =
        TraceBuilder.createCandidate(
            createRequest(1, firstName + "=" + firstValue, firstValue),
            createRequest(2, secondName + "=" + secondValue, secondValue));
    List<String> replayedKeys = new ArrayList<>();

    var doubt =
        aliases.findDoubt(
            candidate,
            variant -> {
              replayedKeys.add(
                  variant.traces().get(1).events().get(1).accesses().get(0).resource().key());
              return REFUTED;
            });

    assertThat(doubt.isPresent()).isEqualTo(doubted);
    assertThat(replayedKeys).isEqualTo(doubted ? List.of("lock:" + firstValue) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void valueOutsideKeysIsDoubtedOnlyIfItsVariantIsRefuted(boolean refuted) {
    Candidate candidate =
        TraceBuilder.createCandidate(
            createRequest(1, "phone=5535268553", "a"), createRequest(2, "to=5588121002", "a"));
    Verdict verdict = refuted ? REFUTED : new Verdict.Inconclusive("The run diverges", "");

    assertThat(aliases.findDoubt(candidate, variant -> verdict).isPresent()).isEqualTo(refuted);
  }

  @ParameterizedTest
  @CsvSource({
    "account_number=5535268553&tax_id=127654321, 5535268553:127654321, account=5588121002&payer=123456789, 5588121002:123456789, account=5535268553&payer=127654321, 5535268553:127654321",
    "account_number=553-526-8553, 5535268553, account=5588121002, 5588121002, account=5535268553, 5535268553",
    "account_number=553-526-8553, 5588121002, account=5588121002, 5588121002, account=5535268553, 5535268553",
    "account_number=5535268553, 55-35268553, account=5588.121.002, 55-88121002, account=5535.268.553, 55-35268553"
  })
  void equatesJoinedAndReformattedValues(
      String firstQuery,
      String firstLock,
      String secondQuery,
      String secondLock,
      String expectedQuery,
      String expectedLock) {
    Candidate candidate =
        TraceBuilder.createCandidate(
            createRequest(1, firstQuery, firstLock), createRequest(2, secondQuery, secondLock));
    List<Candidate> variants = new ArrayList<>();

    var doubt =
        aliases.findDoubt(
            candidate,
            variant -> {
              variants.add(variant);
              return REFUTED;
            });

    assertThat(doubt).isPresent();
    assertThat(variants.get(0).traces())
        .extracting(trace -> trace.events().get(1).accesses().get(0).resource().key())
        .containsOnly("lock:" + expectedLock);
    assertThat(variants.get(0).traces().get(1).events().get(0).operation().request().toUtf8())
        .contains(expectedQuery);
  }

  private static TraceBuilder createRequest(long traceId, String query, String lockName) {
    return new TraceBuilder(traceId, 0, 100)
        .setExchange("/pay?" + query, "")
        .addRedis(10, "SETNX lock:" + lockName + " 1 -> 1");
  }
}
