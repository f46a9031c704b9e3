package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Write;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.schema.Schemas;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@SuppressWarnings("SameNameButDifferent") // Versions of one service share their names.
class EvolutionTest {
  /** Keeps every order, and answers with the first. */
  abstract static class Holder<S> {
    List<S> held = new ArrayList<>();

    public S put(String key, S order) {
      held.add(order);
      return held.get(0);
    }

    public List<S> save() {
      return held;
    }

    public void load(List<S> state) {
      held = state;
    }
  }

  static final class First {
    enum Size {
      SMALL,
      LARGE
    }

    record Order(int count, Size size) {}

    interface Shop {
      @Write
      Order put(@Key String key, Order order);
    }

    static final class Code extends Holder<Order> implements Shop, HeapState<List<Order>> {}
  }

  static final class Second {
    enum Size {
      HUGE,
      LARGE,
      SMALL
    }

    record Order(int count, Size size, Optional<String> note) {}

    interface Shop {
      @Write
      default void added(@Key String key) {}

      @Write("put")
      Order renamed(@Key String key, Order order, @Nullable Long tip);
    }

    static final class Code extends Holder<Order> implements Shop, HeapState<List<Order>> {
      @Override
      public Order renamed(String key, Order order, @Nullable Long tip) {
        return put(key, order);
      }
    }
  }

  static final class Broken {
    record Order(int count, First.Size size, String note) {}

    interface Shop {
      @Write
      Order put(@Key String key, Order order);
    }

    static final class Code extends Holder<Order> implements Shop, HeapState<List<Order>> {}
  }

  private static final First.Order OLD = new First.Order(2, First.Size.SMALL);
  private static final Second.Order NEW = new Second.Order(2, Second.Size.SMALL, Optional.empty());

  private final BoundService first = Services.bind(First.Code.class);
  private final BoundService second = Services.bind(Second.Code.class);
  private final TypedMethod oldPut = first.contract().method("put");
  private final TypedMethod newPut = second.contract().method("put");

  @Test
  void aCallThatUsesNothingNewHasTheSameBytesInBothVersions() {
    assertArrayEquals(oldPut.encode("k", OLD), newPut.encode("k", NEW, null));
  }

  @Test
  void theNewVersionContinuesFromAnOldCheckpointAndLog() throws IOException {
    StateMachine old = first.open(BindingTest.NO_STORE);
    old.write(oldPut.encode("k", OLD), 0, 0);
    StateMachine current = second.open(BindingTest.NO_STORE);
    current.loadState(old.saveState());
    byte[] logged = oldPut.encode("k", new First.Order(9, First.Size.LARGE));
    assertEquals(NEW, newPut.decode(current.write(logged, 0, 0)));
  }

  @Test
  void anOldClientSkipsANewField() {
    Second.Order noted = new Second.Order(2, Second.Size.SMALL, Optional.of("note"));
    byte[] result = second.open(BindingTest.NO_STORE).write(newPut.encode("k", noted, null), 0, 0);
    assertEquals(OLD, oldPut.decode(result));
  }

  @Test
  void whatIsNewWaitsUntilEveryNodeHasIt() {
    List<byte[]> novel =
        List.of(
            second.contract().method("added").encode("k"),
            newPut.encode("k", NEW, 1L),
            newPut.encode("k", new Second.Order(2, Second.Size.HUGE, Optional.empty()), null),
            newPut.encode("k", new Second.Order(2, Second.Size.SMALL, Optional.of("")), null));
    byte[] mixed = Schemas.common(second.schema(), first.schema());
    assertArrayEquals(first.schema(), mixed);
    assertNull(second.gate(mixed, 1).objection(newPut.encode("k", NEW, null), true, 0));
    for (byte[] command : novel) {
      assertNotNull(second.gate(mixed, 1).objection(command, true, 0));
      assertNull(second.gate(second.schema(), 1).objection(command, true, 0));
    }
  }

  @Test
  void anUpgradeIsAcceptedButNotADowngradeOrAChange() {
    assertNull(Schemas.objection(second.schema(), first.schema()));
    assertTrue(objection(first.schema(), second.schema()).contains("no such method"));
    String changed = objection(Services.bind(Broken.Code.class).schema(), first.schema());
    assertTrue(changed.contains("string note} put(") && changed.contains("optional"), changed);
    byte[] other = Services.bind(BindingTest.SampleClass.class).schema();
    assertTrue(objection(other, first.schema()).contains("the cluster hosts Shop"));
  }

  @Test
  void aLoggedMethodThatIsMissingStopsTheNode() {
    byte[] command = second.contract().method("added").encode("k");
    assertThrows(LinkageError.class, () -> first.open(BindingTest.NO_STORE).write(command, 0, 0));
  }

  private static String objection(byte[] node, byte[] enabled) {
    return String.valueOf(Schemas.objection(node, enabled));
  }
}
