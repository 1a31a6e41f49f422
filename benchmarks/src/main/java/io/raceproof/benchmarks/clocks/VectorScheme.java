package io.raceproof.benchmarks.clocks;

import io.raceproof.protocol.codec.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sparse vector clocks, with one component per service or one per task of a request. */
final class VectorScheme implements ClockScheme<VectorScheme.Task, SortedMap<Integer, Integer>> {
  record Task(int component, TreeMap<Integer, Integer> vector) {}

  private final boolean perService;
  private final Map<Integer, Task> services = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(0);

  VectorScheme(boolean perService) {
    this.perService = perService;
  }

  @Override
  public Task startTask(int serviceIndex, @Nullable SortedMap<Integer, Integer> request) {
    // Concurrent tasks cannot coordinate small ids, so each draws 31 random bits.
    Task task =
        perService
            ? services.computeIfAbsent(serviceIndex, index -> new Task(index, new TreeMap<>()))
            : new Task(random.nextInt(Integer.MAX_VALUE), new TreeMap<>());
    if (request != null) {
      mergeStamp(task, request);
    }
    return task;
  }

  @Override
  public SortedMap<Integer, Integer> stampAccess(Task task) {
    task.vector.merge(task.component, 1, Integer::sum);
    return stampRequest(task);
  }

  @Override
  public SortedMap<Integer, Integer> stampRequest(Task task) {
    return new TreeMap<>(task.vector);
  }

  @Override
  public SortedMap<Integer, Integer> stampResponse(Task task, boolean continuing) {
    return stampRequest(task);
  }

  @Override
  public void joinResponse(
      Task task, SortedMap<Integer, Integer> request, SortedMap<Integer, Integer> response) {
    mergeStamp(task, response);
  }

  @Override
  public boolean precedes(SortedMap<Integer, Integer> earlier, SortedMap<Integer, Integer> later) {
    return earlier.entrySet().stream()
        .allMatch(entry -> entry.getValue() <= later.getOrDefault(entry.getKey(), 0));
  }

  @Override
  public int measureBytes(SortedMap<Integer, Integer> stamp) {
    ByteWriter writer = new ByteWriter(32);
    writer.writeVarLong(stamp.size());
    int previousComponent = 0;
    for (Map.Entry<Integer, Integer> entry : stamp.entrySet()) {
      writer.writeVarLong(entry.getKey() - previousComponent);
      writer.writeVarLong(entry.getValue());
      previousComponent = entry.getKey();
    }
    return writer.length();
  }

  private static void mergeStamp(Task task, SortedMap<Integer, Integer> stamp) {
    stamp.forEach((component, count) -> task.vector.merge(component, count, Math::max));
  }
}
