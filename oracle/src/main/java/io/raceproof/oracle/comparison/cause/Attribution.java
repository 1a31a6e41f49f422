package io.raceproof.oracle.comparison.cause;

import io.raceproof.oracle.comparison.Acceptance;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Edge;
import io.raceproof.oracle.comparison.Refusal;
import io.raceproof.oracle.comparison.probe.Healing;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.NoiseLabel;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Explanation;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Proves a violation's cause by a counterfactual run, and places it in the code. */
public record Attribution(Comparison comparison, Violation violation) {
  /**
   * Finds a run without the blamed edge that ends as a serial order does. With {@code delaysSpan},
   * it first tries one that keeps the steps before the blamed span, which costs two more runs.
   */
  public Optional<Observation> findCounterfactual(boolean delaysSpan) {
    return violation.edges().isEmpty()
        ? Optional.empty()
        : streamCounterfactuals(delaysSpan)
            .distinct()
            .flatMap(
                subject -> comparison.getObserver().observeMasked(Experiment.of(subject)).stream())
            .filter(this::isClean)
            .findFirst();
  }

  public Diagnosis createDiagnosis(Severity severity) {
    return new Diagnosis(
        violation.kind().getHarm(),
        severity,
        violation.summary(),
        listResources(),
        listSpans().stream()
            .flatMap(
                span ->
                    span.streamRootCauses(comparison.getInputs().inferPattern(span.key().key())))
            .distinct()
            .toList());
  }

  public Explanation createExplanation(String consequence) {
    return new Explanation(
        consequence + describeAssumptions(),
        listSpans().stream().flatMap(Span::streamSites).distinct().toList(),
        violation.kind().getFix() + describeLocks());
  }

  public Certificate createCertificate(
      Observation counterfactual, Certificate.@Nullable Claim claim) {
    return new Certificate(
        comparison.getContext().declarations(),
        comparison.getTrial().seed(),
        comparison.streamSerialRuns().map(Observation::getRun).toList(),
        isReversal() ? List.of(getEdge().target().getActor(), getEdge().getActor()) : List.of(),
        comparison.getSuspect().getRun(),
        List.of(),
        markSteps(),
        listDifferences(),
        counterfactual.getRun(),
        counterfactual.getRepetition(),
        claim);
  }

  /** Returns the name by which a certificate refers to the stored {@code cell}. */
  public Certificate.Difference nameCell(Cell cell) {
    return new Certificate.Difference(
        cell.path().equals(Leaf.TTL_PATH)
            ? Certificate.Difference.Kind.TTL
            : Certificate.Difference.Kind.KEY,
        comparison.findConcreteKey(cell).key(),
        findFieldName(cell));
  }

  /**
   * Delays the blamed span or, if the actor has read stale data before it, the whole actor. That is
   * a serial order, which has already run.
   */
  private Stream<Subject> streamCounterfactuals(boolean delaysSpan) {
    Subject.Suspect suspect = (Subject.Suspect) comparison.getSuspect().getSubject();
    int actor = getEdge().getActor();
    List<RunStep> steps = comparison.getSuspect().getRun().steps();
    Subject span = new Subject.Counterfactual(suspect, actor, getEdge().source().index());
    Subject whole =
        new Subject.Counterfactual(
            suspect,
            actor,
            IntStream.range(0, steps.size())
                .filter(
                    index ->
                        steps.get(index).actorIndex() == actor
                            && Behavior.isOperation(steps.get(index)))
                .findFirst()
                .orElseThrow());
    Stream<Subject> serialOrders =
        comparison.getTrial().listFullOrders().stream()
            .filter(order -> order.get(order.size() - 1) == actor)
            .map(Subject.Serial::new);
    return Stream.of(
            delaysSpan ? Stream.of(span) : Stream.<Subject>empty(),
            serialOrders,
            Stream.of(span, whole))
        .flatMap(Function.identity());
  }

  private boolean isClean(Observation counterfactual) {
    Predicate<Observation> equalCells =
        run -> violation.cells().stream().allMatch(cell -> run.agreesOn(cell, counterfactual));
    boolean otherPath =
        comparison
            .streamActors()
            .anyMatch(
                actor ->
                    counterfactual
                            .getBehavior(actor)
                            .omitsActionOf(comparison.getSuspect().getBehavior(actor))
                        || comparison
                            .getSuspect()
                            .getBehavior(actor)
                            .omitsActionOf(counterfactual.getBehavior(actor)));
    return comparison.streamFullRuns().anyMatch(equalCells)
        && (otherPath
            || !equalCells.test(comparison.getSuspect())
            || (isInAnswers()
                && comparison
                    .streamFullRuns()
                    .anyMatch(
                        serial ->
                            comparison
                                .streamActors()
                                .allMatch(
                                    actor ->
                                        serial
                                            .getBehavior(actor)
                                            .answer()
                                            .equals(counterfactual.getBehavior(actor).answer())))));
  }

