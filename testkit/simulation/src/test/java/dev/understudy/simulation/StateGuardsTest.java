package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Codec;
import dev.understudy.api.Events;
import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Migrates;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.emulator.Machine;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.BoundService;
import dev.understudy.service.NamedService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
        case "later" -> outbox.send(shop -> shop.move(key, row, "list"));
        case "message" -> outbox.send(shop -> shop.take(key, order));
        default -> events.emit(order);
      }
    }
  }

  private static byte[] withLaterField() {
    return new Encoder(8).putInt(3).putBoolean(true).putBoolean(true).putByte(7).toBytes();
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

      String answer = String.valueOf(rig.call("move", "ann", withLaterField(), how));

      assertTrue(answer.contains("without the fields that a later version gave it"), answer);
    }
  }

  record Note(String text, int stars) {}

  record Page(List<Note> notes, long savedMillis, Optional<String> title) {}

  static class Keeping implements Notes {
    final List<Note> notes = new ArrayList<>();
    Optional<String> title = Optional.empty();

    @Override
    public void add(String key, String note) {
      notes.add(new Note(note, note.length()));
    }

    @Override
    public List<String> all(String key) {
      return notes.stream().map(note -> note.text + note.stars).toList();
    }

    long clockMillis() {
      return 1_700_000_000_000L;
    }

    public Page save() {
      return new Page(notes, clockMillis(), title);
    }

    public void load(Page saved) {
      notes.addAll(saved.notes);
    }
  }

  static class Unstarring extends Keeping {
    @Override
    public void load(Page saved) {
      saved.notes.forEach(note -> notes.add(new Note(note.text, 1)));
    }
  }

  static final class KeepingKeys extends Keeping implements KeyState<Page> {}

  static final class UnstarringKeys extends Unstarring implements KeyState<Page> {}

  @Migrates
  static final class MigratingKeys extends Unstarring implements KeyState<Page> {}

  static final class TitlingKeys extends Keeping implements KeyState<Page> {
    TitlingKeys() {
      title = Optional.of("untitled");
    }

    @Override
    long clockMillis() {
      return super.clockMillis() + 60_000;
    }
  }

  static final class SortingKeys extends Keeping implements KeyState<Page> {
    @Override
    public void load(Page saved) {
      super.load(saved);
      notes.sort(Comparator.comparing(Note::text));
    }
  }

  /** Its table grows otherwise in load than in add, and its list is as long. */
  static final class Hashing implements Notes, KeyState<List<List<String>>> {
    private final List<String> inOrder = new ArrayList<>();
    private Set<String> table = new HashSet<>();

    @Override
    public void add(String key, String note) {
      inOrder.add(note);
      table = new HashSet<>(inOrder);
    }

    @Override
    public List<String> all(String key) {
      return inOrder;
    }

    @Override
    public List<List<String>> save() {
      return List.of(inOrder, List.copyOf(table));
    }

    @Override
    public void load(List<List<String>> saved) {
      inOrder.addAll(saved.get(0));
      table = new HashSet<>(4096);
      table.addAll(saved.get(1));
    }
  }

  /** It saves a table of lists as one list, which is as long as its history. */
  static class Flattening implements Notes, KeyState<Flat> {
    private final List<String> history = new ArrayList<>();
    Map<Character, List<String>> byInitial = new HashMap<>();

    private void put(String note) {
      byInitial.computeIfAbsent(note.charAt(0), none -> new ArrayList<>()).add(note);
    }

    @Override
    public void add(String key, String note) {
      put(note);
      history.add("+" + note);
    }

    @Override
    public List<String> all(String key) {
      return history;
    }

    @Override
    public Flat save() {
      return new Flat(byInitial.values().stream().flatMap(List::stream).toList(), history);
    }

    @Override
    public void load(Flat saved) {
      saved.notes.forEach(this::put);
      history.addAll(saved.history);
    }
  }

  record Flat(List<String> notes, List<String> history) {}

  static final class FlatteningWider extends Flattening {
    FlatteningWider() {
      byInitial = new HashMap<>(4096);
    }
  }

  record Line(String text, Optional<Integer> tries) {}

  record Diary(List<Line> lines, int second, double exactSecond, List<String> stamps) {}

  static class Dating implements Notes, KeyState<Diary> {
    final List<Line> lines = new ArrayList<>();

    @Override
    public void add(String key, String note) {
      lines.add(new Line(note, Optional.empty()));
    }

    @Override
    public List<String> all(String key) {
      return lines.stream().map(Line::text).toList();
    }

    @Override
    public Diary save() {
      return savedAt(1_700_000_000, "saved 2023-11-14T22:13:20Z", "Tue Nov 14 23:13:20 CET 2023");
    }

    Diary savedAt(int second, String... stamps) {
      return new Diary(lines, second, second + 0.5, List.of(stamps));
    }

    @Override
    public void load(Diary saved) {
      lines.addAll(saved.lines);
    }
  }

  static final class DatingLater extends Dating {
    @Override
    public Diary save() {
      return savedAt(
          1_720_000_000, "saved 2024-07-03T09:46:40.500Z", "Wed Jul 03 11:46:40 CEST 2024");
    }
  }

  static final class Cutting extends Dating {
    @Override
    public void load(Diary saved) {
      saved.lines.forEach(line -> lines.add(new Line(line.text.replace(" 30", ""), line.tries)));
    }
  }

  static class Filling extends Dating {
    @Override
    public void add(String key, String note) {
      lines.add(new Line(note, Optional.of(3)));
    }

    @Override
    public void load(Diary saved) {
      saved.lines.forEach(line -> add("", line.text));
    }
  }

  static final class FillingAndSorting extends Filling {
    @Override
    public void load(Diary saved) {
      super.load(saved);
      lines.sort(Comparator.comparing(Line::text));
    }
  }

  /** The answer to a write under the second version, and the notes after it. */
  static String afterUpgrade(Class<?> first, Class<?> second, String... notes) {
    try (HeapRig rig = new HeapRig(Services.bind(first), lastOf(first))) {
      Stream.of(notes).forEach(note -> rig.call("add", "ann", note));
      rig.restartAll(lastOf(first, second));
      return rig.call("add", "ann", "z") + " " + rig.call("all", "ann");
    }
  }

  @Test
  void aFlattenedTableIsNotTakenForAnEquallyLongList() {
    String answers = afterUpgrade(Flattening.class, FlatteningWider.class, "a", "p", "ab");

    assertTrue(answers.endsWith("[+a, +p, +ab, +z]"), answers);
  }

  @Test
  void aTimeMayBeNotedAsAnyNumberOrWithinAText() {
    String answers = afterUpgrade(Dating.class, DatingLater.class, "a");

    assertTrue(answers.endsWith("[a, z]"), answers);
  }

  @Test
  void aDateHidesNoLossInTheRestOfItsText() {
    String answers = afterUpgrade(Dating.class, Cutting.class, "2026-03-01 paid 30 to bob");

    assertTrue(answers.contains("stored values of lines.text,"), answers);
  }

  @Test
  void aFilledFieldHidesNoLostOrder() {
    String sorted = afterUpgrade(Dating.class, FillingAndSorting.class, "c", "a", "b");
    String kept = afterUpgrade(Dating.class, Filling.class, "c", "a", "b");

    assertTrue(sorted.contains("stored values of lines,"), sorted);
    assertTrue(kept.endsWith("[c, a, b, z]"), kept);
  }

  static class Draining extends Keeping {
    @Override
    public Page save() {
      Page all = new Page(List.copyOf(notes), clockMillis(), title);
      notes.clear();
      return all;
    }
  }

  static final class DrainingKeys extends Draining implements KeyState<Page> {}

  static final class DrainingHeap extends Draining implements HeapState<Page> {}

  /** Each save gives every value, and then takes a star from each note. */
  static class Fading extends Keeping {
    @Override
    public Page save() {
      Page all = new Page(List.copyOf(notes), clockMillis(), title);
      notes.replaceAll(note -> new Note(note.text, note.stars - 1));
      return all;
    }
  }

  static final class FadingKeys extends Fading implements KeyState<Page> {}

  static final class FadingHeap extends Fading implements HeapState<Page> {}

  static final class FadedHeap extends Fading implements HeapState<Page> {
    @Override
    public Page save() {
      var unused = super.save();
      return super.save();
    }
  }

  static final class DrainingAndSkippingHeap extends Draining implements HeapState<Page> {
    @Override
    public void load(Page saved) {
      saved.notes.stream().skip(1).forEach(notes::add);
    }
  }

  static final class DrainingAndSortingHeap extends Draining implements HeapState<Page> {
    @Override
    public void load(Page saved) {
      super.load(saved);
      notes.sort(Comparator.comparing(Note::text));
    }
  }

  @Test
  void whatASaveDoesToItsInstanceIsNeitherServedNorStored() {
    assertEquals("null [abc3, z1]", afterUpgrade(KeepingHeap.class, FadingHeap.class, "abc"));
    assertEquals("null [abc3, z1]", afterUpgrade(KeepingKeys.class, FadingKeys.class, "abc"));
  }

  @ParameterizedTest
  @ValueSource(classes = {FadingHeap.class, FadingKeys.class, DrainingHeap.class, DrainingKeys.class})
  void norIsItInAFirstVersion(Class<?> kind) {
    try (HeapRig rig = withOneNote(kind)) {
      rig.call("add", "ann", "z");

      assertEquals(List.of("abc3", "z1"), rig.call("all", "ann"));
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {FadedHeap.class, DrainingAndSkippingHeap.class, DrainingAndSortingHeap.class})
  void aSaveThatChangesItsInstanceHidesNoLoss(Class<?> next) {
    assertEquals("null [b1, abc3, z1]", afterUpgrade(KeepingHeap.class, next, "b", "abc"));
  }

  static final class KeepingHeap extends Keeping implements HeapState<Page> {}

  static final class UnstarringHeap extends Unstarring implements HeapState<Page> {}

  /** The last of those versions, on a node that has had them all. */
  private static Service lastOf(Class<?>... versions) {
    List<BoundService> code = Stream.of(versions).map(Services::bind).toList();
    BoundService last = code.get(code.size() - 1);
    return last.usesStore()
        ? new NamedService(last, code.size())
        : new Versions(
            LongStream.rangeClosed(1, code.size()).boxed().toList(),
            code.size(),
            version -> code.get((int) version - 1),
            () -> {});
  }

  private static HeapRig withOneNote(Class<?> first) {
    HeapRig rig = new HeapRig(Services.bind(first), lastOf(first));
    rig.call("add", "ann", "abc");
    return rig;
  }

  @Test
  void aNewVersionThatLosesAKeysValuesChangesItOnlyIfItSaysSo() {
    try (HeapRig rig = withOneNote(KeepingKeys.class)) {
      rig.restartAll(lastOf(KeepingKeys.class, UnstarringKeys.class));
      String answer = String.valueOf(rig.call("add", "ann", "d"));
      assertTrue(answer.contains("stored values of notes.stars"), answer);
      rig.restartAll(lastOf(KeepingKeys.class));
      assertEquals(List.of("abc3"), rig.call("all", "ann"));

      rig.restartAll(lastOf(KeepingKeys.class, UnstarringKeys.class, MigratingKeys.class));
      rig.call("add", "ann", "d");
      assertEquals(List.of("abc1", "d1"), rig.call("all", "ann"));
    }
  }

  @Test
  void aWriteWhoseOrderLoadLosesIsDropped() {
    try (HeapRig rig = withOneNote(SortingKeys.class)) {
      String answer = String.valueOf(rig.call("add", "ann", "a"));

      assertTrue(answer.contains("load changes the order of notes"), answer);
      assertEquals(List.of("abc3"), rig.call("all", "ann"));
    }
  }

  @Test
  void aNewVersionThatSortsDoesNotSaveThatOrder() {
    try (HeapRig rig = withOneNote(KeepingKeys.class)) {
      rig.call("add", "ann", "a");
      rig.restartAll(lastOf(KeepingKeys.class, SortingKeys.class));
      String answer = String.valueOf(rig.call("add", "ann", "z"));
      assertTrue(answer.contains("stored values of notes,"), answer);
      rig.restartAll(lastOf(KeepingKeys.class));

      assertEquals(List.of("abc3", "a1"), rig.call("all", "ann"));
    }
  }

  @Test
  void aListOfAHashTableMayComeBackInAnotherOrder() {
    try (HeapRig rig = withOneNote(Hashing.class)) {
      List.of("pear", "fig", "plum").forEach(note -> rig.call("add", "ann", note));
      rig.restartAll(lastOf(Hashing.class, Hashing.class));
      rig.call("add", "ann", "lime");

      assertEquals(List.of("abc", "pear", "fig", "plum", "lime"), rig.call("all", "ann"));
    }
  }

  @Test
  void aFilledFieldAndALaterTimeAreNoLoss() {
    try (HeapRig rig = withOneNote(KeepingKeys.class)) {
      rig.restartAll(lastOf(KeepingKeys.class, TitlingKeys.class));
      rig.call("add", "ann", "d");

      assertEquals(List.of("abc3", "d1"), rig.call("all", "ann"));
    }
  }

  @Test
  void aHeapStaysOnItsVersionIfTheNextLosesValues() {
    try (HeapRig rig = withOneNote(KeepingHeap.class)) {
      rig.restartAll(lastOf(KeepingHeap.class, UnstarringHeap.class));
      assertEquals(List.of("abc3"), rig.call("all", "ann"));
      assertTrue(rig.alarms.toString().contains("notes.stars"), rig.alarms.toString());

      rig.restartAll(lastOf(KeepingHeap.class, UnstarringHeap.class, KeepingHeap.class));
      assertEquals(List.of("abc3"), rig.call("all", "ann"));
    }
  }

  @Test
  void aNewVersionWhoseSaveEmptiesTheStateErasesNothing() {
    assertEquals("null [abc3, z1]", afterUpgrade(KeepingHeap.class, DrainingHeap.class, "abc"));

    try (HeapRig rig = withOneNote(KeepingKeys.class)) {
      rig.restartAll(lastOf(KeepingKeys.class, DrainingKeys.class));
      assertNull(rig.call("add", "ann", "d"));
      assertEquals(List.of("abc3", "d1"), rig.call("all", "ann"));
      rig.restartAll(lastOf(KeepingKeys.class));
      assertEquals(List.of("abc3", "d1"), rig.call("all", "ann"));
    }
  }

  @Test
  void aNodeThatLacksTheVersionOfAHeapLeavesItToTheOthers() {
    try (HeapRig rig = withOneNote(KeepingHeap.class)) {
      Service both = lastOf(KeepingHeap.class, ThrowingHeap.class);
      rig.restartAll(both);
      BoundService only = Services.bind(ThrowingHeap.class);
      rig.nodes.get(0).wipe();
      rig.start(0, new Versions(List.of(2L), 2, version -> only, () -> {}));
      rig.run(10);
      rig.awaitWhole();
      rig.nodes.get(1).kill();
      rig.nodes.get(2).kill();
      rig.run(4);
      assertEquals(0, rig.primary());
      rig.start(1, both);
      rig.start(2, both);
      rig.run(10);

      assertEquals(List.of("abc3"), rig.call("all", "ann"));
      assertTrue(rig.status().warnings().toString().contains("[0], stay on an earlier version"));
    }
  }

  static final class ThrowingHeap extends Keeping implements HeapState<Page> {
    @Override
    public void load(Page saved) {
      throw new IllegalStateException("a slip");
    }
  }

  static final class GreedyHeap extends Keeping implements HeapState<Page> {
    @Override
    public void load(Page saved) {
      throw new OutOfMemoryError("Java heap space");
    }
  }

  @Test
  void aLoadThatHasFilledANodesHeapIsNotTriedThereAgain() {
    try (HeapRig rig = withOneNote(KeepingHeap.class)) {
      rig.restartAll(lastOf(KeepingHeap.class, GreedyHeap.class));
      for (int terms = 0; terms < 6; terms++) {
        Machine primary = rig.nodes.get(rig.primary());
        rig.world.cut(
            List.of(primary),
            rig.world.machines().stream().filter(each -> !each.equals(primary)).toList());
        rig.run(3);
        rig.world.heal();
        rig.run(5);
        rig.awaitWhole();
        assertEquals(List.of("abc3"), rig.call("all", "ann"));
      }

      long tries = rig.alarms.stream().filter(alarm -> alarm.contains("stays on")).count();
      assertTrue(tries >= 1 && tries <= 3, tries + " tries");
    }
  }

  @Test
  void aNodeWhoseHeapWasFilledServesBeforeItTriesAnotherPartition() {
    Service first = lastOf(KeepingHeap.class);
    try (HeapRig rig = new HeapRig(Services.bind(KeepingHeap.class), first, 24, 3)) {
      List<String> keys = LongStream.range(0, 100).mapToObj(each -> "k" + each).toList();
      keys.forEach(key -> rig.call("add", key, "abc"));
      rig.restartAll(lastOf(KeepingHeap.class, GreedyHeap.class));
      keys.forEach(key -> assertNull(rig.call("add", key, "d")));
      int tries = rig.alarms.size();
      assertTrue(tries <= 6, tries + " tries, though each node runs two at a time");

      rig.run(30);
      keys.forEach(key -> assertNull(rig.call("add", key, "e")));
      assertTrue(rig.alarms.size() > tries);
    }
  }

  @Test
  void withNoOtherVersionAMessageWithAnUnknownFieldFailsAndDoesNotWait() {
    try (HeapRig rig = rigOf(Moving.class)) {
      rig.call("move", "ann", withLaterField(), "later");
      rig.run(5);

      assertEquals(new LaterCalls(0, 0, 1, 0), rig.status().laterCalls());
    }
  }
}
