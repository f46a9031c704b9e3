package dev.understudy.simulation;

import static dev.understudy.simulation.NoteVersions.afterUpgrade;
import static dev.understudy.simulation.NoteVersions.lastOf;
import static dev.understudy.simulation.NoteVersions.withOneNote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Codec;
import dev.understudy.api.Events;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Migrates;
import dev.understudy.api.Outbox;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.protocol.LaterCalls;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.simulation.NoteVersions.Keeping;
import dev.understudy.simulation.NoteVersions.KeepingHeap;
import dev.understudy.simulation.NoteVersions.Note;
import dev.understudy.simulation.NoteVersions.Notes;
import dev.understudy.simulation.NoteVersions.Page;
import dev.understudy.simulation.NoteVersions.Unstarring;
import dev.understudy.simulation.NoteVersions.UnstarringHeap;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No write loses a part of what is stored unnoticed. */
class StateGuardsTest {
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
  void aLoadThatReversesAQueueShowsAtTheSecondWrite() {
    try (HeapRig rig = rigOf(Reversing.class)) {
      rig.call("add", "ann", "a");
      String answer = String.valueOf(rig.call("add", "ann", "b"));
      assertTrue(answer.contains("the order of the state:"), answer);
      rig.restartAll(Services.bind(Reversing.class));

      assertEquals(List.of("a"), rig.call("all", "ann"));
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

  static final class KeepingKeys extends Keeping implements KeyState<Page> {}

  static final class UnstarringKeys extends Unstarring implements KeyState<Page> {}

  @Migrates("notes.stars")
  static final class MigratingKeys extends Unstarring implements KeyState<Page> {}

  static class TitlingKeys extends Keeping implements KeyState<Page> {
    TitlingKeys() {
      title = Optional.of("untitled");
    }

    @Override
    long clockMillis() {
      return super.clockMillis() + 60_000;
    }
  }

  @Migrates("savedMillis")
  static final class MarkedTitlingKeys extends TitlingKeys {}

  @Migrates
  static final class MarkedSortingKeys extends SortingKeys {}

  static class SortingKeys extends Keeping implements KeyState<Page> {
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

  @Migrates
  static final class MarkedFilling extends Filling {}

  static final class FillingAndSorting extends Filling {
    @Override
    public void load(Diary saved) {
      super.load(saved);
      lines.sort(Comparator.comparing(Line::text));
    }
  }

  @Test
  void aFlattenedTableMustKeepItsOrderLikeAnyList() {
    String answers = afterUpgrade(Flattening.class, FlatteningWider.class, "a", "p", "ab");

    assertTrue(answers.contains("stored values of notes,"), answers);
    assertTrue(answers.endsWith("[+a, +p, +ab]"), answers);
  }

  @Test
  void aNotedTimeMustStayLikeAnyValue() {
    String answers = afterUpgrade(Dating.class, DatingLater.class, "a");

    assertTrue(answers.contains("stored values of second,"), answers);
    assertTrue(answers.endsWith("[a]"), answers);
  }

  @Test
  void aDateHidesNoLossInTheRestOfItsText() {
    String answers = afterUpgrade(Dating.class, Cutting.class, "2026-03-01 paid 30 to bob");

    assertTrue(answers.contains("stored values of lines.text,"), answers);
  }

  @Test
  void aFilledFieldHidesNoLostOrder() {
    String sorted = afterUpgrade(Dating.class, FillingAndSorting.class, "c", "a", "b");

    assertTrue(sorted.contains("stored values of lines.text,"), sorted);
  }

  @Test
  void toFillAFieldTakesTheMark() {
    String unmarked = afterUpgrade(Dating.class, Filling.class, "c", "a", "b");
    String marked = afterUpgrade(Dating.class, MarkedFilling.class, "c", "a", "b");

    assertTrue(unmarked.contains("stored values of lines.tries,"), unmarked);
    assertTrue(unmarked.endsWith("[c, a, b]"), unmarked);
    assertEquals("null [c, a, b, z]", marked);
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

  @ParameterizedTest
  @ValueSource(classes = {SortingKeys.class, MarkedSortingKeys.class})
  void aWriteWhoseOrderLoadLosesIsDropped(Class<?> kind) {
    try (HeapRig rig = withOneNote(kind)) {
      String answer = String.valueOf(rig.call("add", "ann", "a"));

      assertTrue(answer.contains("the order of notes.text:"), answer);
      assertEquals(List.of("abc3"), rig.call("all", "ann"));
    }
  }

  @Test
  void aNewVersionThatSortsDoesNotSaveThatOrder() {
    try (HeapRig rig = withOneNote(KeepingKeys.class)) {
      rig.call("add", "ann", "a");
      rig.restartAll(lastOf(KeepingKeys.class, SortingKeys.class));
      String answer = String.valueOf(rig.call("add", "ann", "z"));
      assertTrue(answer.contains("stored values of notes.text,"), answer);
      rig.restartAll(lastOf(KeepingKeys.class));

      assertEquals(List.of("abc3", "a1"), rig.call("all", "ann"));
    }
  }

  @Test
  void aWriteIsDroppedIfItsListOfAHashTableComesBackInAnotherOrder() {
    try (HeapRig rig = withOneNote(Hashing.class)) {
      List.of("pear", "fig").forEach(note -> rig.call("add", "ann", note));
      String answer = String.valueOf(rig.call("add", "ann", "plum"));

      assertTrue(answer.contains("differs once it is loaded"), answer);
      assertEquals(List.of("abc", "pear", "fig"), rig.call("all", "ann"));
    }
  }

  @Test
  void aMarkedVersionMayFillAFieldAndChangeATime() {
    try (HeapRig rig = withOneNote(KeepingKeys.class)) {
      rig.restartAll(lastOf(KeepingKeys.class, MarkedTitlingKeys.class));
      rig.call("add", "ann", "d");

      assertEquals(List.of("abc3", "d1"), rig.call("all", "ann"));
    }
  }

  static final class NeverSaving extends Keeping implements KeyState<Page> {
    @Override
    public Page save() {
      throw new IllegalStateException("not yet written");
    }
  }

  @Test
  void aReadNeedsOnlyLoad() {
    String answers = afterUpgrade(KeepingKeys.class, NeverSaving.class, "abc");

    assertTrue(answers.endsWith("not yet written; it changed nothing [abc3]"), answers);
  }

  @Test
  void theFirstVersionThatAClusterKnowsIsCheckedLikeAnyOther() {
    assertRowsOfOtherCodeAreReadAndKept(KeepingKeys.class, UnstarringKeys.class);
    assertRowsOfOtherCodeAreReadAndKept(KeepingHeap.class, UnstarringHeap.class);
  }

  private static void assertRowsOfOtherCodeAreReadAndKept(Class<?> sound, Class<?> lossy) {
    try (HeapRig rig = withOneNote(sound)) {
      rig.restartAll(lastOf(lossy));
      String answer = String.valueOf(rig.call("add", "ann", "d"));
      assertTrue(answer.contains("stored values of notes.stars"), answer);
      assertEquals(List.of("abc1"), rig.call("all", "ann"));
      rig.restartAll(lastOf(sound));

      assertEquals(List.of("abc3"), rig.call("all", "ann"));
    }
  }

  static final class DrainingAndForgetting extends ChangingSaveTest.Draining
      implements KeyState<Page> {
    @Override
    public void load(Page saved) {
      saved.notes().stream().limit(1).forEach(notes::add);
    }
  }

  @Test
  void aSaveThatEmptiesItsInstanceHidesNoLossOfAWrite() {
    try (HeapRig rig = withOneNote(DrainingAndForgetting.class)) {
      String answer = String.valueOf(rig.call("add", "ann", "d"));

      assertTrue(answer.contains("load does not take all"), answer);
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
