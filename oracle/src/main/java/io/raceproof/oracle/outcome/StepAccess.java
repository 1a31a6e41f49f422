package io.raceproof.oracle.outcome;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One access of the step at {@code index} in a run. */
public record StepAccess(int index, RunStep step, Access access) {
  static List<StepAccess> listAll(Run run) {
    return IntStream.range(0, run.steps().size())
        .boxed()
        .flatMap(
            index ->
                run.steps().get(index).event().accesses().stream()
                    .map(access -> new StepAccess(index, run.steps().get(index), access)))
        .toList();
  }

  public int getActor() {
    return step.actorIndex();
  }

  public Event getEvent() {
    return step.event();
  }

  public Site getSite() {
    return step.event().site();
  }

  public List<CodeFrame> getFrames() {
    return getSite().frames();
  }

  public Resource getResource() {
    return access.resource();
  }

  public AccessType getType() {
    return access.type();
  }

  public Resource getKey() {
    return access.resource().withoutField();
  }

  public boolean isWrite() {
    return access.type().isWrite();
  }

  /** Whether the access keeps what the resource held, so that its order is irrelevant. */
  public boolean isAddition() {
    return getType() == AccessType.INCREMENT || getType() == AccessType.APPEND;
  }

  /** Whether its step only appends to keys of this kind. An upsert also writes columns. */
  boolean isInsert(Function<Resource, String> patterns) {
    return getType() == AccessType.APPEND
        && getEvent().accesses().stream()
            .noneMatch(
                other ->
                    other.type().isWrite()
                        && other.type() != AccessType.APPEND
                        && patterns
                            .apply(other.resource().withoutField())
                            .equals(patterns.apply(getKey())));
  }

  public boolean overlaps(StepAccess other) {
    return access.resource().overlaps(other.access.resource());
  }
}
