package dev.understudy.state.calls;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Condition;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Place;
import dev.understudy.protocol.Write;
import dev.understudy.service.call.NeverRun;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Judges the {@link Condition} of a write whose id is new. */
final class Conditions {
  private static final byte[] NO_COMMAND = {};

  private Conditions() {}

  /**
   * The outcome of a write that must not run, or null if it may.
   *
   * @param known gives what another copy of a write would get, or null if that would run
   */
  static @Nullable Effect objectionTo(Write write, Function<Write, @Nullable Effect> known) {
    Condition condition = write.place() == null ? null : write.place().condition();
    if (condition != null && condition.onlyRepeats()) {
      return neverRun();
    }
    Condition.Predecessor after = condition == null ? null : condition.after();
    if (after == null) {
      return null;
    }
    Effect before =
        known.apply(
            new Write(after.client(), after.sequence(), after.issuedMillis(), 0, NO_COMMAND));
    if (before == null) {
      return Condition.early();
    }
    return switch (before.kind()) {
      case RAN, REPEATED -> NeverRun.isIn(before.result()) ? neverRun() : null;
      // Whether that one ran cannot be known, but this one has not, and its followers must learn
      // so.
      case EXPIRED -> neverRun();
      case REFUSED -> Condition.early();
    };
  }

  private static Effect neverRun() {
    return new Effect(Effect.Kind.RAN, NeverRun.result());
  }

  /** Whether a chain may go on behind a write, since no later copy of that can run in its place. */
  static boolean letsChainGoOn(Place place, Effect effect) {
    if (effect.status() != Status.EXPIRED) {
      return effect.status() == Status.OK;
    }
    return place.condition() != null
        && (place.condition().expiresForGood() || Condition.saysEarly(effect.result()));
  }
}
