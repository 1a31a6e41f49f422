package io.raceproof.server.testing;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.finding.Actor;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Explanation;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.Outcome;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.StubbedCall;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;

/** A written-out proof of a lost update, for tests that need no sandbox. */
public final class SampleReports {
  public static final String MARKUP =
      "<img src=x onerror=\"document.title='injected'\">[a](b)|`c`</script>";
  private static final Origin INVENTORY = new Origin(1, "inventory", "inventory-0", "5f1c");
  private static final CodeFrame CLIENT_FRAME =
      new CodeFrame("shop.Redis", "send", "Redis.java", 12);
  private static final Site READ_SITE =
      Site.of(
          "inventory",
          "GET /stock/{}",
          List.of(CLIENT_FRAME, new CodeFrame("shop.Stock", "getCount", "Stock.java", 31)));
  private static final Site WRITE_SITE =
      Site.of(
          "checkout",
          "POST /checkout",
          List.of(
              CLIENT_FRAME, new CodeFrame("shop.Checkout", "reserveItem", "Checkout.java", 58)));

  private SampleReports() {}

  public static Candidate createCandidate(long signature, String key, MissingEvidence... missing) {
    Resource resource = new Resource("redis://127.0.0.1:6379/0", key, "");
    List<Event> events =
        LongStream.of(1, 2)
            .mapToObj(
                traceId ->
                    new Event(
                        EventKind.COMMAND,
                        INVENTORY,
                        WRITE_SITE,
                        new Position(traceId, Label.of(1), 1, 2, 3),
                        new TaskState(1, false, 0, 0),
                        new Operation(
                            Protocol.REDIS,
                            resource.store(),
                            Bytes.ofUtf8("request"),
                            Bytes.ofUtf8("response"),
                            Completion.REPLIED),
                        List.of(
                            new Access(
                                resource,
                                AccessType.WRITE,
                                ValueSummary.UNKNOWN,
                                ValueSummary.ofNumber(9))),
                        List.of()))
            .toList();
    Witness witness =
        new Witness(
            Signature.of(signature, 1, 2),
            1,
            Anomaly.OVERWRITTEN_READ,
            resource.hashKey(),
            events.get(0).getId(),
            events.get(1).getId(),
            List.of(),
            2,
            3);
    return new Candidate(
        witness,
        events.stream()
            .map(event -> new Trace(event.position().traceId(), List.of(event)))
            .toList(),
        List.of(missing));
  }

  public static Proof createProof(String key) {
    return createProof(
        key,
        Severity.HIGH,
        new Explanation(
            "A later checkout is accepted wrongly.", List.of(WRITE_SITE), "Use DECRBY."));
  }

  public static Proof createProof(String key, Severity severity, Explanation explanation) {
    List<ScheduleStep> schedule =
        List.of(
            new ScheduleStep(
                0,
                "a1",
                READ_SITE,
                "GET " + key,
                "10",
                ScheduleStep.Mark.STALE_READ,
                createState(key, "10")),
            new ScheduleStep(
                1,
                "b1",
                READ_SITE,
                "GET " + key,
                "10",
                ScheduleStep.Mark.NONE,
                createState(key, "10")),
            new ScheduleStep(
                1,
                "b2",
                WRITE_SITE,
                "SET " + key + " 8",
                "OK",
                ScheduleStep.Mark.LOST_WRITE,
                createState(key, "8")),
            new ScheduleStep(
                0,
                "a2",
                WRITE_SITE,
                "SET " + key + " 9",
                "OK",
                ScheduleStep.Mark.HARMFUL_WRITE,
                createState(key, "9")));
    return new Proof(
        new Diagnosis(
            Harm.LOST_UPDATE,
            severity,
            key + " ended at 9 instead of 7",
            List.of(key),
            List.of("cause of " + key)),
        explanation,
        null,
        Evidence.OBSERVED,
        List.of(
            new Actor("A", "checkout", "POST /checkout", 1, null),
            new Actor("B", "checkout", "POST /checkout", 2, "4bf92f3577b34da6a3ce929d0e0e4736")),
        schedule,
        createOutcome("Interleaved", key, "9"),
        List.of(createOutcome("A then B", key, "7"), createOutcome("B then A", key, "7")),
        List.of(INVENTORY),
        List.of(new StubbedCall("POST gateway:443/v1/charges", true)),
        List.of(),
        List.of());
  }

  public static FindingDetail createDetail(String key) {
    return createDetail(createProof(key));
  }

  public static FindingDetail createDetail(Proof proof) {
    Instant seenAt = Instant.parse("2027-01-08T10:00:00Z");
    return new FindingDetail(
        new Finding(
            "rp-0123456789ab",
            FindingState.CONFIRMED,
            "",
            Harm.LOST_UPDATE,
            Severity.HIGH,
            Evidence.OBSERVED,
            proof.diagnosis().summary(),
            proof.diagnosis().resources(),
            proof.listServices(),
            List.of(),
            3,
            seenAt,
            seenAt.plusSeconds(5)),
        proof);
  }

  private static Outcome createOutcome(String name, String key, String value) {
    return new Outcome(name, createState(key, value), List.of(), List.of("A: 200", "B: 200"));
  }

  private static List<Outcome.StoreValue> createState(String key, String value) {
    return List.of(new Outcome.StoreValue(key, value));
  }
}
