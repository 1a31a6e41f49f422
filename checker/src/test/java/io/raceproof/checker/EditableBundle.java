package io.raceproof.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.ProofCondition;
import io.raceproof.protocol.finding.ProofKind;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoredValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A bundle that {@code bin/fleet verify --export-bundles} wrote, as JSON that a test mutates. */
final class EditableBundle {
  private final ObjectNode root;

  EditableBundle(String name) {
    try (InputStream input = EditableBundle.class.getResourceAsStream("/" + name + ".bundle")) {
      root =
          Json.decodeValue(
              Json.encodeValue(BundleFile.decodeBundle(input.readAllBytes())), ObjectNode.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@code pointer} is relative to the certificate, unless it starts with a slash. */
  ObjectNode getObject(String pointer) {
    return (ObjectNode) getNode(pointer);
  }

  ArrayNode getArray(String pointer) {
    return (ArrayNode) getNode(pointer);
  }

  private JsonNode getNode(String pointer) {
    return root.requiredAt(pointer.startsWith("/") ? pointer : "/proof/certificate/" + pointer);
  }

  void setClaim(String name, Object value) {
    getObject("/proof/certificate").set(name, Json.MAPPER.valueToTree(value));
  }

  Certificate getCertificate() {
    return toBundle().proof().certificate();
  }

  Run getReference(Integer... order) {
    return getCertificate().references().stream()
        .filter(run -> run.actorOrder().equals(List.of(order)))
        .findFirst()
        .orElseThrow();
  }

  /** Gives the reference of {@code order} the steps and final state of {@code source}. */
  void replaceReference(Run source, Integer... order) {
    Run replacement = new Run(List.of(order), source.steps(), source.finalState());
    setClaim(
        "references",
        getCertificate().references().stream()
            .map(run -> run.actorOrder().equals(List.of(order)) ? replacement : run)
            .toList());
  }

  /** Exchanges two steps of the suspect run, with their marks. */
  void swapSteps(int firstIndex, int secondIndex) {
    Map<Integer, ScheduleStep.Mark> marks = new HashMap<>();
    Map<Integer, Integer> newIndexes = Map.of(firstIndex, secondIndex, secondIndex, firstIndex);
    getCertificate()
        .marks()
        .forEach((index, mark) -> marks.put(newIndexes.getOrDefault(index, index), mark));
    ArrayNode steps = getArray("suspect/steps");
    steps.set(firstIndex, steps.set(secondIndex, steps.get(firstIndex)));
    setMarks(marks);
  }

  /** Sets the marks of both the certificate and the displayed schedule. */
  void setMarks(Map<Integer, ScheduleStep.Mark> marks) {
    setClaim("marks", marks);
    List<RunStep> steps = getCertificate().suspect().steps();
    ObjectNode template = getObject("/proof/schedule/0");
    ArrayNode schedule = getArray("/proof/schedule").removeAll();
    new TreeMap<>(marks)
        .forEach(
            (index, mark) ->
                schedule.add(
                    template
                        .deepCopy()
                        .put("step_key", steps.get(index).stepKey())
                        .put("mark", Json.formatEnum(mark))));
  }

  /** Sets the string of the first difference's key in the store state at {@code pointer}. */
  void setStoredString(String pointer, String value) {
    setStoredString(pointer, getCertificate().differences().get(0).name(), value);
  }

  void setStoredString(String pointer, String key, String value) {
    JsonNode entry =
        getArray(pointer + "/entries")
            .valueStream()
            .filter(each -> each.at("/key/key").asText().equals(key))
            .findFirst()
            .orElseThrow();
    ((ObjectNode) entry)
        .set("value", Json.MAPPER.valueToTree(StoredValue.ofScalar(Bytes.ofUtf8(value))));
  }

  /** Adds a copy of the recorded trace of the step at {@code index} that runs 10 s later. */
  ObjectNode addLaterTrace(int index) {
    JsonNode traceId = getRecordedEvent(index).at("/position/trace_id");
    ArrayNode traces = getArray("/candidate/traces");
    ObjectNode copy =
        traces
            .valueStream()
            .filter(trace -> trace.get("trace_id").equals(traceId))
            .findFirst()
            .orElseThrow()
            .deepCopy();
    copy.put("trace_id", 99);
    for (JsonNode position : copy.findValues("position")) {
      ((ObjectNode) position).put("trace_id", 99);
      for (String time : List.of("trace_start_micros", "start_micros", "end_micros")) {
        ((ObjectNode) position).put(time, position.get(time).asLong() + 10_000_000);
      }
    }
    traces.add(copy);
    return copy;
  }

  /** Moves all recorded events of {@code actor} after those of the others. */
  void delayActor(int actor) {
    delayEvents(actor, List.of("trace_start_micros", "start_micros", "end_micros"));
  }

  /** As {@link #delayActor}, but its request still arrives at the recorded time. */
  void delayCommands(int actor) {
    delayEvents(actor, List.of("start_micros", "end_micros"));
  }

  private void delayEvents(int actor, List<String> times) {
    JsonNode traceId = getObject("/proof/actors/" + actor).get("trace_id");
    for (JsonNode position : getArray("/candidate/traces").findValues("position")) {
      if (position.get("trace_id").equals(traceId)) {
        times.forEach(
            name -> ((ObjectNode) position).put(name, position.get(name).asLong() + 1_000_000));
      }
    }
  }

  /** Returns the recorded event that the suspect run's step at {@code index} repeats. */
  ObjectNode getRecordedEvent(int index) {
    JsonNode position = getNode("suspect/steps/" + index + "/event/position");
    return (ObjectNode)
        getArray("/candidate/traces").findParents("position").stream()
            .filter(
                event ->
                    Stream.of("/trace_id", "/label/path")
                        .allMatch(
                            name -> event.at("/position" + name).equals(position.requiredAt(name))))
            .findFirst()
            .orElseThrow();
  }

  /** Gives the step at {@code index} the accesses {@code batch}, and records it as two events. */
  void splitRecordedStep(int index, List<Access> batch, Access firstPart, Access secondPart) {
    getObject("suspect/steps/" + index + "/event").putPOJO("accesses", batch);
    ObjectNode first = getRecordedEvent(index).putPOJO("accesses", List.of(firstPart));
    ObjectNode second = first.deepCopy().putPOJO("accesses", List.of(secondPart));
    second.withObject("/position/label").putPOJO("path", StepPath.of(1, 99));
    for (JsonNode events : getArray("/candidate/traces").findValues("events")) {
      if (events.valueStream().anyMatch(first::equals)) {
        ((ArrayNode) events).add(second);
      }
    }
  }

  void assertAccepted() {
    assertThat(ProofChecker.findRejection(toBundle())).isEmpty();
  }

  void assertRejected(ProofCondition expectedCondition, String expectedReason) {
    assertThat(ProofChecker.findRejection(toBundle()).map(ProofChecker.Rejection::toVerdict))
        .hasValueSatisfying(
            verdict -> {
              assertThat(verdict.reason()).contains(expectedReason);
              assertThat(verdict.failedCondition()).isEqualTo(expectedCondition);
            });
  }

  /** Sets the times of the recorded event that the step at {@code index} repeats. */
  void setRecordedTimes(int index, long startMicros, long endMicros) {
    getRecordedEvent(index)
        .withObject("/position")
        .put("start_micros", startMicros)
        .put("end_micros", endMicros);
  }

  void setRecordedRequest(int index, String uri) {
    getRecordedEvent(index).withObject("/operation").putPOJO("request", encodeRequest(uri, ""));
  }

  void setRecordedResponse(int index, int status, String body) {
    getRecordedEvent(index)
        .withObject("/operation")
        .putPOJO("response", encodeResponse(status, body));
  }

  static Bytes encodeRequest(String uri, String body) {
    return new RecordedRequest("POST", uri, List.of(), HttpBody.of(Bytes.ofUtf8(body))).encode();
  }

  static Bytes encodeResponse(int status, String body) {
    return new RecordedResponse(status, List.of(), HttpBody.of(Bytes.ofUtf8(body))).encode();
  }

  /**
   * Adds to the trace of the step at {@code index} a copy of its recorded event at another site.
   */
  ObjectNode addRecordedCopy(int index) {
    ObjectNode original = getRecordedEvent(index);
    ObjectNode copy = original.deepCopy();
    copy.withObject("/position/label").putPOJO("path", StepPath.of(99));
    copy.withObject("/site").put("id", 7);
    for (JsonNode events : getArray("/candidate/traces").findValues("events")) {
      if (events.valueStream().anyMatch(original::equals)) {
        ((ArrayNode) events).add(copy);
      }
    }
    return copy;
  }

  /**
   * Records a command with {@code access} in the trace of the step at {@code index}, {@code
   * leadMicros} before that step.
   */
  ObjectNode addRecordedCommand(int index, int siteId, Access access, long leadMicros) {
    long startMicros = getRecordedMicros(index, "start_micros") - leadMicros;
    ObjectNode command = addRecordedCopy(index);
    command.withObject("/site").put("id", siteId);
    command.withObject("/position/label").putPOJO("path", StepPath.of(90 + siteId));
    command
        .withObject("/position")
        .put("start_micros", startMicros)
        .put("end_micros", startMicros + 1);
    return setAccess(command, access);
  }

  /** Makes the suspect run start with {@code recorded}, which has {@code access} there. */
  void prependStep(int actor, ObjectNode recorded, Access access) {
    ObjectNode step = getObject("suspect/steps/0").deepCopy();
    step.put("actor_index", actor).put("step_key", "prepended " + recorded.at("/site/id"));
    step.put("execution", "live").set("event", setAccess(recorded.deepCopy(), access));
    Map<Integer, ScheduleStep.Mark> marks = new HashMap<>();
    getCertificate().marks().forEach((index, mark) -> marks.put(index + 1, mark));
    getArray("suspect/steps").insert(0, step);
    setClaim("marks", marks);
  }

  private static ObjectNode setAccess(ObjectNode command, Access access) {
    command.withObject("/operation").putPOJO("response", Bytes.ofUtf8(access.before().toString()));
    return command.putPOJO("accesses", List.of(access));
  }

  long getRecordedMicros(int index, String name) {
    return getRecordedEvent(index).get("position").get(name).asLong();
  }

  /** Returns the assessment that the checker leaves of one that claims {@code proofs}. */
  Assessment verifyClaims(ProofKind... proofs) {
    Bundle bundle = toBundle();
    OutcomeKey key = new OutcomeKey("lost_update", "*", "", List.of());
    Proof verified =
        ProofChecker.verifyClaims(
            bundle.candidate().traces(),
            bundle
                .proof()
                .withAssessment(new Assessment(List.of(proofs), null, 0, false, key, "")));
    Assessment assessment = Objects.requireNonNull(verified.assessment());
    assertThat(verified.evidence() == Evidence.OBSERVED).isEqualTo(assessment.isWitnessed());
    return assessment;
  }

  void assertWitnessed() {
    assertThat(verifyClaims().unwitnessedReason()).isNull();
  }

  void assertUnwitnessed(String expectedReason) {
    assertThat(verifyClaims().unwitnessedReason()).containsPattern(expectedReason);
  }

  void claimProof(ProofKind kind, Certificate.Difference subject, Run... probeRuns) {
    setClaim("claim", new Certificate.Claim(kind, subject, List.of(probeRuns)));
  }

  void assertProven() {
    ProofKind kind = Objects.requireNonNull(getCertificate().claim()).kind();
    assertThat(ProofChecker.findClaimFailure(toBundle().proof(), kind)).isEmpty();
    assertThat(verifyClaims(kind).proofs()).containsExactly(kind);
  }

  void assertDropped(String expectedReason) {
    ProofKind kind = Objects.requireNonNull(getCertificate().claim()).kind();
    assertThat(ProofChecker.findClaimFailure(toBundle().proof(), kind).orElseThrow())
        .contains(expectedReason);
    assertThat(verifyClaims(kind).proofs()).isEmpty();
    assertThat(verifyClaims(kind).unverifiedProofs()).containsExactly(kind);
  }

  private Bundle toBundle() {
    return Json.decodeValue(Json.encodeValue(root), Bundle.class);
  }
}