  private List<Span> listSpans() {
    Run run = comparison.getSuspect().getRun();
    if (isReversal()) {
      return Stream.of(getEdge().target(), getEdge().source())
          .map(access -> Span.of(run, access, access.index()))
          .toList();
    }
    Stream<Span> spans =
        violation.edges().stream().map(edge -> Span.of(run, edge.source(), edge.endIndex()));
    // An invalidation that precedes its own write leaves a gap which any reader may fill.
    Stream<Span> gaps =
        violation.kind() != Violation.Kind.STALE_FILL
            ? Stream.empty()
            : comparison
                .getSuspect()
                .streamAccesses(violation.cells().get(0))
                .filter(
                    access ->
                        access.getActor() == getEdge().target().getActor()
                            && access.getType() != AccessType.READ)
                .reduce((earlier, later) -> later)
                .filter(last -> last.index() < getEdge().target().index())
                .map(last -> Span.of(run, last, getEdge().target().index()))
                .stream();
    return Stream.concat(gaps, spans).toList();
  }

  private Map<Integer, ScheduleStep.Mark> markSteps() {
    Observation suspect = comparison.getSuspect();
    Edge edge = getEdge();
    Map<Integer, ScheduleStep.Mark> marks = new TreeMap<>();
    boolean replaced = violation.kind() == Violation.Kind.REVERSED_WRITES || !edge.startsWithRead();
    marks.put(
        edge.source().index(),
        !replaced
            ? ScheduleStep.Mark.STALE_READ
            : edge.source().overlaps(edge.target())
                    && isReplacement(edge.target())
                    && edge.source().isWrite()
                    && (isReversal() || isUnseenBy(edge.source(), edge.target()))
                    && (isReversal() || edge.source().getType() != AccessType.DELETE)
                ? ScheduleStep.Mark.LOST_WRITE
                : ScheduleStep.Mark.NONE);
    marks.put(
        edge.target().index(),
        isReversal() ? ScheduleStep.Mark.OUT_OF_ORDER : ScheduleStep.Mark.NONE);
    suspect
        .streamAccesses()
        .filter(write -> write.index() == edge.endIndex() && write.isWrite() && !isReversal())
        .forEach(
            harmful -> {
              marks.putIfAbsent(harmful.index(), ScheduleStep.Mark.HARMFUL_WRITE);
              if (violation.kind() == Violation.Kind.OVERWRITTEN_UPDATE && isReplacement(harmful)) {
                suspect
                    .streamAccesses()
                    .filter(
                        write ->
                            write.isWrite()
                                && write.getActor() != harmful.getActor()
                                && write.index() > edge.source().index()
                                && write.index() < harmful.index()
                                && write.overlaps(harmful))
                    .filter(write -> isUnseenBy(write, harmful))
                    .forEach(lost -> marks.put(lost.index(), ScheduleStep.Mark.LOST_WRITE));
              }
            });
    OutsideCall.selectAccepted(suspect.getCalls()).stream()
        .filter(call -> violation.cells().contains(suspect.getCell(call)))
        .forEach(
            call ->
                marks.put(
                    call.index(),
                    call.getActor() != edge.getActor()
                        ? ScheduleStep.Mark.NONE
                        : violation.kind() == Violation.Kind.REPEATED_EFFECT
                            ? ScheduleStep.Mark.DUPLICATE_EFFECT
                            : ScheduleStep.Mark.HARMFUL_WRITE));
    violation
        .edges()
        .forEach(
            each ->
                Stream.of(each.source().index(), each.target().index())
                    .forEach(index -> marks.putIfAbsent(index, ScheduleStep.Mark.NONE)));
    return marks;
  }

  private boolean isUnseenBy(StepAccess write, StepAccess overwrite) {
    return comparison
        .getSuspect()
        .streamAccesses(overwrite.getActor())
        .noneMatch(
            read ->
                read.getType().isRead()
                    && read.index() > write.index()
                    && read.index() < overwrite.index()
                    && read.overlaps(write));
  }

