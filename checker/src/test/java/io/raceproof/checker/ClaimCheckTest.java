package io.raceproof.checker;

import static io.raceproof.protocol.finding.ProofKind.DUPLICATE_EFFECT;
import static io.raceproof.protocol.finding.ProofKind.INVARIANT;
import static io.raceproof.protocol.finding.ProofKind.LOST_WRITE;
import static io.raceproof.protocol.finding.ProofKind.OVERSELL;
import static io.raceproof.protocol.finding.ProofKind.STALE_FOR_GOOD;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.Certificate.Difference;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test shows that a proof holds, and makes one clause of its statement false. */
class ClaimCheckTest {
  /** A reads at step 1. B reads at 3, debits 54 at 4 and answers at 6. A writes at 7. */
  private final EditableBundle lostUpdate = new EditableBundle("lost-update");

  /** A reads at step 1, charges at 6, writes at 7 and answers at 9. B: 3, 10, 11 and 13. */
  private final EditableBundle doubleCharge = new EditableBundle("double-charge");

  /** B's newer write at step 0 is replaced by A's at 4. */
  private final EditableBundle reversal = new EditableBundle("two-consumers");

  private final Difference balance = getFirstDifference(lostUpdate);
  private final Difference charges = getFirstDifference(doubleCharge);
  private final Difference order =
      new Difference(Difference.Kind.KEY, "plumridge/ent_1m1zmyuxc/metrics", "");

  @Test
  void dropsProofThatTheCertificateDoesNotClaim() {
    assertThat(doubleCharge.verifyClaims(DUPLICATE_EFFECT).proofs()).isEmpty();

    doubleCharge.claimProof(DUPLICATE_EFFECT, charges);

    assertThat(doubleCharge.verifyClaims(DUPLICATE_EFFECT, OVERSELL).proofs())
        .containsExactly(DUPLICATE_EFFECT);
  }

  @Test
  void invariantMustFail() {
    EditableBundle bundle = new EditableBundle("monotonic-invariant");
    bundle.claimProof(INVARIANT, getFirstDifference(bundle));
    bundle.assertProven();

    bundle.getObject("declarations/invariants/0").put("expression", "size(previous) > 0");
    bundle.assertDropped("no invariant fails");
  }

  @Test
  void duplicateEffectMustBeDeclared() {
    doubleCharge.claimProof(DUPLICATE_EFFECT, charges);
    doubleCharge.assertProven();

    doubleCharge.getArray("declarations/dependencies").removeAll();
    doubleCharge.assertDropped("no more of the declared effect");
  }

  @Test
  void duplicateEffectMustBeAccepted() {
    doubleCharge.claimProof(DUPLICATE_EFFECT, charges);
    setResponse(doubleCharge, 10, 402);

    doubleCharge.assertDropped("no more of the declared effect");
  }

  @Test
  void timedOutEffectCountsOnlyIfItIsRepeatable() {
    doubleCharge.claimProof(DUPLICATE_EFFECT, charges);
    doubleCharge
        .getObject("suspect/steps/10/event/operation")
        .put("completion", "timed_out")
        .putPOJO("response", Bytes.EMPTY);
    doubleCharge.assertProven();

    doubleCharge.getObject("declarations/dependencies/0").put("repeatable", false);
    doubleCharge.assertDropped("no more of the declared effect");
  }

  @Test
  void duplicateEffectMustExceedEveryReference() {
    doubleCharge.claimProof(DUPLICATE_EFFECT, charges);
    doubleCharge.replaceReference(doubleCharge.getCertificate().suspect(), 1, 0);

    doubleCharge.assertDropped("no more of the declared effect");
  }

