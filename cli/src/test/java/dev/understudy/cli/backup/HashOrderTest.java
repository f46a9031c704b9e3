package dev.understudy.cli.backup;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Write;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.encoding.TaggedValue;
import dev.understudy.state.saved.Saving;
import dev.understudy.state.work.Invocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashOrderTest {
  interface Tags {
    @Write
    void tag(@Key String user, int tag);
  }

  /** A small table puts 17 before 2, and a large one after it. */
  static class Listed implements Tags, KeyState<List<Integer>> {
    Set<Integer> tags = new HashSet<>(List.of(2, 17));

    @Override
    public void tag(String user, int tag) {
      tags.add(tag);
    }

    @Override
    public List<Integer> save() {
      return new ArrayList<>(tags);
    }

    @Override
    public void load(List<Integer> saved) {
      tags = new HashSet<>(saved);
    }
  }

  static final class Nested extends Listed {
    private final List<Map<Integer, Boolean>> tables =
        List.of(new HashMap<>(Map.of(2, true, 17, true)));

    @Override
    public List<Integer> save() {
      return new ArrayList<>(tables.get(0).keySet());
    }
  }

  static final class Sorted extends Listed {
    @Override
    public List<Integer> save() {
      return tags.stream().sorted().toList();
    }
  }

  static final class Linked extends Listed {
    @Override
    public void load(List<Integer> saved) {
      tags = new LinkedHashSet<>(saved);
    }
  }

  private static void check(Class<?> type) {
    Service code = Services.bind(type);
    byte[] state = new TaggedValue("", Saving.save(Saving.openAlone(code, ""))).encode();
    assertDoesNotThrow(() -> Saving.rehearseWrite(code, state));
    HashOrder.requireUnsaved(code, state);
  }

  @ParameterizedTest
  @ValueSource(classes = {Listed.class, Nested.class})
  void aListedTableIsFoundWhileItsStateStillPasses(Class<?> type) {
    String objection = assertThrows(Invocation.Breach.class, () -> check(type)).toString();

    assertTrue(objection.contains("order of a hash table"), objection);
  }

  @ParameterizedTest
  @ValueSource(classes = {Sorted.class, Linked.class})
  void anOrderOfItsOwnPasses(Class<?> type) {
    assertDoesNotThrow(() -> check(type));
  }
}
