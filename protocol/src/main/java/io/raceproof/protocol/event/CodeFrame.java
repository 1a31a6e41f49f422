package io.raceproof.protocol.event;

/** One application stack frame. {@code fileName} is empty and {@code line} is 0 where unknown. */
public record CodeFrame(String className, String methodName, String fileName, int line) {
  @Override
  public String toString() {
    return className
        + "."
        + methodName
        + (fileName.isEmpty() && line == 0 ? "" : "(" + fileName + ":" + line + ")");
  }
}
