package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.api.Codec;
import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.service.call.TypedMethod;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whatever a service computes comes back from a result, a row and a saved state. */
class RoundTripTest {
  enum Suit {
    CLUBS,
    HEARTS
  }

  /** Compares by content, which an array does not. */
  @SuppressWarnings("ArrayRecordComponent")
  record Blob(byte[] bytes) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Blob blob && Arrays.equals(bytes, blob.bytes);
    }

    @Override
    public int hashCode() {
      return bytes.length;
    }
  }

  record Flat(
      boolean flag,
      byte tiny,
      short small,
      int number,
      long large,
      float single,
      double real,
      char letter,
      String text,
      Blob blob,
      BigDecimal decimal,
      UUID id,
      Instant at,
      Suit suit) {}

  record Value(
      List<Flat> flats,
      Map<String, Set<BigDecimal>> byText,
      Map<BigDecimal, Set<Double>> byDecimal,
      Map<Suit, List<Optional<Instant>>> bySuit,
      @Nullable String note,
      Optional<Optional<Character>> maybe) {}

  interface Maker {
    @Write
    Value make(@Key String key, long seed);

    @Read
    Value held(@Key String key);

    @Read
    Value throughRow(@Key String key);

    @Read
    void take(@Key String key, List<BigDecimal> decimals, List<Double> reals, List<String> texts);
  }

  static final class Holder implements Maker, HeapState<List<Value>> {
    private final Codec<Value> codec;
    private List<Value> values = List.of();

    Holder(Codec<Value> codec) {
      this.codec = codec;
    }

    @Override
    public Value make(String key, long seed) {
      values = List.of(new Dice(seed).value());
      return held(key);
    }

    @Override
    public Value held(String key) {
      return values.get(0);
    }

    @Override
    public Value throughRow(String key) {
      return codec.decode(codec.encode(held(key)));
    }

    @Override
    public void take(
        String key, List<BigDecimal> decimals, List<Double> reals, List<String> texts) {}

    @Override
    public List<Value> save() {
      return values;
    }

    @Override
    public void load(List<Value> state) {
      values = state;
    }
  }

  /** Draws values, the edges of each type above all. */
  private static final class Dice {
    private static final String LETTERS =
        "a?\0\u00e9\ud7ff\ud800\udbff\udc00\udfff\ue000\ufffd\uffff";

    private final Random random;

    Dice(long seed) {
      random = new Random(seed);
    }

    Value value() {
      return new Value(
          some(this::flat),
          map(this::text, () -> new HashSet<>(some(this::decimal))),
          map(this::decimal, () -> new HashSet<>(some(this::real))),
          map(() -> oneOf(Suit.values()), () -> some(() -> maybe(instant()))),
          random.nextBoolean() ? null : text(),
          maybe(maybe(letter())));
    }

    private Flat flat() {
      byte[] bytes = new byte[random.nextInt(200)];
      random.nextBytes(bytes);
      return new Flat(
          random.nextBoolean(),
          (byte) random.nextInt(),
          (short) random.nextInt(),
          integer(),
          oneOf(Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()),
          oneOf((float) real(), Float.intBitsToFloat(random.nextInt())),
          real(),
          letter(),
          text(),
          new Blob(bytes),
          decimal(),
          new UUID(random.nextLong(), random.nextLong()),
          instant(),
          oneOf(Suit.values()));
    }

    private int integer() {
      return oneOf(Integer.MIN_VALUE, Integer.MAX_VALUE, 0, 1001, -1001, random.nextInt());
    }

    private double real() {
      double any = Double.longBitsToDouble(random.nextLong());
      return oneOf(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, any);
    }

    private char letter() {
      return LETTERS.charAt(random.nextInt(LETTERS.length()));
    }

    private String text() {
      return String.join("", some(() -> String.valueOf(letter())));
    }

    private BigDecimal decimal() {
      BigInteger digits = new BigInteger(oneOf(0, 8, 70, 5000), random);
      BigDecimal any = new BigDecimal(oneOf(digits, digits.negate()), integer());
      return oneOf(any, BigDecimal.ONE.setScale(random.nextInt(3)));
    }

    private Instant instant() {
      Instant any = Instant.ofEpochSecond(random.nextLong() >> 12, random.nextInt(1_000_000_000));
      return oneOf(Instant.MIN, Instant.MAX, any);
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
      return choices[random.nextInt(choices.length)];
    }

    private <T> Optional<T> maybe(T value) {
      return random.nextBoolean() ? Optional.of(value) : Optional.empty();
    }

    private <T> List<T> some(Supplier<T> item) {
      return Stream.generate(item).limit(random.nextInt(5)).toList();
    }

    private <K, V> Map<K, V> map(Supplier<K> key, Supplier<V> item) {
      Map<K, V> map = new HashMap<>();
      some(key).forEach(each -> map.put(each, item.get()));
      return map;
    }
  }

  private final BoundService service = Services.bind(Holder.class);
  private final TypedMethod take = service.contract().method("take");

  private @Nullable Object call(StateMachine on, String name, Object... arguments) {
    TypedMethod method = service.contract().method(name);
    byte[] result = on.write(method.encode(arguments), 0, 0);
    assertNotNull(method.signature().plainResult(result));
    return method.decode(result);
  }

  @Test
  void everyValueOfEveryTypeComesBack() throws IOException {
    for (long seed = 0; seed < 500; seed++) {
      Value expected = new Dice(seed).value();
      StateMachine first = service.open(BindingTest.NO_STORE);
      assertEquals(expected, call(first, "make", "k", seed), "seed " + seed);
      assertEquals(expected, call(first, "throughRow", "k"), "seed " + seed);

      byte[] saved = first.asReleased().save();
      StateMachine second = service.open(BindingTest.NO_STORE);
      second.asReleased().load(saved);
      assertEquals(expected, call(second, "held", "k"), "seed " + seed);
      assertArrayEquals(saved, second.asReleased().save(), "seed " + seed);

      StateMachine third = service.open(BindingTest.NO_STORE);
      third.loadState(first.saveState());
      assertEquals(expected, call(third, "held", "k"), "seed " + seed);
      assertArrayEquals(first.saveState(), third.saveState(), "seed " + seed);
    }
  }

  @Test
  void callersKeepTheirLimits() {
    Service.Gate gate = service.gate(service.schema(), 1);
    List<BigDecimal> decimals = new ArrayList<>(List.of(new BigDecimal("1e1000")));
    assertNull(gate.objection(take.encode("k", decimals, List.of(), List.of()), false, 0));
    for (String text : List.of("1e1001", "1e-1001", "9".repeat(1001))) {
      decimals.set(0, new BigDecimal(text));
      assertNotNull(gate.objection(take.encode("k", decimals, List.of(), List.of()), false, 0));
      assertThrows(
          IllegalArgumentException.class,
          () -> take.signature().encodeText(List.of("k", "[\"" + text + "\"]", "[]", "[]")));
    }
    assertThrows(
        IllegalArgumentException.class,
        () -> take.encode("k", List.of(), List.of(), List.of("\ud83d")));
  }

  @Test
  void aNumberInJsonKeepsItsSignAndItsScale() {
    assertArrayEquals(
        take.encode(
            "k",
            List.of(new BigDecimal("0.00"), new BigDecimal("1.50")),
            List.of(-0.0, -0.0, 0.0),
            List.of()),
        take.signature().encodeText(List.of("k", "[-0.00, 1.50]", "[-0.0, -0, 0.0]", "[]")));
  }
}
