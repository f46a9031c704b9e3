package dev.understudy.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method that may change the state. A partition's writes take effect in one order, each at
 * most once, and are answered when every replica has logged them.
 *
 * <p>A write runs on the primary, which logs its changes and its result. It may depend on anything.
 * It may run more than once, as after a failover, and only one run counts, so it must not act on
 * the outside world.
 *
 * <p>An exception is the write's result, and changes made before it stay. A write that throws an
 * {@link Error} or breaks a limit is {@linkplain ServiceException#wasDropped dropped}: none of its
 * changes are kept. Nor are they after any exception, if a timer, a message or {@code for-each}
 * made the call.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Write {
  /** The method's identity in logs and to callers, if that is not its name in Java. */
  String value() default "";
}
