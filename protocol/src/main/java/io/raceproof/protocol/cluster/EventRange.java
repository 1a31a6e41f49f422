package io.raceproof.protocol.cluster;

import java.util.ArrayList;
import java.util.List;

/** The events of one emitter from index {@code start} to before {@code end}, in batch order. */
public record EventRange(long start, long end) {
  static long countEvents(List<EventRange> ranges) {
    return ranges.stream().mapToLong(range -> range.end - range.start).sum();
  }

  /** Both lists and the result are sorted, and their ranges are disjoint. */
  static List<EventRange> intersectRanges(List<EventRange> left, List<EventRange> right) {
    List<EventRange> common = new ArrayList<>();
    for (int leftIndex = 0, rightIndex = 0;
        leftIndex < left.size() && rightIndex < right.size(); ) {
      long start = Math.max(left.get(leftIndex).start, right.get(rightIndex).start);
      long end = Math.min(left.get(leftIndex).end, right.get(rightIndex).end);
      if (start < end) {
        common.add(new EventRange(start, end));
      }
      if (end == left.get(leftIndex).end) {
        leftIndex++;
      } else {
        rightIndex++;
      }
    }
    return common;
  }
}
