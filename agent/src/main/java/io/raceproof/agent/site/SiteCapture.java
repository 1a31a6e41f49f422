package io.raceproof.agent.site;

import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Site;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the code site of an operation from the calling thread's stack. Thread-safe. */
public final class SiteCapture {
  private static final int MAX_FRAME_COUNT = 8;
  private static final int MAX_CACHED_SITE_COUNT = 8192;

  /** Frames outside this wrapper belong to whichever thread happened to run the task. */
  private static final String TASK_BOUNDARY = "io.raceproof.agent.hook.concurrent.Forked";

  private final String service;
  private final Map<String, Site> entrySites = new ConcurrentHashMap<>();

  public SiteCapture(String service) {
    this.service = service;
  }

  /** Returns the site of an entry, which has no frames. */
  public Site getEntrySite(String endpoint) {
    Site site = entrySites.get(endpoint);
    if (site == null) {
      site = Site.of(service, endpoint, List.of());
      if (entrySites.size() >= MAX_CACHED_SITE_COUNT) {
        entrySites.clear();
      }
      entrySites.put(endpoint, site);
    }
    return site;
  }

  /** Returns the calling thread's site inside the entry at {@code entrySite}. */
  public Site captureSite(Site entrySite) {
    List<CodeFrame> frames = captureFrames();
    return Site.of(
        service, entrySite.endpoint(), frames.subList(0, Math.min(frames.size(), MAX_FRAME_COUNT)));
  }

  /** Returns the outermost application method on the stack, or null if there is none. */
  public static @Nullable String findOutermostMethod() {
    List<CodeFrame> frames = captureFrames();
    if (frames.isEmpty()) {
      return null;
    }
    CodeFrame outermost = frames.get(frames.size() - 1);
    return outermost.className() + "." + outermost.methodName();
  }

  /** Returns the current task's application frames, innermost first. */
  public static List<CodeFrame> captureFrames() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .takeWhile(frame -> !frame.getClassName().startsWith(TASK_BOUNDARY))
                    .filter(frame -> CodeOwner.isStableApplicationClass(frame.getClassName()))
                    .map(
                        frame ->
                            new CodeFrame(
                                frame.getClassName(),
                                frame.getMethodName(),
                                Objects.requireNonNullElse(frame.getFileName(), ""),
                                Math.max(0, frame.getLineNumber())))
                    .toList());
  }
}
