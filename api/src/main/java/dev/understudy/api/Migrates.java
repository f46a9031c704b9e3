package dev.understudy.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says of a {@link KeyState} or a {@link HeapState} that it drops stored values on purpose between
 * {@code load} and {@code save}, as when it moves them to another field. Without this mark, that
 * counts as a failure of the new version, and the stored state stays as it is.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Migrates {}
