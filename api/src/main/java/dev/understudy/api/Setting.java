package dev.understudy.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a constructor parameter whose value the operator gives. Replicas with different values
 * would diverge, so the values are fixed when the cluster is created, and a node that brings others
 * is refused.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.PARAMETER)
public @interface Setting {
  /** The name in {@code --setting NAME=VALUE}. */
  String name();

  /** The value if none is given, written as on the command line. */
  String orElse();
}
