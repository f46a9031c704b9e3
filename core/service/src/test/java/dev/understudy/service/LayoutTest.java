package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A loaded instance gets back the orders that its {@code save} or {@code load} has lost. */
class LayoutTest {
  interface Names {
    @Write
    void add(@Key String name);

    @Read
    String all(@Key String any);
  }

  static class Sorting implements Names, HeapState<List<String>> {
    Collection<String> names = new ArrayDeque<>();

    @Override
    public void add(String name) {
      names.add(name);
    }

    @Override
    public String all(String any) {
      return names.toString();
    }

    @Override
    public List<String> save() {
      return List.copyOf(names);
    }

    @Override
    public void load(List<String> saved) {
      saved.stream().sorted().forEach(this::add);
    }
  }

  /** Its order decides between equals. */
  static final class ByPriority extends Sorting {
    ByPriority() {
      names = new PriorityQueue<>(Comparator.comparing(String::length));
    }
  }

  static class Copying implements Names, HeapState<Map<String, Integer>> {
    Map<String, Integer> counts = new LinkedHashMap<>();

    @Override
    public void add(String name) {
      counts.merge(name, 1, Integer::sum);
    }

    @Override
    public String all(String any) {
      return counts.toString();
    }

    @Override
    public Map<String, Integer> save() {
      return new HashMap<>(counts);
    }

    @Override
    public void load(Map<String, Integer> saved) {
      counts.putAll(saved);
    }
  }

  static final class Adopting extends Copying {
    @Override
    public void load(Map<String, Integer> saved) {
      counts = saved;
    }
  }

