package dev.understudy.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says of a {@link KeyState} or a {@link HeapState} that it changes stored states on purpose
 * between {@code load} and {@code save}. Without this mark, a state that would not come through
 * unchanged can be read, and takes no write.
 *
 * <p>By itself it allows new values and a new order, as when a version fills a new field or sorts a
 * list. Each stored value must still come through, unless its field is named. The state that a
 * write leaves must always come through unchanged.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Migrates {
  /**
   * The fields whose stored values may be dropped or changed, with all that they hold. One within a
   * record, or within a collection of records, is named as in {@code "notes.stars"}.
   */
  String[] value() default {};

  /** Whether that goes for all. Nothing then protects stored states from a mistake in load. */
  boolean wholeState() default false;
}
