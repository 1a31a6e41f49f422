package io.raceproof.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Marks a deterministic test that asserts the right behavior where the product has an open bug. The
 * test is skipped while an assertion fails, and fails once all of them hold.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExpectedToFail(withExceptions = AssertionError.class)
public @interface KnownBug {
  /** The id in the README's known issues. */
  String value();
}