  static final class Evicting extends Copying {
    Evicting() {
      counts =
          new LinkedHashMap<>(16, 1, true) {
            private static final long serialVersionUID = 1;

            @Override
            protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) {
              return size() > 4;
            }
          };
    }
  }

  /** Two rooms have the same guests, who came in other orders. */
  static final class Rooms implements Names, HeapState<Map<String, Set<String>>> {
    private final Map<String, Room> rooms = new HashMap<>();

    private static final class Room {
      final Rooms house;
      final Set<String> guests;

      Room(Rooms house, Set<String> guests) {
        this.house = house;
        this.guests = guests;
      }
    }

    @Override
    public void add(String name) {
      for (String room : List.of("near", "far")) {
        Room found = rooms.computeIfAbsent(room, any -> new Room(this, new LinkedHashSet<>()));
        if (room.equals("far")) {
          found.house.rooms.get(room).guests.remove(name);
        }
        found.guests.add(name);
      }
    }

    @Override
    public String all(String any) {
      return save().toString();
    }

    @Override
    public Map<String, Set<String>> save() {
      Map<String, Set<String>> saved = new TreeMap<>();
      rooms.forEach((name, room) -> saved.put(name, room.guests));
      return saved;
    }

    @Override
    public void load(Map<String, Set<String>> saved) {
      saved.forEach((name, guests) -> rooms.put(name, new Room(this, guests)));
    }
  }

  /** A right service, which knows how much of its list is sorted. */
  static final class Searching extends Sorting {
    private int sorted;

    Searching() {
      names = new ArrayList<>();
    }

    @Override
    public String all(String any) {
      List<String> list = (List<String>) names;
      return Stream.of("a", "b", "c", "d", "e")
          .filter(
              name ->
                  Collections.binarySearch(list.subList(0, sorted), name) >= 0
                      || list.subList(sorted, list.size()).contains(name))
          .toList()
          .toString();
    }

    @Override
    public void load(List<String> saved) {
      super.load(saved);
      sorted = saved.size();
    }
  }

  /** A right service with a second way to its map, which a stand-in for that would miss. */
  static class Viewing extends Copying {
    Map<String, Integer> view = other(counts);

    Map<String, Integer> other(Map<String, Integer> map) {
      return Collections.unmodifiableMap(map);
    }

    @Override
    public String all(String any) {
      return new TreeMap<>(view).toString();
    }

    @Override
    public void load(Map<String, Integer> saved) {
      counts = saved;
      view = other(saved);
    }
  }

  static final class Aliasing extends Viewing {
    @Override
    Map<String, Integer> other(Map<String, Integer> map) {
      return map;
    }
  }

  private static void add(BoundService service, StateMachine machine, String names) {
    for (String name : names.split("", 0)) {
      machine.write(service.contract().method("add").encode(name), 0, 0);
    }
  }

  private static Object all(BoundService service, StateMachine machine) {
    TypedMethod all = service.contract().method("all");
    return all.decode(machine.read(all.encode("k")));
  }

  private static StateMachine copyOf(BoundService service, StateMachine machine)
      throws IOException {
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    machine.save(new DataOutputStream(saved));
    StateMachine copy = Versions.of(service).open(BindingTest.NO_STORE);
    copy.load(new DataInputStream(new ByteArrayInputStream(saved.toByteArray())));
    return copy;
  }

  private static void assertCopiesAnswerAlike(Class<?> code, String... batches) throws IOException {
    BoundService service = Services.bind(code);
    StateMachine first = Versions.of(service).open(BindingTest.NO_STORE);
    StateMachine copy = copyOf(service, first);
    for (String batch : batches) {
      add(service, first, batch);
      add(service, copy, batch);
      assertEquals(all(service, first), all(service, copy));
      copy = copyOf(service, copy);
      assertEquals(all(service, first), all(service, copy));
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Sorting.class,
        ByPriority.class,
        Copying.class,
        Adopting.class,
        Evicting.class,
        Rooms.class
      })
  void aCopyAnswersInTheOrderOfTheInstanceThatWasSaved(Class<?> code) throws IOException {
    assertCopiesAnswerAlike(code, "d", "cdb", "eca", "dd");
  }

  @ParameterizedTest
  @ValueSource(classes = {Searching.class, Viewing.class, Aliasing.class})
  void fieldsThatCannotBeMadeEqualStayAsTheyWereLoaded(Class<?> code) throws IOException {
    assertCopiesAnswerAlike(code, "edc", "b", "a");
  }

  @Test
  void aLongListOfManyEqualItemsIsRestored() {
    List<Integer> saved = IntStream.range(0, 200_000).mapToObj(i -> i * 7919 % 1000).toList();
    List<Integer> loaded = new ArrayList<>(saved);
    Collections.sort(loaded);
    assertNotEquals(saved, loaded);

    assertTrue(Layout.restore(Layout.of(saved, 200_000), loaded, 200_000));

    assertEquals(saved, loaded);
  }

  @Test
  void soAreManyShortOnes() {
    List<List<Integer>> saved = new ArrayList<>();
    List<List<Integer>> loaded = new ArrayList<>();
    for (int i = 0; i < 100_000; i++) {
      saved.add(i % 3 == 0 ? List.of(1, 2) : List.of(2, 1));
      loaded.add(new ArrayList<>(List.of(1, 2)));
    }

    assertTrue(Layout.restore(Layout.of(saved, 300_000), loaded, 300_000));

    assertEquals(saved, loaded);
  }

  private static int collectionsSeenBeforeGivingUp(Object instance) {
    AtomicInteger seen = new AtomicInteger();
    assertThrows(
        IllegalStateException.class,
        () ->
            FieldWalk.over(
                instance,
                1000,
                (collection, kind, key, items) -> {
                  seen.incrementAndGet();
                  return collection;
                }));
    return seen.get();
  }

  @Test
  void theWalkGivesUpWhereManyObjectsShareALargeOne() {
    for (Object shared : List.of(new byte[1 << 20], new long[1 << 20], "a".repeat(1 << 20))) {
      assertEquals(0, collectionsSeenBeforeGivingUp(Collections.nCopies(1000, List.of(shared))));
    }
  }

  @Test
  void orWhereThereAreEndlessWaysToTheSameObjects() {
    List<?> doubled = List.of();
    for (int depth = 0; depth < 60; depth++) {
      doubled = List.of(doubled, doubled);
    }

    assertTrue(collectionsSeenBeforeGivingUp(doubled) < 14_000);
  }
}
