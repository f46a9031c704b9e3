package dev.understudy.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method that may change the state. It is logged on every replica before it runs, and then
 * runs on each of them, in the same order and at most once. So it must depend only on its
 * arguments, the state, and the clock and random generator that the constructor was given.
 *
 * <p>An exception is the write's result, and changes made before it stay. An {@link Error} stops
 * the node.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Write {
  /** The method's identity in logs and to callers, if that is not its name in Java. */
  String value() default "";
}
