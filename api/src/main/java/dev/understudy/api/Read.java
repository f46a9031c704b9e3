package dev.understudy.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method that changes nothing. It runs on the primary, and sees every write that was
 * acknowledged before it was called. With a {@link HeapState} it may also run on the backups, as a
 * check, and more than once.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Read {
  /** The method's identity to callers, if that is not its name in Java. */
  String value() default "";
}
