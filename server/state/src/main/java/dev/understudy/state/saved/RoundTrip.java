package dev.understudy.state.saved;

import dev.understudy.service.StateChange;
import dev.understudy.service.StateMachine;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A state that was saved otherwise than it was loaded, and what that has lost of it. */
final class RoundTrip {
  /** The one to go on with. */
  final StateMachine instance;

  private final byte[] given;
  private final StateMachine first;
  private final byte[] again;
  private final Function<byte[], StateMachine> load;

  /** The first instance has loaded what is given, and saved it again. Nothing else may use it. */
  RoundTrip(byte[] given, StateMachine first, byte[] again, Function<byte[], StateMachine> load) {
    this.given = given;
    this.first = first;
    this.again = again;
    this.load = load;
    instance = StateMachine.inOrder(first, given, again, load);
  }

  /** Names a field that has lost values or their order, or is null. */
  @Nullable String lostField() {
    byte[] result = Saving.save(instance);
    byte[] next = Saving.save(first);
    StateChange change = changeTo(result, next);
    String lost = change.lostValues();
    if (lost == null && change.changesOrder()) {
      lost = heldOrder(change, result, next);
    }
    return lost == null && change.changesTimes()
        ? change.heldTimes(newSpare(change).savedBackdated(), Saving.save(load.apply(again)))
        : lost;
  }

  /** The same for orders alone. */
  @Nullable String lostOrder() {
    byte[] result = Saving.save(instance);
    if (Arrays.equals(given, result)) {
      return null;
    }
    StateChange change = changeTo(result, again);
    return change.changesOrder() ? heldOrder(change, result, again) : null;
  }

  private StateChange changeTo(byte[] result, byte[] nextOfFirst) {
    return first.check().change(given, result, again, nextOfFirst);
  }

  private Spare newSpare(StateChange change) {
    return new Spare(load.apply(again), instance, change.reorderedSizes());
  }

  private @Nullable String heldOrder(StateChange seen, byte[] result, byte[] nextOfFirst) {
    boolean isFirstAlike = Arrays.equals(again, result);
    StateMachine alike = isFirstAlike ? first : load.apply(again);
    // A table of objects that hash by their identity has another order in each instance.
    StateChange change = isFirstAlike ? seen : changeTo(Saving.save(alike), nextOfFirst);
    Spare saved = new Spare(alike, instance, change.reorderedSizes());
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
