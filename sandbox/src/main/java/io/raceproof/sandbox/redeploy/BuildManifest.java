package io.raceproof.sandbox.redeploy;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files of some services as the worker sees them. No path has a symbolic link as an ancestor.
 *
 * @param links the target of each symbolic link
 * @param codeDirectories directories in which all jars and classes are among {@code files}
 * @param absentPaths files from which a process once started, and that no longer exist
 */
public record BuildManifest(
    Map<String, String> links,
    Map<String, FileState> files,
    List<String> codeDirectories,
    List<String> absentPaths) {
  /**
   * What tells the versions of a file apart.
   *
   * @param contentHash null if the size and the modification time identify the content
   */
  public record FileState(
      long size, long modifiedNanos, boolean executable, @Nullable Long contentHash) {}
}
