package io.raceproof.controller.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The recent times of which a service's events will never arrive. Collectors list a defect for less
 * time than a search for later calls may cover. Merging only widens a range.
 */
@Stored
public final class LostRanges {
  /** For one service, of each of the two kinds. */
  private static final int MAX_RANGE_COUNT = 8;

  private final SortedMap<String, List<Range>> rangesByService = new TreeMap<>();

  /**
   * Inclusive at both ends.
   *
   * @param keepsCalls whether no call to a third party is lost
   */
  public record Range(String service, long fromMicros, long throughMicros, boolean keepsCalls) {
    private boolean containsRange(Range other) {
      return keepsCalls == other.keepsCalls
          && fromMicros <= other.fromMicros
          && other.throughMicros <= throughMicros;
    }

    private Range extendTo(Range later) {
      return new Range(
          service, fromMicros, Math.max(throughMicros, later.throughMicros), keepsCalls);
    }
  }

  public List<Range> listRanges() {
    return rangesByService.values().stream().flatMap(List::stream).toList();
  }

  public boolean containsRange(Range range) {
    return rangesByService.getOrDefault(range.service, List.of()).stream()
        .anyMatch(known -> known.containsRange(range));
  }

  void saveLosses(StateCommand.SaveLosses command) {
    command
        .ranges()
        .forEach(
            range ->
                rangesByService
                    .computeIfAbsent(range.service, unused -> new ArrayList<>())
                    .add(range));
    for (Map.Entry<String, List<Range>> entry : rangesByService.entrySet()) {
      List<Range> merged = new ArrayList<>();
      for (boolean keepsCalls : new boolean[] {false, true}) {
        merged.addAll(
            mergeRanges(
                entry.getValue().stream()
                    .filter(
                        range ->
                            range.keepsCalls == keepsCalls
                                && range.throughMicros >= command.retainedMicros())
                    .sorted(Comparator.comparingLong(Range::fromMicros))
                    .toList()));
      }
      entry.setValue(merged);
    }
    rangesByService.values().removeIf(List::isEmpty);
  }

  private static List<Range> mergeRanges(List<Range> sorted) {
    List<Range> merged = new ArrayList<>();
    for (Range range : sorted) {
      int last = merged.size() - 1;
      if (last >= 0 && range.fromMicros <= merged.get(last).throughMicros + 1) {
        merged.set(last, merged.get(last).extendTo(range));
      } else {
        merged.add(range);
      }
    }
    while (merged.size() > MAX_RANGE_COUNT) {
      Range oldest = merged.remove(0);
      merged.set(0, oldest.extendTo(merged.get(0)));
    }
    return merged;
  }
}
