package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Small concurrent programs with branches and monitors, which run without a sandbox. */
record ModelProgram(List<List<Instruction>> actors) {
  enum Opcode {
    READ(AccessType.READ),
    /** Stores a value that depends on everything that its actor has read. */
    WRITE(AccessType.WRITE),
    DELETE(AccessType.DELETE),
    /** Ignores its result. */
    ADD(AccessType.INCREMENT),
    /** An increment whose result is used. */
    DRAW(AccessType.INCREMENT),
    /** Reads the key, and skips the next instruction if it is 0. */
    BRANCH(AccessType.READ),
    /** Sets the key if it is 0, and otherwise skips the next instruction. */
    CLAIM(AccessType.CLAIM),
    /** A read that the outside order puts after the first two instructions of the first actor. */
    RECEIVE(AccessType.READ),
    /** A call to another service, which accesses no key. */
    CALL(AccessType.READ);

    final AccessType type;

    Opcode(AccessType type) {
      this.type = type;
    }
  }

  /** Consecutive {@code locked} instructions run under one monitor, which no access shows. */
  record Instruction(Opcode opcode, String key, boolean locked) {}

  record Outcome(Map<String, Long> values, List<Long> registers) {}

  record Execution(RunResult result, Outcome outcome) {}

  /** Parses each actor from a text such as {@code READ x, WRITE x locked}. */
  static ModelProgram parse(String... actors) {
    return new ModelProgram(
        Stream.of(actors)
            .map(
                text ->
                    Stream.of(text.split(", "))
                        .map(line -> line.split(" "))
                        .map(
                            words ->
                                new Instruction(
                                    Opcode.valueOf(words[0]), words[1], words.length > 2))
                        .toList())
            .toList());
  }

  /** Executes every interleaving. */
  Set<Outcome> enumerateOutcomes() {
    Set<Outcome> outcomes = new HashSet<>();
    Deque<List<Integer>> prefixes = new ArrayDeque<>(List.of(List.of()));
    while (!prefixes.isEmpty()) {
      List<Integer> prefix = prefixes.pop();
      Machine machine = new Machine(this);
      prefix.forEach(machine::executeInstruction);
      List<Integer> enabled =
          IntStream.range(0, actors.size())
              .filter(actor -> machine.isEnabled(actor) && !machine.isHeldBack(actor))
              .boxed()
              .toList();
      enabled.forEach(
          actor -> prefixes.push(Stream.concat(prefix.stream(), Stream.of(actor)).toList()));
      if (enabled.isEmpty()) {
        outcomes.add(machine.getOutcome());
      }
    }
    return outcomes;
  }

  Execution executeSchedule(Schedule schedule) {
    Machine machine = new Machine(this);
    List<RunStep> steps = new ArrayList<>();
    int[] counts = new int[actors.size()];
    boolean blocked = false;
    List<OrderWait> orderWaits = new ArrayList<>();
    while (true) {
      List<Move> moves =
          schedule.actorOrder().stream()
              .filter(machine::isEnabled)
              .map(
                  actor ->
                      new Move(
                          actor,
                          machine.isHeldBack(actor) ? Move.Readiness.ORDERED : Move.Readiness.READY,
                          () -> {}))
              .toList();
      blocked |= schedule.actorOrder().stream().filter(machine::isRunning).count() > moves.size();
      Optional<Move> move =
          Scheduler.selectMove(
              moves, schedule, segment -> counts[segment.actor()] >= segment.operationCount());
      if (move.isEmpty()) {
        Run run = new Run(schedule.actorOrder(), steps, new StoreState(List.of()));
        return new Execution(
            new RunResult(
                run,
                steps,
                List.of(),
                List.of(),
                null,
                blocked,
                orderWaits,
                Feasibility.FEASIBLE,
                ComparedValues.of(List.of()),
                List.of(),
                /* checkpoint= */ null),
            machine.getOutcome());
      }
      int actor = move.get().actor();
      orderWaits.addAll(
          Scheduler.listOrderWaits(moves, move.get(), IntStream.of(counts).boxed().toList()));
      counts[actor]++;
      String stepKey = actor + "#" + machine.positions[actor];
      Opcode opcode = actors.get(actor).get(machine.positions[actor]).opcode;
      Access access = machine.executeInstruction(actor);
      TraceBuilder trace = new TraceBuilder(steps.size() + 1L, 0, 0);
      Event event =
          (opcode == Opcode.CALL
                  ? trace.addCall(0, 0, "/next", "")
                  : trace.addAccess(0, access.type(), access.resource().key(), 0))
              .getLastEvent();
      steps.add(new RunStep(actor, stepKey, event, RunStep.Execution.LIVE));
    }
  }

  private static final class Machine {
    private final List<List<Instruction>> actors;
    private final Map<String, Long> values = new HashMap<>(Map.of("x", 1L));
    private final long[] registers;
    private final int[] positions;
    private int monitorOwner = -1;

    Machine(ModelProgram program) {
      actors = program.actors;
      registers = new long[actors.size()];
      positions = new int[actors.size()];
    }

    boolean isHeldBack(int actor) {
      return actor > 0
          && positions[0] < 2
          && actors.get(actor).get(positions[actor]).opcode == Opcode.RECEIVE;
    }

    boolean isRunning(int actor) {
      return positions[actor] < actors.get(actor).size();
    }

    boolean isEnabled(int actor) {
      return isRunning(actor)
          && (!needsMonitor(actor) || monitorOwner < 0 || monitorOwner == actor);
    }

    private boolean needsMonitor(int actor) {
      return isRunning(actor) && actors.get(actor).get(positions[actor]).locked;
    }

    Access executeInstruction(int actor) {
      Instruction instruction = actors.get(actor).get(positions[actor]++);
      Opcode opcode = instruction.opcode;
      long before = values.getOrDefault(instruction.key, 0L);
      values.put(
          instruction.key,
          switch (opcode) {
            case READ, BRANCH, RECEIVE, CALL -> before;
            case WRITE -> registers[actor] * 7 + actor + 2;
            case DELETE -> 0L;
            case ADD, DRAW -> before + 1;
            case CLAIM -> before == 0 ? actor + 1 : before;
          });
      if (opcode.type.isRead() && opcode != Opcode.ADD && opcode != Opcode.CALL) {
        registers[actor] = registers[actor] * 31 + before + 1;
      }
      boolean failedClaim = opcode == Opcode.CLAIM && before != 0;
      if (failedClaim || (opcode == Opcode.BRANCH && before == 0)) {
        positions[actor]++;
      }
      if (instruction.locked) {
        monitorOwner = needsMonitor(actor) ? actor : -1;
      }
      return Access.of(
          new Resource("", instruction.key, ""),
          failedClaim ? AccessType.FAILED_CLAIM : opcode.type);
    }

    Outcome getOutcome() {
      return new Outcome(values, LongStream.of(registers).boxed().toList());
    }
  }
}
