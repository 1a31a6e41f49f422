package com.example.proxied;

import java.util.function.Supplier;

/** A bean with a nested class whose binary name has the form of a Spring proxy's. */
public class Ledger {
  public static <T> T callAtDepth(int depth, Supplier<T> action) {
    return depth == 0 ? action.get() : callAtDepth(depth - 1, action);
  }

  public static final class $SpringCGLIB$$0 extends Ledger {
    public <T> T addEntry(Supplier<T> interceptor) {
      return interceptor.get();
    }
  }
}
