package dev.understudy.workload.check;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The start of a possible order of one key's requests, with the state that it leads to. */
abstract class Prefix<P extends Prefix<P>> {
  final Placed placed;

  /** Equal for prefixes that reach the same state by the same writes. */
  long fingerprint;

  /** How long before their answers its writes were placed, in all. Lower is likelier. */
  double haste;

  Prefix(Placed placed) {
    this.placed = placed;
  }

  /** The earliest end among the requests not yet placed; {@link Timeline#OPEN} if there is none. */
  abstract long deadline();

  /** The writes that could come next. */
  abstract List<Option<P>> options();

  /**
   * A write that could come next.
   *
   * @param longer gives null if the write does not fit. Otherwise it also places every read that
   *     then fits, since placing a read early never hurts.
   */
  record Option<P>(long start, long end, Supplier<@Nullable P> longer) {}

  /** Roughly what it costs to try an option, in requests looked at. */
  abstract int work();

  /** Whether every valid order must pass through this very state. */
  boolean isInevitable() {
    return false;
  }

  /** A well-spread number for a fingerprint. */
  static long scramble(long value) {
    long mixed = (value + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 32);
  }
}
