package dev.understudy.state.saved;

import dev.understudy.service.StateMachine;
import dev.understudy.service.saved.StateChange;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A state that was saved otherwise than it was loaded, and what that has lost of it. */
final class RoundTrip {
  private final byte[] given;
  private final StateMachine first;
  private final byte[] again;
  private final Function<byte[], StateMachine> load;

  /** It stands for the instance that will serve, which must not be asked to save. */
  private final StateMachine second;

  private final byte[] result;

  /** The first instance has loaded what is given, and saved it again. Nothing else may use it. */
  RoundTrip(byte[] given, StateMachine first, byte[] again, Function<byte[], StateMachine> load) {
    this.given = given;
    this.first = first;
    this.again = again;
    this.load = load;
    second = load.apply(again);
    result = Saving.save(second);
  }

  /** Names a field that has lost values or their order, or is null. */
  @Nullable String lostField() {
    // A note of the time differs in both. What save takes from its instance differs only in the
    // next, and what a constructor or load makes up differs only in the twin's.
    byte[] next = Saving.save(first);
    byte[] ofTwin = Arrays.equals(again, next) ? again : Saving.save(load.apply(given));
    StateChange change = changeTo(result, next, ofTwin);
    String lost = change.lostValues();
    if (lost == null && change.changesOrder()) {
      boolean isSpent = first.check().change(again, next, again, ofTwin).lostValues() != null;
      lost = isSpent ? heldOrder(change, () -> newSpare(change)) : heldOrderAfterASave(change);
    }
    return lost == null && change.changesTimes()
        ? change.heldTimes(newSpare(change).savedBackdated(), Saving.save(load.apply(again)))
        : lost;
  }

  /** The same for orders alone. */
  @Nullable String lostOrder() {
    if (Arrays.equals(given, result)) {
      return null;
    }
    StateChange change = changeTo(result, again);
    return change.changesOrder() ? heldOrderAfterASave(change) : null;
  }

  private StateChange changeTo(byte[] saved, byte[]... otherSaves) {
    return first.check().change(given, saved, again, otherSaves);
  }

  private Spare newSpare(StateChange change) {
    return new Spare(load.apply(again), second, change.reorderedSizes());
  }

  private @Nullable String heldOrderAfterASave(StateChange change) {
    // A table of objects that hash by their identity has another order in each instance.
    Spare saved = new Spare(second, first, change.reorderedSizes());
    // That one's list may be a cache that save has left, so instances that never saved must agree.
    return heldOrder(change, () -> saved) == null
        ? null
        : heldOrder(change, () -> newSpare(change));
  }

  private static @Nullable String heldOrder(StateChange change, Supplier<Spare> spares) {
    return spares
        .get()
        .savedMirrored(spares)
        .map(change::heldOrder)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
