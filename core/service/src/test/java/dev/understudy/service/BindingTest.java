package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.ServiceException;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.call.Contract;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Schemas;
import dev.understudy.service.schema.Signature;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Clock;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BindingTest {
  static final Store NO_STORE =
      group -> {
        throw new AssertionError();
      };

  enum Colour {
    RED,
    GREEN
  }

  record Point(byte b, short s, char c, float f, double d, BigDecimal sum, UUID id, Instant at) {}

  record Everything(
      List<Point> points,
      Map<Long, Set<Colour>> colours,
      @Nullable String note,
      boolean flag,
      Optional<Integer> count) {}

  interface Sample {
    @Read
    Everything echo(Everything value, @Key long key);

    @Read
    byte[] bytes(@Key String key, byte[] value);

    @Write
    long add(@Key String key, long amount);

    @Write
    String stamp(@Key String key);

    @Read
    long peekAtRandom(@Key String key);

    @Write
    void fail(@Key String key, int how) throws IOException;
  }

  static final class SampleClass implements Sample, HeapState<Map<String, Long>> {
    private final Clock clock;
    private final RandomGenerator random;
    private Map<String, Long> sums = new LinkedHashMap<>();

    SampleClass(Clock clock, RandomGenerator random) {
      this.clock = clock;
      this.random = random;
    }

    @Override
    public Everything echo(Everything value, long key) {
      return value;
    }

    @Override
    public byte[] bytes(String key, byte[] value) {
      return value.length == 0 ? new byte[5 << 20] : value;
    }

    @Override
    public long add(String key, long amount) {
      return sums.merge(key, amount, Long::sum);
    }

    @Override
    public String stamp(String key) {
      return clock.millis() + "/" + random.nextInt();
    }

    @Override
    public long peekAtRandom(String key) {
      return random.nextLong();
    }

    @Override
    public void fail(String key, int how) throws IOException {
      switch (how) {
        case 0 -> throw new IOException("checked");
        case 1 -> throw new NullPointerException("lost once the code is hot");
        default -> throw new StackOverflowError();
      }
    }

    @Override
    public Map<String, Long> save() {
      return sums;
    }

    @Override
    public void load(Map<String, Long> state) {
      sums = state;
    }
  }

  private static final Everything VALUE =
      new Everything(
          List.of(
              new Point(
                  (byte) -1,
                  (short) -2,
                  'é',
                  0.1f,
                  -2.5,
                  new BigDecimal("10.50"),
                  new UUID(1, 2),
                  Instant.ofEpochMilli(5))),
          Map.of(7L, Set.of(Colour.GREEN, Colour.RED), -3L, Set.of()),
          null,
          true,
          Optional.empty());

  private final BoundService service = Services.bind(SampleClass.class);
  private final StateMachine machine = service.open(NO_STORE);

  private @Nullable Object call(StateMachine on, String name, Object... arguments) {
    TypedMethod method = service.contract().method(name);
    byte[] command = method.encode(arguments);
    return method.decode(method.signature().write() ? on.write(command, 42, 7) : on.read(command));
  }

  @Test
  void everySupportedTypeComesBackEqual() {
    assertEquals(VALUE, call(machine, "echo", VALUE, 1L));
    assertArrayEquals(new byte[] {0, -1}, (byte[]) call(machine, "bytes", "k", new byte[] {0, -1}));
  }

  @Test
  void plainValuesAndTextGiveTheSameCommandAsJavaValues() throws IOException {
    byte[] command = service.contract().method("echo").encode(VALUE, -9L);
    Signature echo = Schema.decode(service.schema()).methodOf(command);
    List<@Nullable Object> plain = echo.plainArguments(command);
    String json =
        new com.fasterxml.jackson.databind.ObjectMapper().writeValueAsString(plain.get(0));
    assertArrayEquals(command, echo.encodePlain(plain));
    assertArrayEquals(command, echo.encodeText(List.of(json, "-9")));
    assertEquals(plain.get(0), echo.plainResult(machine.read(command)));
    assertEquals("-9", echo.key(command));
  }

  @Test
  void theEncodingOfACommandNeverChanges() {
    byte[] command = service.contract().method("add").encode("é", -2L);
    assertEquals("e7731afd02c3a903", HexFormat.of().formatHex(command));
  }

  @Test
  void textThatLooksLikeSomethingElseStaysText() {
    Signature add = service.description().method("add");
    for (String key : List.of("null", "007", "{\"a\":1}", "", " 😀\r\n")) {
      assertEquals(key, add.key(add.encodeText(List.of(key, "1"))));
    }
    assertThrows(IllegalArgumentException.class, () -> add.encodeText(List.of("\uD83D", "1")));
  }

  public interface Gaps {
    @Write
    void put(@Key String key, Optional<byte[]> picture, Optional<Thread.State> state, int count);
  }

  @Test
  void nullLeavesOutOptionalBytesAndConstants() {
    TypedMethod put = Contract.of(Gaps.class).method("put");

    assertArrayEquals(
        put.encode("k", Optional.empty(), Optional.empty(), 1),
        put.signature().encodeText(List.of("k", "null", "null", "1")));
  }

  @Test
  void badTextNamesTheArgument() {
    Signature add = service.description().method("add");
    assertEquals(
        "amount: '1.5' is not a valid long",
        assertThrows(IllegalArgumentException.class, () -> add.encodeText(List.of("k", "1.5")))
            .getMessage());
    assertThrows(IllegalArgumentException.class, () -> add.encodeText(List.of("k")));
  }

  @Test
  void anExceptionIsTheResultAndAnErrorEscapes() {
    assertEquals("java.io.IOException: checked", thrownBy("fail", "k", 0).getMessage());
    assertEquals("", thrownBy("fail", "k", 1).detail());
    assertTrue(thrownBy("bytes", "k", new byte[0]).detail().contains("the limit is 4194304"));
    assertThrows(StackOverflowError.class, () -> call(machine, "fail", "k", 2));
  }

  private ServiceException thrownBy(String name, Object... arguments) {
    return assertThrows(ServiceException.class, () -> call(machine, name, arguments));
  }

  @Test
  void timeAndRandomnessComeFromTheLog() {
    assertEquals(call(machine, "stamp", "k"), call(service.open(NO_STORE), "stamp", "k"));
    assertTrue(String.valueOf(call(machine, "stamp", "k")).startsWith("42/"));
    assertTrue(thrownBy("peekAtRandom", "k").detail().contains("only a @Write"));
  }

  @Test
  void equalStateIsSavedAsEqualBytesAndLoads() throws IOException {
    StateMachine other = service.open(NO_STORE);
    List.of("a", "b").forEach(key -> call(machine, "add", key, 5L));
    List.of("b", "a").forEach(key -> call(other, "add", key, 5L));
    assertArrayEquals(machine.asReleased().save(), other.asReleased().save());
    StateMachine loaded = service.open(NO_STORE);
    loaded.asReleased().load(machine.asReleased().save());
    assertEquals(6L, call(loaded, "add", "a", 1L));
  }

  @Test
  void theGateRefusesTheWrongKindAndTheWrongPartition() {
    Service.Gate gate = service.gate(service.schema(), 100);
    byte[] command = service.contract().method("add").encode("k", 1L);
    int home = Partitioning.partitionOf("k", 100);
    assertNull(gate.objection(command, true, home));
    assertEquals("add is a write", gate.objection(command, false, home));
    assertNotNull(gate.objection(command, true, (home + 1) % 100));
  }

  @Test
  void damagedCommandsAreRefusedOrRunWithoutAnError() {
    Service.Gate gate = service.gate(service.schema(), 1);
    byte[] whole = service.contract().method("echo").encode(VALUE, 1L);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] command = damage(whole, random);
      if (gate.objection(command, false, 0) == null) {
        assertTrue(machine.read(command).length > 0);
      } else {
        refused++;
      }
    }
    assertTrue(refused > 10_000 && refused < 20_000, refused + " were refused");
  }

  @Test
  void damagedSchemasAreJudgedWithoutAnException() {
    SplittableRandom random = new SplittableRandom(2);
    int refused = 0;
    for (int i = 0; i < 5_000; i++) {
      refused +=
          Schemas.objection(damage(service.schema(), random), service.schema()) == null ? 0 : 1;
    }
    assertTrue(refused > 2_500);
  }

  private static byte[] damage(byte[] whole, SplittableRandom random) {
    int length = random.nextBoolean() ? whole.length : 1 + random.nextInt(whole.length + 8);
    byte[] bytes = Arrays.copyOf(whole, length);
    bytes[random.nextInt(length)] = (byte) random.nextInt();
    return bytes;
  }
}