  private List<String> listResources() {
    List<String> harmed =
        violation.cells().stream()
            .filter(Cell::isState)
            .map(cell -> comparison.findConcreteKey(cell).key())
            .toList();
    List<String> blamed =
        violation.edges().stream().map(edge -> edge.source().getKey().key()).toList();
    boolean overwritten =
        violation.kind() == Violation.Kind.STALE_FILL
            || (violation.kind() == Violation.Kind.OVERWRITTEN_UPDATE
                && !harmed.contains(blamed.get(0)));
    return (overwritten ? Stream.of(harmed, blamed) : Stream.of(blamed, harmed))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private List<Certificate.Difference> listDifferences() {
    Set<Certificate.Difference> differences = new LinkedHashSet<>();
    // A shared id shows only in all the cells that hold it.
    Stream<Cell> holders =
        comparison
            .getSuspect()
            .streamCells()
            .filter(cell -> NoiseLabel.holdsSharedId(comparison.getSuspect(), cell));
    for (Cell cell : Stream.concat(violation.cells().stream(), holders).toList()) {
      comparison
          .streamEntries(cell)
          .forEach(
              entry ->
                  differences.add(
                      new Certificate.Difference(
                          nameCell(cell).kind(), entry.key().key(), findFieldName(cell))));
      comparison
          .streamAllRuns()
          .forEach(
              run ->
                  OutsideCall.selectAccepted(run.getCalls()).stream()
                      .filter(call -> run.getCell(call).equals(cell))
                      .forEach(
                          call ->
                              differences.add(
                                  new Certificate.Difference(
                                      Certificate.Difference.Kind.EFFECT, call.getAddress(), ""))));
    }
    if (comparison
            .streamActors()
            .anyMatch(actor -> comparison.getAcceptance(actor) == Acceptance.REFUSED)
        || isInAnswers()
        || !Refusal.listEscaped(comparison).isEmpty()) {
      comparison
          .listActors()
          .forEach(
              actor ->
                  differences.add(
                      new Certificate.Difference(
                          Certificate.Difference.Kind.RESPONSE, actor.toString(), "")));
    }
    return List.copyOf(differences);
  }

  /** Returns the empty name if {@code cell} is a whole row, or if its name is noise. */
  private String findFieldName(Cell cell) {
    return comparison
        .streamEntries(cell)
        .flatMap(
            entry ->
                Stream.concat(
                    Leaf.listAll(entry.value()).stream(), Leaf.listIndexed(entry.value()).stream()))
        .filter(
            leaf -> leaf.field().equals(cell.resource().field()) && leaf.path().equals(cell.path()))
        .map(Leaf::getName)
        .findFirst()
        .orElse("");
  }

  /** Names what the runs show of the harmed keys, and production did not. */
  private String describeAssumptions() {
    List<Cell> stored = violation.cells().stream().filter(Cell::isState).toList();
    String placeholders =
        comparison.getTrial().placeholders().stream()
            .filter(
                placeholder ->
                    stored.stream().anyMatch(cell -> cell.resource().equals(placeholder)))
            .map(placeholder -> placeholder.key() + " " + placeholder.field())
            .sorted()
            .collect(Collectors.joining(", "));
    return (placeholders.isEmpty()
            ? ""
            : " The runs start from a placeholder for "
                + placeholders
                + ", and for each other column that the recording does not show.")
        + stored.stream()
            .filter(new Healing(comparison)::hasUnknownTtl)
            .limit(1)
            .map(
                cell -> " The recording does not show whether " + cell.getKey().key() + " expires.")
            .collect(Collectors.joining());
  }

  private String describeLocks() {
    Event read = getEdge().source().getEvent();
    Event end = comparison.getSuspect().getRun().steps().get(getEdge().endIndex()).event();
    Event other = getEdge().target().getEvent();
    if (isReversal()) {
      return "";
    }
    if (end.task().lockDigest() != 0) {
      return read.task().lockDigest() == 0
          ? " The request takes its lock only after the read."
          : end.task().lockDigest() == other.task().lockDigest()
              ? " Both requests took a lock, but it expired while in use or has another name for each. A lock that can expire needs a fencing token."
              : " The two requests do not hold the same lock.";
    }
    return read.origin().service().equals(other.origin().service())
            && !read.origin().equals(other.origin())
        ? " The requests ran in two instances, so synchronized or any other lock inside a process does not help."
        : "";
  }

  private static boolean isReplacement(StepAccess write) {
    return write.isWrite() && !write.isAddition();
  }

  private boolean isInAnswers() {
    return violation.kind() == Violation.Kind.SHARED_ANSWER
        || violation.kind() == Violation.Kind.SPURIOUS_REJECTION;
  }

  private boolean isReversal() {
    return violation.kind().getHarm() == Harm.ORDER_VIOLATION;
  }

  private Edge getEdge() {
    return violation.edges().get(0);
  }
}
