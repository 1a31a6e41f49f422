package io.raceproof.protocol.event;

import java.util.stream.Stream;

/**
 * The synthetic outermost frames of a site. Each names a scheduled job that took the site's task
 * from an in-process queue, and that a replay must therefore run.
 */
public final class WorkerJobFrames {
  private static final String METHOD_NAME = "<job>";

  private WorkerJobFrames() {}

  public static CodeFrame createFrame(String jobName) {
    return new CodeFrame(jobName, METHOD_NAME, "", 0);
  }

  public static Stream<String> streamJobNames(Site site) {
    return site.frames().stream()
        .filter(frame -> frame.methodName().equals(METHOD_NAME))
        .map(CodeFrame::className);
  }
}
