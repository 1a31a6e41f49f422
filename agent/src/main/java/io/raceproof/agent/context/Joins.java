package io.raceproof.agent.context;

import io.raceproof.agent.util.WeakIdentityMap;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Links futures, threads and latches to the work that a wait on them joins. Thread-safe. */
public final class Joins {
  private static final WeakIdentityMap<Object, Joinable> WORK = new WeakIdentityMap<>();

  private Joins() {}

  /** {@code work} must not reference {@code handle}. */
  public static void attach(Object handle, Joinable work) {
    WORK.put(handle, work);
  }

  /** Makes a wait on {@code handle} also join all that {@code task} has done so far. */
  public static void attachRelease(Object handle, Task task) {
    if (WORK.computeIfAbsent(handle, key -> new Releases()) instanceof Releases releases) {
      releases.add(task);
    }
  }

  public static @Nullable Joinable find(Object handle) {
    return WORK.get(handle);
  }

  /** Orders the current task after the work attached to {@code handle}, if both exist. */
  public static void join(Object handle) {
    Task joiner = Tracer.getCurrentTask();
    Joinable work = joiner == null ? null : WORK.get(handle);
    if (joiner != null && work != null) {
      work.joinInto(joiner);
    }
  }

  /** The releases of the tasks that signalled one handle. */
  private static final class Releases implements Joinable {
    /** Later releases are dropped, which omits order but never invents it. */
    private static final int MAX_COUNT = 256;

    private final List<Joinable> releases = new CopyOnWriteArrayList<>();

    void add(Task task) {
      if (releases.size() < MAX_COUNT && task.canFork()) {
        releases.add(task.release());
      }
    }

    @Override
    public void joinInto(Task joiner) {
      releases.forEach(release -> release.joinInto(joiner));
    }
  }
}
