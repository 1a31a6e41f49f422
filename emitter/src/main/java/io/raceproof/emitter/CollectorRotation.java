package io.raceproof.emitter;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;

/**
 * The order in which an emitter tries the collectors. Each round tries every address once.
 *
 * <p>A collector announces its peers with their zones alternating, so a round keeps that order and
 * only starts at a random index, which spreads a failed collector's emitters. The order of the
 * configured addresses says nothing about zones, so they are shuffled. They alternate with the
 * announced ones, because they may be the only ones that this host can reach.
 */
final class CollectorRotation {
  private final List<String> configuredAddresses;
  private final Random random;
  private final Deque<String> untriedAddresses = new ArrayDeque<>();
  private List<String> announcedAddresses = List.of();
  private List<String> unannouncedAddresses;
  private String currentAddress = "";

  CollectorRotation(List<String> configuredAddresses, long seed) {
    this.configuredAddresses = configuredAddresses.stream().distinct().toList();
    this.random = new Random(seed);
    this.unannouncedAddresses = this.configuredAddresses;
  }

  int countAddresses() {
    return announcedAddresses.size() + unannouncedAddresses.size();
  }

  /** The current round goes on, unless it lacks one of {@code addresses}. */
  void setAnnouncedAddresses(List<String> addresses) {
    if (!announcedAddresses.containsAll(addresses)) {
      endRound();
    }
    announcedAddresses = addresses.stream().distinct().toList();
    unannouncedAddresses =
        configuredAddresses.stream().filter(address -> !addresses.contains(address)).toList();
  }

  void endRound() {
    untriedAddresses.clear();
  }

  String takeNextAddress() {
    if (untriedAddresses.isEmpty()) {
      startRound();
    }
    currentAddress = untriedAddresses.remove();
    return currentAddress;
  }

  private void startRound() {
    List<String> announced = new ArrayList<>(announcedAddresses);
    Collections.rotate(announced, random.nextInt(Math.max(1, announced.size())));
    List<String> unannounced = new ArrayList<>(unannouncedAddresses);
    Collections.shuffle(unannounced, random);
    for (int index = 0; untriedAddresses.size() < countAddresses(); index++) {
      for (List<String> addresses : List.of(announced, unannounced)) {
        if (index < addresses.size()) {
          untriedAddresses.add(addresses.get(index));
        }
      }
    }
    if (untriedAddresses.remove(currentAddress)) {
      untriedAddresses.add(currentAddress);
    }
  }
}
