package io.raceproof.server.rpc;

import io.raceproof.controller.raft.Voter;
import io.raceproof.controller.raft.VoterStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The controllers' URLs, in the order in which the next call tries them. Thread-safe. */
final class ControllerUrls {
  private final Deque<String> urls;
  private String answeredUrl = "";
  private long answeredNanos = System.nanoTime();

  ControllerUrls(List<String> urls) {
    this.urls = new ArrayDeque<>(urls);
  }

  synchronized List<String> listUrls() {
    return List.copyOf(urls);
  }

  synchronized void applyStatus(VoterStatus status) {
    List<String> voterUrls = status.voters().stream().map(Voter::address).toList();
    voterUrls.stream().filter(url -> !urls.contains(url)).forEach(urls::addLast);
    if (status.leader()) {
      urls.retainAll(voterUrls);
    }
  }

  /** Records that {@code url} has answered as the leader. */
  synchronized void recordAnswer(String url) {
    answeredUrl = url;
    answeredNanos = System.nanoTime();
    if (urls.remove(url)) {
      urls.addFirst(url);
    }
  }

  synchronized void recordFailure(String url) {
    if (urls.remove(url)) {
      urls.addLast(url);
    }
  }

  /** Whether another controller has answered as the leader since {@code startNanos}. */
  synchronized boolean isReplaced(String url, long startNanos) {
    return answeredNanos - startNanos > 0 && !answeredUrl.equals(url);
  }
}
