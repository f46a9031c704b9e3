package dev.understudy.env;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The end of a disk operation. On a hung disk it never comes. */
@FunctionalInterface
public interface Completion {
  void onComplete(@Nullable IOException failure);
}
