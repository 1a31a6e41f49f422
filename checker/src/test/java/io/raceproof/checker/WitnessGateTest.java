package io.raceproof.checker;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes what production recorded, and leaves the runs as they are. */
class WitnessGateTest {
  private static final Resource CACHE_ENTRY = new Resource("redis://cache/0", "price:1", "");

  /** A reads at step 1. B reads at 3, writes at 4 and answers at 6. A writes at 7. */
  private final EditableBundle lostUpdate = new EditableBundle("lost-update");

  /** A reads at step 1, charges at 6 and writes at 7. B does so at 3, 10 and 11. */
  private final EditableBundle doubleCharge = new EditableBundle("double-charge");

  /** This is all that a safeguard which the sandbox lacks lets production record. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rejectsActorsThatProductionRanInSequence(int laterActor) {
    lostUpdate.delayCommands(laterActor);

    lostUpdate.assertAccepted();
    lostUpdate.assertUnwitnessed("does not show actor .'s .* before actor .'s write");
  }

  @Test
  void acceptsEitherWinnerOnlyIfBothReadsWereStale() {
    long micros = lostUpdate.getRecordedMicros(7, "end_micros") + 10_000;
    lostUpdate.setRecordedTimes(4, micros + 10, micros + 20);
    lostUpdate.assertWitnessed();

    lostUpdate.setRecordedTimes(3, micros, micros + 1);
    lostUpdate.assertUnwitnessed("does not show");
  }

  @Test
  void rejectsTheOtherWinnerIfItRunsOtherCode() {
    long micros = lostUpdate.getRecordedMicros(7, "end_micros") + 10_000;
    lostUpdate.setRecordedTimes(4, micros, micros + 1);

    lostUpdate.getObject("suspect/steps/4/event/site/frames/0").put("line", 9999);

    lostUpdate.assertUnwitnessed("does not show actor B's write .* before actor A's write");
  }

  @Test
  void decidesCommandsInFlightTogetherByTheValueThatWasRead() {
    long startMicros = lostUpdate.getRecordedMicros(4, "start_micros");
    lostUpdate.setRecordedTimes(1, startMicros, startMicros + 1);
    lostUpdate.assertWitnessed();

    setRecordedValue(1, 1_799_418_756);
    lostUpdate.assertUnwitnessed("does not show actor A's command .* before actor B's write");
  }

  @Test
  void rejectsWritesWhoseOrderNothingShows() {
    EditableBundle bundle = new EditableBundle("two-consumers");
    long startMicros = bundle.getRecordedMicros(0, "start_micros");
    bundle.setRecordedTimes(4, startMicros + 1, startMicros + 2);

    bundle.assertUnwitnessed("does not show actor B's write .* before actor A's write");
  }

  @Test
  void ordersWritesInFlightTogetherByALaterRead() {
    EditableBundle bundle = new EditableBundle("two-consumers");
    long startMicros = bundle.getRecordedMicros(0, "start_micros");
    bundle.setRecordedTimes(4, startMicros + 1, startMicros + 2);
    String gap = "does not show actor B's write .* before actor A's write";
    ObjectNode read = addRecordedRead(bundle, 4, startMicros + 5_000_000);
    bundle.assertWitnessed();

    ObjectNode thirdWrite = bundle.addRecordedCopy(4);
    bundle.assertUnwitnessed(gap);
    thirdWrite.putArray("accesses");

    read.withObject("/position").put("start_micros", startMicros);
    bundle.assertUnwitnessed(gap);

    addRecordedRead(bundle, 0, startMicros + 5_000_000);
    bundle.assertUnwitnessed(gap);
  }

  /** B commits at step 9. A's update matches no row at 12, and A rolls back during B's commit. */
  @Test
  void ordersARollbackByTheResultOfItsStatement() {
    EditableBundle bundle = new EditableBundle("sql-version-conflict");
    bundle.assertWitnessed();

    bundle
        .getRecordedEvent(12)
        .withObject("/operation")
        .set("response", bundle.getRecordedEvent(8).at("/operation/response"));
    bundle.assertUnwitnessed("does not show the actors interleaved");
  }

