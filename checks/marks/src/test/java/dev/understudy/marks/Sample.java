package dev.understudy.marks;

import java.io.Closeable;
import java.io.IOException;

/** A marked method that JUnit does not run by itself. */
final class Sample {
  private Sample() {}

  @ExpectedToFail(value = "on purpose", with = "still waiting", at = "bug.run")
  static void story(Runnable setUp, Runnable bug, Closeable checkers) throws IOException {
    try (checkers) {
      setUp.run();
      bug.run();
    }
  }
}
