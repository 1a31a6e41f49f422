package shop;

/** Declares, for bin/lint-programs, the class that deep_build.py generates. */
final class Release {
  static native int getNumber();
}
