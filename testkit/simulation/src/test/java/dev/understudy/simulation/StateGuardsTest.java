package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Codec;
import dev.understudy.api.Events;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No write loses a part of what is stored unnoticed. */
class StateGuardsTest {
  interface Notes {
    @Write
    void add(@Key String key, String note);

    @Read
    List<String> all(@Key String key);
  }

  static final class Reversing implements Notes, KeyState<List<String>> {
    private final Deque<String> notes = new ArrayDeque<>();

    @Override
    public void add(String key, String note) {
      notes.add(note);
    }

    @Override
    public List<String> all(String key) {
      return save();
    }

    @Override
    public List<String> save() {
      return List.copyOf(notes);
    }

    @Override
    public void load(List<String> saved) {
      saved.forEach(notes::push);
    }
  }

  record Stamped(long stamp, List<String> notes) {}

  static final class Forgetting implements Notes, KeyState<Stamped> {
    private final List<String> notes = new ArrayList<>();
    private long saves;

    @Override
    public void add(String key, String note) {
      notes.add(note);
    }

    @Override
    public List<String> all(String key) {
      return notes;
    }

    @Override
    public Stamped save() {
      return new Stamped(++saves, notes);
    }

    @Override
    public void load(Stamped saved) {}
  }

  record Order(boolean isPaid) {}

  interface Shop {
    @Write
    void move(@Key String key, byte[] row, String how);

    @Write
    default void take(@Key String key, Order order) {}
  }

  record Moving(
      Store store,
      Codec<Order> one,
      Codec<List<Order>> many,
      Outbox<Shop> outbox,
      Events<Order> events)
      implements Shop {
    @Override
    public void move(String key, byte[] row, String how) {
      Order order = one.decode(row);
      switch (how) {
        case "list" -> store.own("orders").put(new byte[0], many.encode(List.of(order)));
        case "message" -> outbox.send(shop -> shop.take(key, order));
        default -> events.emit(order);
      }
    }
  }

  private static HeapRig rigOf(Class<?> kind) {
    BoundService service = Services.bind(kind);
    return new HeapRig(service, service);
  }

  @Test
  void aKeyKeepsItsOrderThoughLoadReversesIt() {
    try (HeapRig rig = rigOf(Reversing.class)) {
      List<String> notes = List.of("a", "b", "c", "d", "e");
      notes.forEach(note -> rig.call("add", "ann", note));
      assertEquals(notes, rig.call("all", "ann"));
      rig.restartAll(Services.bind(Reversing.class));

      assertEquals(notes, rig.call("all", "ann"));
    }
  }

  @Test
  void aFieldThatDiffersAtEachSaveHidesNoLossInAnother() {
    try (HeapRig rig = rigOf(Forgetting.class)) {
      String answer = String.valueOf(rig.call("add", "ann", "a"));

      assertTrue(answer.contains("load does not take all"), answer);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"list", "message", "event"})
  void aLaterFieldIsNotErasedThroughAnotherType(String how) {
    try (HeapRig rig = rigOf(Moving.class)) {
      byte[] withLaterField =
          new Encoder(8).putInt(3).putBoolean(true).putBoolean(true).putByte(7).toBytes();
      String answer = String.valueOf(rig.call("move", "ann", withLaterField, how));

      assertTrue(answer.contains("without the fields that a later version gave it"), answer);
    }
  }
}
