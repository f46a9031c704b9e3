package dev.understudy.marks;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. It counts as skipped if it fails in just the described way.
 * If it passes, or fails in another way, the build fails.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(OwnFailure.class)
public @interface ExpectedToFail {
  /** The bug's cause. */
  String value();

  /** A regular expression that is found in the message of the assertion that fails. */
  String with();

  /**
   * A part of the line of the test method that fails. It is for a message, such as that of a wait,
   * which the test's set-up could give too.
   */
  String at() default "";
}
