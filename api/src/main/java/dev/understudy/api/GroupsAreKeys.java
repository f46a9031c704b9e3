package dev.understudy.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * States that a service's class gives {@link Store#rows} no name but the running call's key, and
 * that its earlier versions did the same. Its keys can then be listed, and moved to more
 * partitions.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface GroupsAreKeys {}
