package io.raceproof.sandbox.isolation;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.ReflectionSupport;

/** Runs each test method in its own JVM inside a sandbox, where a host JVM would run. */
public final class RunConfined implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Exception {
    invocation.skip();
    Isolation isolation = Isolation.detectAvailable();
    assumeTrue(isolation != Isolation.NONE, Isolation.listDetectionErrors().toString());
    ConfinedJvm.runMain(
        isolation,
        RunConfined.class,
        method.getTargetClass().getName(),
        method.getExecutable().getName());
  }

  /** Arguments: the test class and the test method. */
  public static void main(String[] arguments) throws ClassNotFoundException {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (thread, failure) -> {
              failure.printStackTrace();
              System.exit(1);
            });
    Class<?> testClass = Class.forName(arguments[0]);
    ReflectionSupport.invokeMethod(
        ReflectionSupport.findMethod(testClass, arguments[1]).orElseThrow(),
        ReflectionSupport.newInstance(testClass));
    System.exit(0);
  }
}
