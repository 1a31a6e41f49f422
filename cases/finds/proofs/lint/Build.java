package shop;

/** Declares, for bin/lint-programs, the class that harness.py generates. */
final class Build {
  static native boolean hasFeature(String name);
}