  @ParameterizedTest
  @CsvSource({"first, second, true", "first, first, false"})
  void duplicateEffectCountsOneIdempotencyKeyOnce(
      String firstKey, String secondKey, boolean proven) {
    doubleCharge.claimProof(DUPLICATE_EFFECT, charges);
    setCharge("suspect/steps/6", firstKey, 1);
    setCharge("suspect/steps/10", secondKey, 1);

    assertThat(doubleCharge.verifyClaims(DUPLICATE_EFFECT).proofs().isEmpty()).isEqualTo(!proven);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "99, true"})
  void duplicateAmountMustExceedEveryReference(int serialAmount, boolean proven) {
    doubleCharge.claimProof(
        DUPLICATE_EFFECT, new Difference(Difference.Kind.EFFECT, charges.name(), "amount"));
    setCharge("suspect/steps/6", "first", 60);
    setCharge("suspect/steps/10", "second", 40);
    List<Run> references = doubleCharge.getCertificate().references();
    for (int runIndex = 0; runIndex < references.size(); runIndex++) {
      List<RunStep> steps = references.get(runIndex).steps();
      for (int index = 0; index < steps.size(); index++) {
        if (isCharge(steps.get(index))) {
          setCharge("references/" + runIndex + "/steps/" + index, "serial", serialAmount);
        }
      }
    }

    assertThat(doubleCharge.verifyClaims(DUPLICATE_EFFECT).proofs().isEmpty()).isEqualTo(!proven);
  }

  @Test
  void duplicateEffectOfAProbeNeedsAProbeAfterEachReference() {
    Run charging = doubleCharge.getReference(0);
    Run idle = filterSteps(charging, step -> !isCharge(step));
    doubleCharge.getArray("suspect/steps").remove(10);

    doubleCharge.claimProof(DUPLICATE_EFFECT, charges, charging, idle, idle);
    assertThat(doubleCharge.verifyClaims(DUPLICATE_EFFECT).proofs()).isNotEmpty();
    doubleCharge.claimProof(DUPLICATE_EFFECT, charges, charging, idle, charging);
    doubleCharge.assertDropped("no more of the declared effect");
    doubleCharge.claimProof(DUPLICATE_EFFECT, charges, charging, idle);
    doubleCharge.assertDropped("lacks a probe run");
  }

  @Test
  void noActorMayTakeAStepThatOnlyContentionCauses() {
    doubleCharge.claimProof(DUPLICATE_EFFECT, charges);
    ArrayNode steps = doubleCharge.getArray("suspect/steps");
    steps.add(steps.get(11).deepCopy());
    doubleCharge.assertProven();

    doubleCharge
        .getObject("suspect/steps/" + (steps.size() - 1) + "/event/site/frames/0")
        .put("line", 9999);
    doubleCharge.assertDropped("a step that no reference has");
  }

  @Test
  void lostWriteMustBeUnseen() {
    lostUpdate.claimProof(LOST_WRITE, balance);
    lostUpdate.assertProven();

    ArrayNode steps = lostUpdate.getArray("suspect/steps");
    steps.insert(7, steps.get(1));
    lostUpdate.assertDropped("no write is replaced by one that had not seen it");
  }

  @Test
  void lostWriteMustBeReplaced() {
    lostUpdate.claimProof(LOST_WRITE, balance);
    lostUpdate.getObject("suspect/steps/7/event/accesses/0").put("type", "increment");

    lostUpdate.assertDropped("no write is replaced");
  }

  @Test
  void failedConditionalWriteIsLostOnlyIfItsAnswerHidesThat() {
    lostUpdate.claimProof(LOST_WRITE, balance);
    lostUpdate.getObject("suspect/steps/7/event/accesses/0").put("type", "failed_claim");
    lostUpdate.assertProven();

    setResponse(lostUpdate, 9, 299);
    lostUpdate.assertDropped("no write is replaced");
  }

  @Test
  void lostWriteMustNotBeInACellThatASerialOrderReplacesToo() {
    Difference theme = new Difference(Difference.Kind.KEY, balance.name(), "theme");
    Difference edits = new Difference(Difference.Kind.KEY, balance.name(), "edits");
    lostUpdate.getArray("differences").removeAll().addPOJO(theme).addPOJO(edits);
    String profile = "{\"theme\":\"%s\",\"edits\":%d}";
    lostUpdate.setStoredString("seed", profile.formatted("plain", 4));
    List<Run> references = lostUpdate.getCertificate().references();
    for (int index = 0; index < references.size(); index++) {
      List<Integer> actors = references.get(index).actorOrder();
      lostUpdate.setStoredString(
          "references/" + index + "/final_state",
          profile.formatted(
              actors.get(actors.size() - 1) == 0 ? "dark" : "light", 4 + actors.size()));
    }
    lostUpdate.setStoredString("suspect/final_state", profile.formatted("dark", 5));
    lostUpdate.claimProof(LOST_WRITE, theme);

    lostUpdate.assertDropped("a serial order replaces the subject too");
  }

  @Test
  void lostWriteMustBeAcknowledged() {
    lostUpdate.claimProof(LOST_WRITE, balance);
    setResponse(lostUpdate, 6, 500);

    lostUpdate.assertDropped("the replaced write was refused");
  }

  @Test
  void lostWriteMustBeInADifferingCell() {
    lostUpdate.claimProof(LOST_WRITE, new Difference(Difference.Kind.KEY, balance.name(), "other"));

    lostUpdate.assertDropped("not one of the differing cells");
  }

  @Test
  void lostWriteWithoutClientDataMustBeBusinessData() {
    lostUpdate.claimProof(LOST_WRITE, balance);
    removeClientData();
    lostUpdate.assertDropped("holds no data of the client's");

    lostUpdate
        .getArray("declarations/resources")
        .insertPOJO(0, new ResourceDeclaration(new Glob("*"), ResourceDeclaration.Kind.BUSINESS));
    lostUpdate.assertProven();
  }

  @Test
  void lostWriteThatTheOtherRequestOnlyRevertsIsClientData() {
    lostUpdate.claimProof(LOST_WRITE, balance);
    removeClientData();
    lostUpdate.setStoredString("references/0/final_state", "1799418810");

    lostUpdate.assertProven();
  }

  @Test
  void lostAmountIsClientDataUnlessItIsOne() {
    lostUpdate.claimProof(LOST_WRITE, balance);
    removeClientData();
    lostUpdate.setStoredString("references/1/final_state", "1799418790");
    lostUpdate.assertProven();

    lostUpdate.setStoredString("references/1/final_state", "1799418809");
    lostUpdate.assertDropped("holds no data of the client's");
  }

  @Test
  void lostWriteWithoutClientDataMustDecideAProbe() {
    removeClientData();
    Run accepted = lostUpdate.getReference(0);
    Run refused = createRefusal("0");

    lostUpdate.claimProof(LOST_WRITE, balance, refused, accepted);
    lostUpdate.assertProven();
    lostUpdate.claimProof(LOST_WRITE, balance, refused, refused);
    lostUpdate.assertDropped("decides nothing");
    lostUpdate.claimProof(LOST_WRITE, balance, refused, doubleCharge.getReference(0));
    lostUpdate.assertDropped("different entries");
  }

  @Test
  void lostCountMustBeAStockThatDoesNotExpire() {
    removeClientData();
    Run accepted = lostUpdate.getReference(0);

    lostUpdate.claimProof(LOST_WRITE, balance, accepted, createRefusal("1000000"));
    lostUpdate.assertDropped("decides nothing that needs an exact value");

    lostUpdate.claimProof(LOST_WRITE, balance, createRefusal("0"), accepted);
    lostUpdate
        .getArray("suspect/final_state/entries")
        .forEach(entry -> ((ObjectNode) entry).put("ttl_millis", 3_600_000));
    lostUpdate.assertDropped("decides nothing that needs an exact value");
  }

  @Test
  void lostCountIsNoStockIfTheProbeAlwaysEndsAtZero() {
    removeClientData();
    EditableBundle reset = new EditableBundle("lost-update");
    reset.setStoredString("references/0/final_state", "0");

    lostUpdate.claimProof(LOST_WRITE, balance, createRefusal("0"), reset.getReference(0));

    lostUpdate.assertDropped("decides nothing that needs an exact value");
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void lostCountLimitsOnlyRecordsThatDoNotExpire(boolean expiring, boolean expected) {
    removeClientData();
    lostUpdate.setStoredString("references/0/final_state", "1799418809");
    for (int index : List.of(6, 9)) {
      lostUpdate
          .getObject("suspect/steps/" + index + "/event/operation")
          .putPOJO("request", EditableBundle.encodeRequest("/buy/customer" + index, ""));
    }
    for (int actor : List.of(0, 1)) {
      ArrayNode entries = lostUpdate.getArray("references/" + actor + "/final_state/entries");
      ObjectNode ticket = entries.get(0).deepCopy();
      ticket.withObject("/key").put("key", "ticket");
      entries.add(ticket);
      if (expiring) {
        entries.forEach(entry -> ((ObjectNode) entry).put("ttl_millis", 3_600_000));
      }
    }
    EditableBundle first = new EditableBundle("lost-update");
    first.setStoredString("references/0/final_state", "1");

    lostUpdate.claimProof(LOST_WRITE, balance, first.getReference(0), createRefusal("1000000"));

    if (expected) {
      lostUpdate.assertProven();
    } else {
      lostUpdate.assertDropped("decides nothing that needs an exact value");
    }
  }

  /** Returns A's run without its writes, which leaves {@code value} in the cell. */
  private Run createRefusal(String value) {
    EditableBundle bundle = new EditableBundle("lost-update");
    bundle.setStoredString("references/0/final_state", value);
    return filterSteps(bundle.getReference(0), step -> !Runs.isAction(step.event()));
  }

  @Test
  void oversellNeedsARefusalInEachSerialOrder() {
    doubleCharge.claimProof(OVERSELL, order);
    doubleCharge.assertProven();

    doubleCharge.replaceReference(doubleCharge.getCertificate().suspect(), 1, 0);
    doubleCharge.assertDropped("a serial order refuses no actor");
  }

  @ParameterizedTest
  @CsvSource({"429, server", "503, retry-after"})
  void oversellNeedsALastingRefusal(int status, String headerName) {
    doubleCharge.claimProof(OVERSELL, order);
    Run serial = doubleCharge.getReference(1, 0);
    int referenceIndex = doubleCharge.getCertificate().references().indexOf(serial);
    doubleCharge
        .getObject(
            "references/%d/steps/%d/event/operation"
                .formatted(referenceIndex, serial.steps().size() - 1))
        .putPOJO(
            "response",
            new RecordedResponse(
                    status, List.of(new HttpHeader(headerName, "60")), HttpBody.of(Bytes.EMPTY))
                .encode());

    doubleCharge.assertDropped("refusal is temporary");
  }

  @Test
  void oversellNeedsEveryClientToSucceed() {
    doubleCharge.claimProof(OVERSELL, order);
    setResponse(doubleCharge, 13, 409);

    doubleCharge.assertDropped("a client is refused in the suspect run too");
  }

  @Test
  void oversellNeedsTheSubjectToDecideTheRefusal() {
    doubleCharge.claimProof(
        OVERSELL, new Difference(Difference.Kind.KEY, "plumridge/requests/cart", ""));

    doubleCharge.assertDropped("refuses no actor that reads the subject");
  }

  @Test
  void oversellHoldsIfOneActorChecksAnotherMark() {
    doubleCharge.claimProof(OVERSELL, order);
    doubleCharge.replaceReference(
        filterSteps(
            doubleCharge.getReference(1, 0),
            step ->
                step.actorIndex() != 0
                    || !Steps.hasAccess(step.event(), AccessType::isRead, order)),
        1,
        0);

    doubleCharge.assertProven();
  }

  /** Only one actor writes the quantity in the suspect run, so it is no single-use thing. */
  @ParameterizedTest
  @CsvSource({
    "5, 4, -1, true",
    "5, 2, 2, true",
    "5, 3, 1, false",
    "5, 6, 7, false",
    "-1, -1, -2, false"
  })
  void oversellNeedsTheQuantityToBeExceeded(
      String seed, String serial, String suspect, boolean proven) {
    doubleCharge.claimProof(OVERSELL, order);
    doubleCharge.getArray("suspect/steps/11/event/accesses").removeAll();
    doubleCharge.setStoredString("seed", order.name(), seed);
    doubleCharge.setStoredString("suspect/final_state", order.name(), suspect);
    for (int index = 0; index < doubleCharge.getArray("references").size(); index++) {
      doubleCharge.setStoredString("references/" + index + "/final_state", order.name(), serial);
    }

    if (proven) {
      doubleCharge.assertProven();
    } else {
      doubleCharge.assertDropped("the subject is not exceeded");
    }
  }

  @Test
  void staleValueMustReachAReader() {
    claimStaleValue("shipped", "delivered");
    reversal.assertProven();

    claimStaleValue("delivered", "delivered");
    reversal.assertDropped("no reader returns the stale value");
    reversal.claimProof(STALE_FOR_GOOD, getFirstDifference(reversal));
    reversal.assertDropped("no reader returns the stale value");
  }

  @ParameterizedTest
  @CsvSource({"60000, false", "60001, true"})
  void staleValueMustOutlastMaxStaleness(long ttlMillis, boolean proven) {
    claimStaleValue("shipped", "delivered");
    reversal.getObject("suspect/final_state/entries/0").put("ttl_millis", ttlMillis);

    assertThat(reversal.verifyClaims(STALE_FOR_GOOD).proofs().isEmpty()).isEqualTo(!proven);
  }

  /** A deduction that fails alone, and succeeds after a later restock, writes no older value. */
  @Test
  void staleValueMustBeOneThatItsActorWritesAlone() {
    claimStaleValue("shipped", "delivered");
    reversal.replaceReference(
        filterSteps(reversal.getReference(0), step -> !Runs.isAction(step.event())), 0);

    reversal.assertDropped("no older value replaces a newer one");
  }

  private void claimStaleValue(String staleBody, String currentBody) {
    reversal.claimProof(
        STALE_FOR_GOOD,
        getFirstDifference(reversal),
        createRead(staleBody),
        createRead(currentBody));
  }

  private Run createRead(String body) {
    Event entry = lostUpdate.getCertificate().suspect().steps().get(6).event();
    Event answered =
        entry.withOperation(
            entry
                .operation()
                .withContent(
                    entry.operation().request(),
                    EditableBundle.encodeResponse(200, body),
                    Bytes.EMPTY));
    return new Run(
        List.of(0),
        List.of(new RunStep(0, "", answered, RunStep.Execution.INJECTED)),
        new StoreState(List.of()));
  }

  /** Makes the requests equal, and the lost change a step of one. */
  private void removeClientData() {
    lostUpdate.getArray("declarations/resources").removeAll();
    lostUpdate
        .getObject("suspect/steps/6/event/operation")
        .set("request", lostUpdate.getObject("suspect/steps/9/event/operation").get("request"));
    lostUpdate.setStoredString("references/1/final_state", "1799418809");
  }

  private void setCharge(String stepPointer, String idempotencyKey, int amount) {
    ObjectNode operation = doubleCharge.getObject(stepPointer + "/event/operation");
    operation.putPOJO(
        "request",
        new RecordedRequest(
                "POST",
                "/v1/charges",
                List.of(new HttpHeader("idempotency-key", idempotencyKey)),
                HttpBody.of(Bytes.ofUtf8("{\"amount\":" + amount + "}")))
            .encode());
  }

  private boolean isCharge(RunStep step) {
    return Steps.isOutsideCall(step) && Steps.describeCall(step.event()).equals(charges.name());
  }

  private static void setResponse(EditableBundle bundle, int index, int status) {
    bundle
        .getObject("suspect/steps/" + index + "/event/operation")
        .putPOJO("response", EditableBundle.encodeResponse(status, ""));
  }

  private static Run filterSteps(Run run, Predicate<RunStep> filter) {
    return new Run(
        run.actorOrder(), run.steps().stream().filter(filter).toList(), run.finalState());
  }

  private static Difference getFirstDifference(EditableBundle bundle) {
    return bundle.getCertificate().differences().get(0);
  }
}
