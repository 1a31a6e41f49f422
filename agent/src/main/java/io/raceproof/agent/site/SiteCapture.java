package io.raceproof.agent.site;

import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Site;
import java.lang.instrument.Instrumentation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the code site of an operation from the calling thread's stack. Thread-safe. */
public final class SiteCapture {
  private static final int MAX_FRAME_COUNT = 8;
  private static final int MAX_CACHED_SITE_COUNT = 8192;

  /** Frames outside these classes belong to whichever thread happened to run the task. */
  private static final String[] TASK_BOUNDARIES = {
    "io.raceproof.agent.hook.concurrent.Forked",
    "java.util.concurrent.CountedCompleter",
    "java.util.concurrent.Recursive",
    "java.util.concurrent.ThreadPoolExecutor$CallerRunsPolicy"
  };

  private static final Pattern SPRING_PROXY =
      Pattern.compile("(.+)\\$\\$(?:EnhancerBy)?SpringCGLIB\\$\\$\\w+");

  private final String service;
  private final Map<String, Site> entrySites = new ConcurrentHashMap<>();

  private final Map<Long, Site> sitesByStack = new ConcurrentHashMap<>();

  public SiteCapture(String service) {
    this.service = service;
  }

  /** Lets the agent, and not the application, read the backtrace of a {@link Throwable}. */
  public static void openBacktraces(Instrumentation instrumentation) {
    Map<String, Set<Module>> opens = Map.of("java.lang", Set.of(SiteCapture.class.getModule()));
    instrumentation.redefineModule(
        Throwable.class.getModule(), Set.of(), Map.of(), opens, Set.of(), Map.of());
  }

  /** Returns the site of an entry, which has no frames. */
  public Site getEntrySite(String endpoint) {
    Site site = entrySites.get(endpoint);
    return site != null
        ? site
        : cacheSite(entrySites, endpoint, Site.of(service, endpoint, List.of()));
  }

  /** Returns the calling thread's site inside the entry at {@code entrySite}. */
  public Site captureSite(Site entrySite) {
    Throwable stack = new Throwable();
    Long key = Backtraces.hashStack(stack) + entrySite.id();
    Site site = sitesByStack.get(key);
    if (site != null) {
      return site;
    }
    List<CodeFrame> frames = resolveFrames(stack);
    return cacheSite(
        sitesByStack,
        key,
        Site.of(
            service,
            entrySite.endpoint(),
            frames.subList(0, Math.min(frames.size(), MAX_FRAME_COUNT))));
  }

  /** Returns the outermost application method on the stack, or null if there is none. */
  public static @Nullable String findOutermostMethod() {
    List<CodeFrame> frames = resolveFrames(new Throwable());
    if (frames.isEmpty()) {
      return null;
    }
    CodeFrame outermost = frames.get(frames.size() - 1);
    return outermost.className() + "." + outermost.methodName();
  }

  /** Returns the current task's application frames, innermost first. */
  private static List<CodeFrame> resolveFrames(Throwable stack) {
    List<CodeFrame> frames = new ArrayList<>();
    for (StackTraceElement frame : stack.getStackTrace()) {
      if (CodeOwner.hasPrefix(frame.getClassName(), TASK_BOUNDARIES)) {
        break;
      }
      if (CodeOwner.isStableApplicationClass(frame.getClassName())) {
        String fileName = Objects.requireNonNullElse(frame.getFileName(), "");
        frames.add(
            new CodeFrame(
                frame.getClassName(),
                frame.getMethodName(),
                fileName,
                Math.max(0, frame.getLineNumber())));
      } else if (frames.isEmpty()) {
        addProxiedMethod(frame, frames);
      }
    }
    return frames;
  }

  /**
   * Spring's interceptors flush, commit and use caches outside the annotated method's body, where
   * only the proxy's frame names that method.
   */
  private static void addProxiedMethod(StackTraceElement frame, List<CodeFrame> frames) {
    Matcher proxy = SPRING_PROXY.matcher(frame.getClassName());
    if (proxy.matches() && CodeOwner.isStableApplicationClass(proxy.group(1))) {
      frames.add(new CodeFrame(proxy.group(1), frame.getMethodName(), "", 0));
    }
  }

  private static <K> Site cacheSite(Map<K, Site> cache, K key, Site site) {
    if (cache.size() >= MAX_CACHED_SITE_COUNT) {
      cache.clear();
    }
    cache.put(key, site);
    return site;
  }
}
