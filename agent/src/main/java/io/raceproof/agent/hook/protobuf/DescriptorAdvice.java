package io.raceproof.agent.hook.protobuf;

import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.This;

/** Observes each file descriptor, generated or dynamic, once its fields have their types. */
final class DescriptorAdvice {
  private DescriptorAdvice() {}

  @After(
      type = "com.google.protobuf.Descriptors$FileDescriptor",
      method = "crossLink()",
      optional = true)
  static void addFile(@This Object file) {
    LoadedFiles.addFile(file);
  }
}
