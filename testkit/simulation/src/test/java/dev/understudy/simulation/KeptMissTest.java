package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.service.ClassReloads;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.StateMachine;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** A service's cache may keep the error with which the disk store has a call run again. */
class KeptMissTest {
  private static final int PAGE_BYTES = 1000;

  interface Pages {
    @Write
    void make(@Key String name);

    @Read
    int size(@Key String name);
  }

  static final class Memo implements Pages {
    /** Each test has a key of its own. */
    static final Map<String, Error> ALL_ERRORS = new ConcurrentHashMap<>();

    private final Map<String, Error> ownErrors = new HashMap<>();
    private final Store store;

    Memo(Store store) {
      this.store = store;
    }

    @Override
    public void make(String name) {
      store.own("pages").put(new byte[1], new byte[PAGE_BYTES]);
    }

    @Override
    public int size(String name) {
      Error kept = (name.startsWith("static") ? ALL_ERRORS : ownErrors).get(name);
      if (kept != null) {
        throw kept;
      }
      try {
        return Objects.requireNonNull(store.own("pages").get(new byte[1])).length;
      } catch (Error error) {
        ALL_ERRORS.put(name, error);
        ownErrors.put(name, error);
        return -1;
      }
    }
  }

  /** The emulator loads no classes, so a new generation only empties that key's static entry. */
  private static final class Generations implements ClassReloads {
    private final String key;
    private int generation;
    private boolean keepsMisses;

    Generations(String key) {
      this.key = key;
    }

    @Override
    public int generation() {
      return generation;
    }

    @Override
    public boolean isRetired(int asked) {
      return asked != generation;
    }

    @Override
    public void onStopped(int stoppedIn, Work work) {
      generation++;
      Memo.ALL_ERRORS.remove(key);
    }

    @Override
    public boolean tryNoteKeptMiss() {
      boolean isNews = !keepsMisses;
      keepsMisses = true;
      return isNews;
    }

    @Override
    public boolean keepsMisses() {
      return keepsMisses;
    }
  }

  private record Reloading(Service service, ClassReloads reloads) implements Service {
    @Override
    public Gate gate(byte[] enabledSchema, int partitions) {
      return service.gate(enabledSchema, partitions);
    }

    @Override
    public byte[] keyOf(byte[] bytes, int offset, int length) {
      return service.keyOf(bytes, offset, length);
    }

    @Override
    public StateMachine open(Store store) {
      return service.open(store);
    }

    @Override
    public boolean usesStore() {
      return true;
    }

    @Override
    public byte[] schema() {
      return service.schema();
    }
  }

  private static HeapRig withAPageOnTheDisk(String name) {
    return withAPageOnTheDisk(name, Services.bind(Memo.class));
  }

  private static HeapRig withAPageOnTheDisk(String name, Service service) {
    HeapRig rig = HeapRig.onDisks(Services.bind(Memo.class), 1);
    rig.call("make", name);
    rig.run(120);
    rig.restartAll(service);
    rig.run(120);
    rig.slowStores(Duration.ofMillis(5));
    return rig;
  }

  @Test
  void anInstanceThatKeptItIsReplaced() {
    try (HeapRig rig = withAPageOnTheDisk("own")) {
      assertEquals(PAGE_BYTES, rig.call("size", "own"));
      assertNotNull(Memo.ALL_ERRORS.get("own"));
    }
  }

  @Test
  void aStaticCacheForgetsItToo() {
    Service reloading = new Reloading(Services.bind(Memo.class), new Generations("static too"));
    try (HeapRig rig = withAPageOnTheDisk("static too", reloading)) {
      assertEquals(PAGE_BYTES, rig.call("size", "static too"));
      assertEquals(1, reloading.reloads().generation());
    }
  }

  @Test
  void aCallThatThrowsItFromAStaticFieldIsDroppedAndItsPartitionGoesOn() {
    try (HeapRig rig = withAPageOnTheDisk("static")) {
      String answer = rig.call("size", "static").toString();

      assertTrue(answer.contains("kept from another call"), answer);
      assertEquals(null, rig.call("make", "next"));
      assertEquals(PAGE_BYTES, rig.call("size", "next"));
    }
  }
}
