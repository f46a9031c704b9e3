package dev.understudy.env;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The end of a disk operation. On a hung disk it never comes. */
@FunctionalInterface
public interface Completion {
  void onComplete(@Nullable IOException failure);

  /** Goes on after a success, and passes a failure to {@code done}. */
  static Completion orFail(Runnable next, Completion done) {
    return failure -> {
      if (failure == null) {
        next.run();
      } else {
        done.onComplete(failure);
      }
    };
  }

  /** Is to be given to two operations, and passes on the first failure once both have ended. */
  static Completion afterBoth(Completion done) {
    return new Completion() {
      private boolean hasOneEnded;
      private @Nullable IOException earlier;

      @Override
      public void onComplete(@Nullable IOException failure) {
        if (hasOneEnded) {
          done.onComplete(earlier == null ? failure : earlier);
        } else {
          hasOneEnded = true;
          earlier = failure;
        }
      }
    };
  }
}
