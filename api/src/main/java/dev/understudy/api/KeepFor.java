package dev.understudy.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.concurrent.TimeUnit;

/**
 * Says, on a constructor's {@link Events}, for how long events are kept. A new version may change
 * it, which holds for all of a partition's events from its next one on.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.PARAMETER)
public @interface KeepFor {
  /** How many of the unit. Together they make from a millisecond to 100 years. */
  long value();

  /** What the value counts. */
  TimeUnit unit();
}
