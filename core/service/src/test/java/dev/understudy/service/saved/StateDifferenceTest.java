package dev.understudy.service.saved;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StateDifferenceTest {
  record Item(List<String> tags, BigDecimal price, Optional<Long> due, Optional<String> note) {}

  record Shelf(Set<String> names, Map<String, Item> items, int visits) {}

  record Holder(Shelf shelf) {}

  private static final StateCodec CODEC =
      StateCodec.of(Holder.class.getRecordComponents()[0].getAnnotatedType());
  private static final Item PLAIN = item("1.5", null, "a", "b");
  private static final Item OTHER = item("2", "fragile");

  private static Item item(String price, @Nullable String note, String... tags) {
    return new Item(
        List.of(tags), new BigDecimal(price), Optional.empty(), Optional.ofNullable(note));
  }

  private static Shelf holding(Item item) {
    return new Shelf(Set.of(), Map.of("x", item, "y", OTHER), 1);
  }

  private static Shelf linked(String... names) {
    return new Shelf(new LinkedHashSet<>(List.of(names)), Map.of(), 1);
  }

  private static @Nullable String between(Shelf given, Shelf result) {
    return StateDifference.fieldOf(CODEC.shape(), CODEC.encode(given), CODEC.encode(result));
  }

  @Test
  void aListMustKeepItsItemsAndTheirOrder() {
    assertEquals("items.tags", between(holding(PLAIN), holding(item("1.5", null, "b", "a"))));
    assertEquals("items.tags", between(holding(PLAIN), holding(item("1.5", null, "a"))));
    assertEquals("items.tags", between(holding(PLAIN), holding(item("1.5", null, "a", "b", "b"))));
  }

  @Test
  void aDecimalMustKeepItsScale() {
    assertEquals("items.price", between(holding(PLAIN), holding(item("1.50", null, "a", "b"))));
  }

  @Test
  void anAbsentValueIsAValueToo() {
    Shelf filled = holding(item("1.5", "", "a", "b"));

    assertEquals("items.note", between(holding(PLAIN), filled));
    assertEquals("items.note", between(filled, holding(PLAIN)));
  }

  @Test
  void aSetOrMapWithoutAnOrderMayComeBackInAny() {
    Map<String, Item> backwards = new LinkedHashMap<>();
    backwards.put("y", OTHER);
    backwards.put("x", PLAIN);
    Set<String> names = new LinkedHashSet<>(List.of("b", "a"));
    Shelf given = new Shelf(Set.of("a", "b"), Map.of("x", PLAIN, "y", OTHER), 1);

    assertNull(between(given, new Shelf(names, backwards, 1)));
    assertEquals("visits", between(given, new Shelf(names, backwards, 2)));
  }

  @Test
  void butNotWithOtherKeysOrWithItsValuesUnderOthers() {
    Shelf swapped = new Shelf(Set.of(), Map.of("y", PLAIN, "x", OTHER), 1);

    assertEquals("names", between(new Shelf(Set.of("a", "b"), Map.of(), 1), linked("c", "a")));
    assertEquals("names", between(new Shelf(Set.of("a"), Map.of(), 1), linked("a", "b")));
    assertEquals("items.tags", between(holding(PLAIN), swapped));
  }

  @Test
  void aLinkedOneMustKeepItsOrder() {
    Shelf hashed = new Shelf(Set.of("a", "b"), Map.of(), 1);

    assertEquals("names", between(linked("b", "a"), linked("a", "b")));
    assertEquals("names", between(linked("b", "a"), hashed));
    assertNull(between(linked("a", "b"), hashed));
  }
}
