package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Write;
import dev.understudy.service.BoundService;
import dev.understudy.service.NamedService;
import dev.understudy.service.Services;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Bytes must come back the same, also those of Java's serialization. */
class SerializedStateTest {
  interface Tags {
    @Write
    int add(@Key String user, int item);
  }

  record Saved(byte[] table) {}

  static class Table implements Tags, KeyState<Saved> {
    Map<Object, Object> items = new TreeMap<>();

    @Override
    public int add(String user, int item) {
      items.put(item, "tag" + item);
      return items.size();
    }

    @Override
    public Saved save() {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
        out.writeObject(items);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      return new Saved(bytes.toByteArray());
    }

    @Override
    @SuppressWarnings("unchecked") // It is what save has written.
    public void load(Saved saved) {
      try (ObjectInputStream in = new ObjectInputStream(new ByteArrayInputStream(saved.table))) {
        items = (Map<Object, Object>) in.readObject();
      } catch (IOException | ClassNotFoundException failure) {
        throw new IllegalStateException(failure);
      }
    }
  }

  /** Serialization writes the number of its buckets, which loading changes. */
  static final class Hashed extends Table {
    Hashed() {
      items = new HashMap<>(1024);
    }
  }

  static final class Lossy extends Table {
    @Override
    public void load(Saved saved) {
      super.load(saved);
      items.put(14, "tag00");
    }
  }

  private static HeapRig withItems(int count) {
    BoundService service = Services.bind(Table.class);
    HeapRig rig = new HeapRig(service, new NamedService(service, 1));
    for (int size = 1; size <= count; size++) {
      assertEquals(size, rig.call("add", "bob", 7 * size));
    }
    return rig;
  }

  @Test
  void aTreeComesBackTheSame() {
    try (HeapRig rig = withItems(49)) {
      assertEquals(50, rig.call("add", "bob", 0));
    }
  }

  @Test
  void aHashTableDoesNotAndItsWriteIsDropped() {
    BoundService service = Services.bind(Hashed.class);
    try (HeapRig rig = new HeapRig(service, service)) {
      String answer = rig.call("add", "bob", 0).toString();
      assertTrue(answer.contains("in the values or the order of table:"), answer);
    }
  }

  @Test
  void aNewVersionMayNotChangeAValue() {
    try (HeapRig rig = withItems(8)) {
      rig.restartAll(new NamedService(Services.bind(Lossy.class), 2));
      String answer = rig.call("add", "bob", 0).toString();
      assertTrue(answer.contains("lose stored values of table"), answer);
    }
  }
}
