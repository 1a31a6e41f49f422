package com.woodvale.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses lists of host names and ranges. */
public final class HostList {
  public static final List<String> LOOPBACK = List.of("127.0.0.1");
  private static final Pattern HOST_RANGE =
      Pattern.compile("([A-Za-z0-9.-]*)\\[(\\d{1,5})-(\\d{1,5})\\]([A-Za-z0-9.-]*)");
  private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9.-]+");

  private HostList() {}

  /** Replaces each entry such as {@code node[0-99]} with its hosts. */
  public static List<String> expandRanges(List<String> entries) {
    List<String> hosts = entries.stream().flatMap(HostList::expandRange).toList();
    if (hosts.isEmpty() || Set.copyOf(hosts).size() < hosts.size()) {
      throw new IllegalArgumentException("--hosts must list distinct hosts, but is " + entries);
    }
    return hosts;
  }

  /** Returns the whitespace-separated entries of {@code file}. */
  public static List<String> readFile(Path file) {
    try {
      return Pattern.compile("[\\s\\uFEFF]+")
          .splitAsStream(Files.readString(file))
          .filter(entry -> !entry.isEmpty())
          .toList();
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read the host list " + file + ": " + e, e);
    }
  }

  private static Stream<String> expandRange(String entry) {
    Matcher range = HOST_RANGE.matcher(entry);
    if (range.matches()) {
      return IntStream.rangeClosed(
              Integer.parseInt(range.group(2)), Integer.parseInt(range.group(3)))
          .mapToObj(index -> range.group(1) + index + range.group(4));
    }
    if (!HOST_NAME.matcher(entry).matches()) {
      throw new IllegalArgumentException(
          "--hosts entry '" + entry + "' is neither a host name nor a range such as node[0-9]");
    }
    return Stream.of(entry);
  }
}
