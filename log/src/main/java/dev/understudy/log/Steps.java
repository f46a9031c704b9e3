package dev.understudy.log;

import dev.understudy.env.Completion;

/** Chains disk operations. */
final class Steps {
  /** How long to wait before trying a failed disk operation again. */
  static final long RETRY_NANOS = 200_000_000;

  private Steps() {}

  /** Goes on to the next step after a success, and hands a failure to the end of the chain. */
  static Completion then(Completion end, Runnable next) {
    return failure -> {
      if (failure == null) {
        next.run();
      } else {
        end.onComplete(failure);
      }
    };
  }
}
