package io.raceproof.sandbox.testbed;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Drains a service's output and keeps its last lines, without secrets, for error messages.
 * Thread-safe.
 */
final class OutputTail {
  private static final int MAX_LINE_COUNT = 6;
  private static final int MAX_LINE_LENGTH = 320;

  /** What a JVM prints about the options that the sandbox adds. */
  private static final Pattern LAUNCH_NOTICE =
      Pattern.compile("^Picked up JAVA_TOOL_OPTIONS|VM warning: Options? .* deprecated");

  private static final Pattern ERROR_LINE =
      Pattern.compile("(Exception|Error)\\b|ERROR|FATAL|SEVERE");

  private final SecretMask mask;
  private final Deque<String> lines = new ArrayDeque<>();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  /** Shutdown messages often follow the line that names the cause. */
  private String lastErrorLine = "";

  private OutputTail(SecretMask mask) {
    this.mask = mask;
  }

  static OutputTail startReading(String service, InputStream stream, SecretMask mask) {
    OutputTail tail = new OutputTail(mask);
    new Thread(() -> tail.readLines(service, stream), "service-output").start();
    return tail;
  }

  synchronized String getText() {
    boolean errorIsShown = lastErrorLine.isEmpty() || lines.contains(lastErrorLine);
    return (errorIsShown ? "" : lastErrorLine + " | ... | ") + String.join(" | ", lines);
  }

  /** Waits briefly for the rest of an exited process's output. */
  void awaitEnd() {
    ended.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
  }

  private void readLines(String service, InputStream stream) {
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(stream, StandardCharsets.UTF_8))) {
      for (String line; (line = reader.readLine()) != null; ) {
        SandboxLog.printLine(service, line);
        if (!line.isBlank() && !line.startsWith("\t") && !LAUNCH_NOTICE.matcher(line).find()) {
          addLine(mask.maskLine(line));
        }
      }
    } catch (IOException e) {
      SandboxLog.printLine(service, e);
    } finally {
      ended.complete(true);
    }
  }

  private synchronized void addLine(String line) {
    if (lines.size() == MAX_LINE_COUNT) {
      lines.removeFirst();
    }
    lines.addLast(line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH)));
    if (ERROR_LINE.matcher(line).find()) {
      lastErrorLine = lines.getLast();
    }
  }
}
