package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Codec;
import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.ServiceException;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.encoding.TwinKeys;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodecTest {
  record Before(long cents, List<String> tags) {
    Before {
      if (tags.contains("overdrawn")) {
        throw new IllegalStateException("no overdrafts");
      }
    }
  }

  record After(long cents, List<String> tags, Optional<String> owner) {}

  interface Converter {
    @Write
    byte[] store(@Key String key, After value);

    @Write
    After readNew(@Key String key, byte[] row);

    @Write
    Before readOld(@Key String key, byte[] row);
  }

  record Both(Store store, Codec<Before> before, Codec<After> after) implements Converter {
    @Override
    public byte[] store(String key, After value) {
      return after.encode(value);
    }

    @Override
    public After readNew(String key, byte[] row) {
      return after.decode(row);
    }

    @Override
    public Before readOld(String key, byte[] row) {
      return before.decode(row);
    }
  }

  private final BoundService service = Services.bind(Both.class);

  private Object call(String name, Object argument) {
    TypedMethod method = service.contract().method(name);
    return method.decode(
        service.open(BindingTest.NO_STORE).write(method.encode("k", argument), 0, 0));
  }

  @Test
  void storedBytesStayAsTheyAre() {
    After value = new After(5, List.of("a"), Optional.empty());
    byte[] row = (byte[]) call("store", value);

    assertEquals("040000000a010161", HexFormat.of().formatHex(row));
    assertEquals(value, call("readNew", row));
  }

  @Test
  void anEarlierVersionPassesOverANewField() {
    Object row = call("store", new After(5, List.of("a"), Optional.of("ann")));

    assertEquals(new Before(5, List.of("a")), call("readOld", row));
  }

  interface Prices {
    @Write
    int addToADecodedSet(@Key String key, BigDecimal price);
  }

  record Offers(Store store, Codec<Set<BigDecimal>> codec) implements Prices {
    @Override
    public int addToADecodedSet(String key, BigDecimal price) {
      Set<BigDecimal> prices =
          codec.decode(codec.encode(new HashSet<>(List.of(new BigDecimal("1.5")))));
      prices.add(price);
      return prices.size();
    }
  }

  @Test
  void aCallIsDroppedIfADecodedSetWouldHaveToGuessWhetherTwoDecimalsAreOneKey() {
    BoundService offers = Services.bind(Offers.class);
    TypedMethod add = offers.contract().method("addToADecodedSet");
    StateMachine machine = offers.open(BindingTest.NO_STORE);

    assertThrows(
        TwinKeys.class, () -> machine.write(add.encode("k", new BigDecimal("1.50")), 0, 0));
    assertEquals(1, add.decode(machine.write(add.encode("k", new BigDecimal("1.5")), 0, 0)));
    assertEquals(2, add.decode(machine.write(add.encode("k", new BigDecimal("1.60")), 0, 0)));

    // A write that 31de97cf answered must get that answer again when its log is converted.
    machine.asReleased().repeatEarlierRelease(false);
    assertEquals(1, add.decode(machine.write(add.encode("k", new BigDecimal("1.50")), 0, 0)));
  }

  interface Values {
    @Write
    int roundTrip(@Key String kind);
  }

  record Coding(Codec<String> texts, Codec<Set<BigDecimal>> prices)
      implements Values, HeapState<Long> {
    @Override
    public int roundTrip(String kind) {
      return switch (kind) {
        case "half" -> texts.decode(texts.encode("\ud83d")).length();
        case "long" -> prices.decode(prices.encode(Set.of(BigDecimal.valueOf(1, 2000)))).size();
        default ->
            prices
                .decode(prices.encode(Set.of(new BigDecimal("1.5"), new BigDecimal("1.50"))))
                .size();
      };
    }

    @Override
    public Long save() {
      return 0L;
    }

    @Override
    public void load(Long state) {}
  }

  @ParameterizedTest
  @CsvSource({
    "half, java.lang.IllegalArgumentException, 1",
    "long, java.lang.IllegalArgumentException, 1",
    "scales, 1, 2"
  })
  void aWriteThatAnEarlierReleaseLoggedGetsItsCodec(String kind, String then, String now) {
    BoundService coding = Services.bind(Coding.class);
    TypedMethod method = coding.contract().method("roundTrip");
    StateMachine machine = coding.open(BindingTest.NO_STORE);
    List<String> outcomes = new ArrayList<>();

    for (boolean isEarlier : List.of(true, false)) {
      machine.asReleased().repeatEarlierRelease(isEarlier);
      try {
        outcomes.add(String.valueOf(method.decode(machine.write(method.encode(kind), 0, 0))));
      } catch (ServiceException thrown) {
        outcomes.add(thrown.getMessage().split(":", 2)[0]);
      }
    }

    assertEquals(List.of(then, now), outcomes);
  }

  @Test
  void aRecordThatRefusesItsStoredValuesDropsTheWrite() {
    Object row = call("store", new After(1, List.of("overdrawn"), Optional.empty()));

    assertEquals(
        "could not decode a value: no overdrafts",
        assertThrows(CutShort.class, () -> call("readOld", row)).getMessage());
  }

  @Test
  void otherBytesAreRefused() {
    CutShort thrown =
        assertThrows(CutShort.class, () -> call("readOld", new byte[] {1, 2, 3, 4, 5}));

    assertTrue(thrown.getMessage().contains("could not decode"), thrown.getMessage());
  }
}
