package dev.understudy.service.saved;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.service.encoding.JavaType;
import dev.understudy.service.encoding.JavaTypes;
import dev.understudy.service.encoding.PlainValues;
import dev.understudy.service.encoding.TwinKeys;
import java.lang.reflect.AnnotatedType;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateCodecTest {
  private static final BigDecimal SHORT = new BigDecimal("1.5");
  private static final BigDecimal LONG = new BigDecimal("1.50");

  record Before(Set<String> names) {}

  record After(Set<String> names, Optional<Set<String>> others) {}

  record Types(
      Map<String, Long> balances,
      Set<BigDecimal> prices,
      SortedSet<BigDecimal> sortedPrices,
      Map<BigDecimal, Long> offers,
      List<List<String>> lists,
      Before before,
      After after) {}

  private static AnnotatedType type(String name) {
    return Arrays.stream(Types.class.getRecordComponents())
        .filter(each -> each.getName().equals(name))
        .findFirst()
        .orElseThrow()
        .getAnnotatedType();
  }

  private static StateCodec codec(String name) {
    return StateCodec.of(type(name));
  }

  /** Also checks that a service which keeps what it is given saves the same bytes again. */
  @SuppressWarnings("unchecked")
  private static <T> T reloaded(String name, T state) {
    byte[] saved = codec(name).encode(state);
    T loaded = (T) codec(name).decode(saved);
    assertEquals(state, loaded);
    assertArrayEquals(saved, codec(name).encode(loaded));
    return loaded;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 127, 128, 16_384})
  void aLinkedMapKeepsItsOrderAndGoesOnAppending(int size) {
    Map<String, Long> linked = new LinkedHashMap<>();
    for (long i = size; i > 0; i--) {
      linked.put("u" + i, i);
    }
    byte[] saved = codec("balances").encode(linked);
    assertEquals(linked, PlainValues.read(codec("balances").shape(), new Decoder(saved)));

    Map<String, Long> loaded = reloaded("balances", Collections.unmodifiableMap(linked));
    loaded.put("a", 0L);
    linked.put("a", 0L);

    assertEquals(List.copyOf(linked.keySet()), List.copyOf(loaded.keySet()));
  }

  @Test
  void anyOtherMapArrivesSortedAndHasTheBytesOfARow() {
    Map<String, Long> content = Map.of("q", 1L, "b", 2L);
    TreeMap<String, Long> tree = new TreeMap<>(content);
    for (var saved : List.of(content, new HashMap<>(content), tree, tree.descendingMap())) {
      Map<String, Long> loaded = reloaded("balances", saved);
      loaded.put("c", 3L);

      assertEquals("{b=2, c=3, q=1}", loaded.toString());
      assertEquals("02016204017102", HexFormat.of().formatHex(codec("balances").encode(saved)));
    }
    byte[] row =
        JavaTypes.ofCodec(type("balances")).encode(new LinkedHashMap<>(tree.descendingMap()));
    assertEquals("02016204017102", HexFormat.of().formatHex(row));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ab", "\0a", "\u00fe\u00ff\u0100a", "\u4e00\u4e01\ud83d", "0123456789"})
  void aLargeTableIsWrittenAsATreeIs(String alphabet) {
    Random random = new Random(1);
    Map<String, Long> table = new HashMap<>();
    for (long i = 0; i < 5000; i++) {
      StringBuilder name = new StringBuilder("user:".repeat(1 + random.nextInt(3)));
      random
          .ints(random.nextInt(14), 0, alphabet.length())
          .forEach(at -> name.append(alphabet.charAt(at)));
      table.put(name.toString(), i);
    }

    assertArrayEquals(
        codec("balances").encode(new TreeMap<>(table)), codec("balances").encode(table));
  }

  @Test
  void aTableThatMayBeACopyOfATreeRefusesJustTheTwinsOfItsKeys() {
    Map<BigDecimal, Long> content = Map.of(SHORT, 1L);
    for (Map<BigDecimal, Long> saved : List.of(content, new LinkedHashMap<>(content))) {
      Map<BigDecimal, Long> map = reloaded("offers", saved);
      Set<BigDecimal> set = reloaded("prices", saved.keySet());

      assertThrows(TwinKeys.class, () -> map.get(LONG));
      assertThrows(TwinKeys.class, () -> map.merge(LONG, 1L, Long::sum));
      assertThrows(TwinKeys.class, () -> map.keySet().remove(LONG));
      assertThrows(TwinKeys.class, () -> set.add(LONG));
      assertThrows(TwinKeys.class, () -> set.contains(LONG));
      assertEquals(2, map.merge(SHORT, 1L, Long::sum));
      assertTrue(set.add(BigDecimal.ONE) && set.remove(SHORT) && set.add(LONG));
    }
  }

  @Test
  void aSetThatHoldsTwinsKeepsThemApart() {
    List<BigDecimal> twins = List.of(LONG, BigDecimal.TEN, SHORT);
    for (Set<BigDecimal> saved : List.of(new HashSet<>(twins), new LinkedHashSet<>(twins))) {
      assertTrue(reloaded("prices", saved).add(new BigDecimal("1.500")));
    }
  }

  @Test
  @SuppressWarnings("unchecked")
  void oneThatWasSavedOrIsDeclaredAsSortedTakesThemForOne() {
    Set<BigDecimal> tree = new TreeSet<>(List.of(SHORT));
    JavaType row = JavaTypes.ofCodec(type("sortedPrices"));

    assertFalse(reloaded("prices", tree).add(LONG));
    assertFalse(reloaded("prices", Collections.unmodifiableSet(tree)).add(LONG));
    assertFalse(((Set<BigDecimal>) row.decode(row.encode(tree))).add(LONG));
  }

  @Test
  void aStateIsReadWithAndWithoutALaterField() {
    Set<String> names = new LinkedHashSet<>(List.of("b", "a"));
    byte[] old = codec("before").encode(new Before(names));
    byte[] later = codec("after").encode(new After(names, Optional.of(names)));

    assertEquals(new After(names, Optional.empty()), codec("after").decode(old));
    assertEquals(new Before(names), codec("before").decode(later));
    assertTrue(codec("before").hasLaterFields(later));
    assertFalse(codec("before").hasLaterFields(old));
    assertEquals("the state", StateDifference.fieldOf(codec("before").shape(), old, later));
  }
}
