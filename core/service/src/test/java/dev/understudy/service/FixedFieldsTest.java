package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FixedFieldsTest {
  private final List<String> store = new ArrayList<>();

  private record Holder(@Nullable Object held, int keep) {}

  private static class Counting {
    long count;
  }

  private static final class Heir extends Counting {}

  private static final class Knot {
    final Knot self = this;
  }

  private boolean isFixed(@Nullable Object held) {
    return FixedFields.areAllOf(new Holder(held, 1), List.of(store));
  }

  @Test
  void finalFieldsWithWhatWasOfferedAreFixed() {
    List<String> captured = store;
    Supplier<Object> wrapper = () -> captured;

    assertTrue(isFixed(store));
    assertTrue(isFixed(null));
    assertTrue(isFixed(new Holder("a table", 2)));
    assertTrue(isFixed(wrapper));
  }

  @Test
  void whateverACallCouldChangeIsNot() {
    Counting counting = new Counting();
    Supplier<Long> wrapper = () -> counting.count;

    assertFalse(isFixed(new Holder(counting, 2)));
    assertFalse(isFixed(new Heir()));
    assertFalse(isFixed(wrapper));
    assertFalse(isFixed(new long[1]));
    assertFalse(isFixed(new HashMap<>()));
    assertFalse(isFixed(new AtomicLong()));
    assertFalse(isFixed(new ThreadLocal<>()));
    assertFalse(isFixed(new ArrayList<>(store)), "it only equals what was offered");
  }

  @Test
  void theWalkThroughACycleEnds() {
    assertFalse(isFixed(new Knot().self));
  }
}
