package io.raceproof.oracle.anomaly;

import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.run.RunStep;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the conflicts between a suspect run's actors that explain its differences. */
public record DependencyGraph(Comparison comparison) {
  /**
   * Returns, for each actor that has one, the read-write anti-dependency behind {@code cells}.
   * Interrupted spans come first.
   */
  public List<Edge> findAntiDependencies(List<Cell> cells) {
    List<Edge> edges =
        comparison
            .streamActors()
            .flatMap(
                actor ->
                    streamAntiDependencies(actor, cells)
                        .max(
                            Comparator.<Edge>comparingInt(edge -> rankEdge(edge, cells))
                                .thenComparingInt(edge -> edge.source().index()))
                        .stream())
            .sorted(
                Comparator.comparing((Edge edge) -> !edge.interruptsSpan())
                    .thenComparingInt(edge -> -edge.endIndex()))
            .toList();
    // The result of an atomic update is blamed only if no plain read is stale.
    List<Edge> reads =
        edges.stream().filter(edge -> edge.source().getType() == AccessType.READ).toList();
    return reads.isEmpty() ? edges : reads;
  }

  /**
   * Returns, for each actor that has one, a write to the key of one of {@code cells} that another
   * actor's write follows.
   */
  public List<Edge> findWriteDependencies(List<Cell> cells) {
    List<StepAccess> writes =
        cells.stream()
            .flatMap(comparison.getSuspect()::streamAccesses)
            .filter(access -> access.getType() != AccessType.READ)
            .distinct()
            .sorted(Comparator.comparingInt(StepAccess::index))
            .toList();
    return comparison
        .streamActors()
        .flatMap(
            actor -> {
              List<StepAccess> own =
                  writes.stream().filter(write -> write.getActor() == actor).toList();
              return own.stream()
                  .flatMap(
                      write ->
                          findNextWrite(write)
                              .filter(next -> next.getActor() != actor)
                              .map(
                                  next ->
                                      new Edge(own.get(0), next, own.get(own.size() - 1).index()))
                              .stream())
                  .limit(1);
            })
        .sorted(Comparator.comparingInt(edge -> edge.source().index()))
        .toList();
  }

  private Stream<Edge> streamAntiDependencies(int actor, List<Cell> cells) {
    return comparison
        .getSuspect()
        .streamAccesses(actor)
        .filter(read -> read.getType().isRead() && !read.getResource().isLock())
        .flatMap(
            read ->
                comparison
                    .getSuspect()
                    .streamAccesses()
                    .filter(
                        write ->
                            write.isWrite()
                                && write.index() > read.index()
                                && write.getActor() >= 0
                                && write.getActor() != actor
                                && write.overlaps(read))
                    .limit(1)
                    .flatMap(
                        write ->
                            findSpanEnd(read, cells).stream()
                                .map(endIndex -> new Edge(read, write, endIndex))));
  }

  /**
   * Whether another actor's write made the edge's read stale before the reader itself wrote that
   * resource.
   */
  public boolean isStale(Edge edge) {
    return findNextWrite(edge.source())
        .filter(next -> next.getActor() != edge.getActor())
        .isPresent();
  }

  public boolean hasStaleRead(int actor) {
    return streamAntiDependencies(actor, List.of())
        .anyMatch(edge -> edge.source().getType() != AccessType.INCREMENT && isStale(edge));
  }

  private Optional<StepAccess> findNextWrite(StepAccess access) {
    return comparison
        .getSuspect()
        .streamAccesses()
        .filter(
            write -> write.isWrite() && write.index() > access.index() && write.overlaps(access))
        .findFirst();
  }

  /**
   * Prefers the actor's next write to a harmed cell, then its next write to what it read, then its
   * last step.
   */
  private Optional<Integer> findSpanEnd(StepAccess read, List<Cell> cells) {
    Observation suspect = comparison.getSuspect();
    List<StepAccess> writes =
        suspect
            .streamAccesses(read.getActor())
            .filter(write -> write.index() > read.index() && write.getType() != AccessType.READ)
            .toList();
    List<RunStep> steps = suspect.getRun().steps();
    return Stream.of(
            writes.stream().filter(write -> isHarmed(write, cells)).map(StepAccess::index),
            writes.stream().filter(read::overlaps).map(StepAccess::index),
            suspect.getCalls().stream()
                .filter(call -> call.getActor() == read.getActor() && call.index() > read.index())
                .map(OutsideCall::index),
            writes.stream().map(StepAccess::index),
            IntStream.range(read.index() + 1, steps.size())
                .filter(index -> steps.get(index).actorIndex() == read.getActor())
                .boxed()
                .sorted(Comparator.reverseOrder()))
        .flatMap(Function.identity())
        .findFirst();
  }

  private boolean isHarmed(StepAccess access, List<Cell> cells) {
    return cells.stream()
        .anyMatch(cell -> cell.getKey().equals(comparison.getSuspect().maskKey(access.getKey())));
  }

  private int rankEdge(Edge edge, List<Cell> cells) {
    StepAccess read = edge.source();
    List<Boolean> criteria =
        List.of(
            hasOtherResultSerially(read),
            read.getType() == AccessType.READ,
            read.getType() != AccessType.INCREMENT,
            isHarmed(read, cells),
            !comparison.getInputs().collectIds(read.getKey()).isEmpty(),
            isStale(edge),
            comparison.haveSamePattern(read.getKey(), comparison.getTrial().contested()));
    return criteria.stream().mapToInt(met -> met ? 1 : 0).reduce(0, (rank, bit) -> 2 * rank + bit);
  }

  private boolean hasOtherResultSerially(StepAccess read) {
    return comparison
        .streamFullRuns()
        .flatMap(run -> run.streamAccesses(read.getActor()))
        .anyMatch(
            other ->
                other.step().stepKey().equals(read.step().stepKey())
                    && other.overlaps(read)
                    && (!other.access().before().equals(read.access().before())
                        || !other
                            .getEvent()
                            .operation()
                            .response()
                            .equals(read.getEvent().operation().response())));
  }
}
