package io.raceproof.agent.http;

import io.raceproof.agent.memory.BoundedCache;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.KeyPattern;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the number of inferred endpoints when ids are words, as in {@code /carts/ann}. Once a
 * position in the path has had too many distinct segments, every segment there is an id.
 * Thread-safe.
 */
final class EndpointTree {
  private static final int MAX_FIRST_SEGMENT_COUNT = 1024;
  private static final int MAX_SEGMENT_COUNT = 32;
  private static final int MAX_NODE_COUNT = 8192;
  private static final int MAX_DEPTH = 16;

  private final Node root = new Node();
  private final BoundedCache<String, String> generalizedPaths = new BoundedCache<>();
  private int nodeCount;

  private static final class Node {
    /** By the segment's hash, so that a node's size does not depend on the request. */
    final Map<Long, Node> children = new HashMap<>(2);

    boolean holdsIds;

    int countDescendants() {
      return children.values().stream().mapToInt(child -> 1 + child.countDescendants()).sum();
    }
  }

  /**
   * Returns {@code path} with its ids replaced by {@link KeyPattern#PLACEHOLDER}.
   *
   * @param routePrefix the start of {@code path} for which the service registered a handler, or the
   *     empty string. Its positions may have as many words as the first one.
   */
  String generalizePath(String path, String routePrefix) {
    String pattern = KeyPattern.inferPattern(path);
    String generalized = generalizedPaths.get(pattern);
    return generalized == null ? addPattern(pattern, routePrefix) : generalized;
  }

  private synchronized String addPattern(String pattern, String routePrefix) {
    long routeDepth =
        Arrays.stream(routePrefix.split("/", -1)).filter(word -> !word.isEmpty()).count();
    String[] segments = pattern.split("/", -1);
    StringBuilder generalized = new StringBuilder();
    Node node = root;
    for (int index = 1; index < Math.min(segments.length, MAX_DEPTH); index++) {
      String segment = generalizeSegment(node, segments[index], index <= routeDepth);
      if (!node.children.containsKey(Hashing.hashText(segment))) {
        nodeCount++;
      }
      node = node.children.computeIfAbsent(Hashing.hashText(segment), unused -> new Node());
      generalized.append('/').append(segment);
    }
    return generalizedPaths.put(
        pattern, generalized.toString(), 2L * (pattern.length() + generalized.length()));
  }

  private String generalizeSegment(Node parent, String segment, boolean registered) {
    int limit = parent == root || registered ? MAX_FIRST_SEGMENT_COUNT : MAX_SEGMENT_COUNT;
    boolean full = parent.children.size() >= limit || nodeCount >= MAX_NODE_COUNT;
    if (full && !parent.holdsIds && !parent.children.containsKey(Hashing.hashText(segment))) {
      nodeCount -= parent.countDescendants();
      parent.children.clear();
      parent.holdsIds = true;
      generalizedPaths.clear();
    }
    return parent.holdsIds ? KeyPattern.PLACEHOLDER : segment;
  }
}
