package dev.understudy.state;

import dev.understudy.env.Address;
import dev.understudy.state.machine.Position;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The replicas that may have rows which a primary has lost.
 *
 * @param isOfThisHistory whether a state that has come so far has only writes that still count
 * @param isOfThisStream the same for the stream that such a state is in
 */
public record Donors(
    Supplier<List<Address>> addresses,
    Predicate<Position> isOfThisHistory,
    Predicate<Position> isOfThisStream) {
  public Donors(Supplier<List<Address>> addresses, Predicate<Position> isOfThisHistory) {
    this(addresses, isOfThisHistory, any -> false);
  }
}
