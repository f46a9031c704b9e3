package dev.understudy.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * States that no method of a service's interface has its parameters in another order than in the
 * version that the cluster runs. It is needed once, if that version was compiled without their
 * names. It counts only in classes that have them, and has no effect once the cluster knows them.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface SameParameterOrder {}
