package dev.understudy.state.calls;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Condition;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Place;
import dev.understudy.protocol.Write;
import dev.understudy.service.call.LateWrite;
import dev.understudy.state.ids.Closing;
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
    if (condition != null && condition.isLate()) {
      return late();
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
      case RAN, REPEATED -> LateWrite.isIn(before.result()) ? late() : null;
      // Whether that one ran cannot be known, but this one has not, and its followers must learn
      // so.
      case EXPIRED -> new Effect(Effect.Kind.RAN, LateWrite.orphan());
      case REFUSED -> Condition.early();
    };
  }

  static Effect late() {
    return new Effect(Effect.Kind.RAN, LateWrite.result());
  }

  /**
   * Whether a chain may go on behind a write. At the first that has expired it stops, until its
   * sender has marked the rest as late.
   */
  static boolean letsChainGoOn(Place place, Effect effect) {
    if (effect.status() != Status.EXPIRED) {
      return effect.status() == Status.OK;
    }
    return place.condition() == null
        ? Closing.in(effect) != null
        : place.condition().restIsLate() || Condition.saysEarly(effect.result());
  }
}