  /** Adds a read of the value that the step at {@code index} wrote. */
  private static ObjectNode addRecordedRead(EditableBundle bundle, int index, long startMicros) {
    ObjectNode read = bundle.addRecordedCopy(index);
    read.withObject("/position")
        .put("start_micros", startMicros)
        .put("end_micros", startMicros + 1);
    ObjectNode access = read.withObject("/accesses/0");
    access.put("type", "read").set("before", access.get("after"));
    return read;
  }

  @Test
  void rejectsWriteThatProductionsStoreRefused() {
    EditableBundle bundle = new EditableBundle("sql-double-insert");
    bundle.getRecordedEvent(5).putArray("accesses");

    bundle.assertUnwitnessed("ended with no write in production, but with a write in the replay");
  }

  @Test
  void rejectsEffectThatProductionsGatewayRefused() {
    doubleCharge.setRecordedResponse(10, 409, "");

    doubleCharge.assertUnwitnessed("call .* ended with status 409 in production");
  }

  @Test
  void rejectsEffectThatOnlyTheReplayMade() {
    doubleCharge.getRecordedEvent(10).withObject("/site").put("id", 7);

    doubleCharge.assertUnwitnessed("production did not perform actor B's call");
  }

  @Test
  void rejectsRequestThatProductionRefused() {
    lostUpdate.setRecordedResponse(6, 409, "");

    lostUpdate.assertUnwitnessed("entry .* ended with status 409 in production");
  }

  @Test
  void rejectsActorThatWentOnToOffsetTheHarm() {
    doubleCharge
        .addRecordedCopy(10)
        .withObject("/operation")
        .putPOJO("request", EditableBundle.encodeRequest("/v1/refunds", ""));
    doubleCharge.assertUnwitnessed("only production performed call");

    lostUpdate.addRecordedCopy(3);
    lostUpdate.assertWitnessed();
    lostUpdate.addRecordedCopy(7);
    lostUpdate.assertUnwitnessed("only production performed write");
  }

  @Test
  void rejectsMessageThatProductionDeliveredAgainToWriteTheKey() {
    EditableBundle bundle = new EditableBundle("two-consumers");
    ObjectNode redelivery = bundle.addLaterTrace(4);
    bundle.assertUnwitnessed("production delivered a message again, and then performed write");

    redelivery.findParents("accesses").forEach(event -> ((ObjectNode) event).putArray("accesses"));
    bundle.assertWitnessed();
  }

  @Test
  void rejectsSeedThatNeitherActorRead() {
    setRecordedValue(1, 50);
    lostUpdate.assertWitnessed();

    setRecordedValue(3, 50);
    lostUpdate.assertUnwitnessed("had another result in production");
  }

  /** In production B reads another key before A writes 5 to it, and in the run afterwards. */
  @ParameterizedTest
  @CsvSource({"5, , true", "4, , false", ", 5, true", ", 6, false", ", , false"})
  void acceptsAReversedReadOnlyIfItsActorHadTheSameValue(
      @Nullable Long recordedResult, @Nullable Long recordedFill, boolean expected) {
    ObjectNode read = lostUpdate.addRecordedCommand(3, 1, createRead(recordedResult), 3_000_000);
    ObjectNode write = lostUpdate.addRecordedCommand(1, 2, createWrite(5), 2_000_000);
    if (recordedFill != null) {
      lostUpdate.addRecordedCommand(3, 2, createWrite(recordedFill), 1_000_000);
    }
    lostUpdate.prependStep(1, read, createRead(5L));
    lostUpdate.prependStep(0, write, createWrite(5));

    if (expected) {
      lostUpdate.assertWitnessed();
    } else {
      lostUpdate.assertUnwitnessed("does not show actor A's write .* before actor B's command");
    }
  }

  private static Access createRead(@Nullable Long result) {
    ValueSummary value = result == null ? ValueSummary.ABSENT : ValueSummary.ofNumber(result);
    return new Access(CACHE_ENTRY, AccessType.READ, value, value);
  }

  private static Access createWrite(long value) {
    return new Access(
        CACHE_ENTRY, AccessType.WRITE, ValueSummary.UNKNOWN, ValueSummary.ofNumber(value));
  }

  private void setRecordedValue(int readIndex, long value) {
    ObjectNode read = lostUpdate.getRecordedEvent(readIndex);
    read.withObject("/operation").putPOJO("response", Bytes.ofUtf8(":" + value + "\r\n"));
    ((ObjectNode) read.at("/accesses/0")).putPOJO("before", ValueSummary.ofNumber(value));
  }
}
