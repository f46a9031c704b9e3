package dev.understudy.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says of a {@link KeyState} or a {@link HeapState} that it changes stored states on purpose
 * between {@code load} and {@code save}, as when it fills a new field or moves values to another.
 * Without this mark, a state that would not come through unchanged can be read, and takes no write.
 *
 * <p>Nothing then protects stored states from a mistake in {@code load}. The state that a write
 * leaves must still come through unchanged.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Migrates {}
