package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Write;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hash table whose keys all share a bucket loads in another order, and is no queue. */
class LoadedOrderTest {
  interface Notes {
    @Write
    void add(@Key String user);
  }

  record Row(String user, int number) {}

  /** {@code computeIfAbsent} puts a key at the head of its bucket. */
  static class Table implements Notes, HeapState<List<Row>> {
    final Map<String, List<Integer>> numbers = new HashMap<>();

    List<Integer> of(String user) {
      return numbers.computeIfAbsent(user, any -> new ArrayList<>());
    }

    @Override
    public void add(String user) {
      of(user).add(of(user).size());
    }

    @Override
    public List<Row> save() {
      List<Row> rows = new ArrayList<>();
      numbers.forEach((user, all) -> all.forEach(number -> rows.add(new Row(user, number))));
      return rows;
    }

    @Override
    public void load(List<Row> rows) {
      rows.forEach(row -> of(row.user).add(row.number));
    }
  }

  /** Its keys are the first letters. */
  static final class ByInitial implements Notes, HeapState<List<String>> {
    private final Map<Character, List<String>> names = new HashMap<>();

    private void put(String name) {
      names.computeIfAbsent(name.charAt(0), any -> new ArrayList<>()).add(name);
    }

    @Override
    public void add(String user) {
      put(user + save().size() + "x");
    }

    @Override
    public List<String> save() {
      return names.values().stream().flatMap(List::stream).toList();
    }

    @Override
    public void load(List<String> saved) {
      saved.forEach(this::put);
    }
  }

  /** It needs each user's rows in order, and the users in any. */
  static final class Strict extends Table {
    @Override
    public void load(List<Row> rows) {
      for (Row row : rows) {
        if (of(row.user).size() != row.number) {
          throw new IllegalStateException("a row is out of order");
        }
        add(row.user);
      }
    }
  }

  /** Saves each user's texts with their positions, and loads them in the order given. */
  static class Numbering implements Notes, HeapState<List<Numbering.Line>> {
    record Line(String user, int position, String text) {}

    private final Map<String, List<String>> texts = new HashMap<>();

    List<String> of(String user) {
      return texts.computeIfAbsent(user, any -> new ArrayList<>());
    }

    @Override
    public void add(String user) {
      of(user).add("text " + of(user).size());
    }

    @Override
    public List<Line> save() {
      List<Line> lines = new ArrayList<>();
      texts.forEach(
          (user, all) -> all.forEach(text -> lines.add(new Line(user, all.indexOf(text), text))));
      return lines;
    }

    @Override
    public void load(List<Line> lines) {
      lines.forEach(line -> of(line.user).add(line.text));
    }
  }

  static final class NumberingBackwards extends Numbering {
    @Override
    public void load(List<Line> lines) {
      lines.forEach(line -> of(line.user()).add(0, line.text()));
    }
  }

  static class Backwards implements Notes, HeapState<List<String>> {
    private final ArrayDeque<String> queue = new ArrayDeque<>();

    @Override
    public void add(String user) {
      queue.addLast(user);
    }

    @Override
    public List<String> save() {
      return new ArrayList<>(queue);
    }

    @Override
    public void load(List<String> users) {
      users.forEach(queue::addFirst);
    }
  }

  /** Stands for a load that would loop for ever, as one does that waits for a row's parent. */
  static final class Picky extends Backwards {
    @Override
    public void load(List<String> users) {
      if (!List.of("a", "b", "c", "d").containsAll(users)) {
        throw new LinkageError("an item that was never saved");
      }
      super.load(users);
    }
  }

  static final class NotToBeSaved extends Backwards {
    @Override
    public List<String> save() {
      throw new LinkageError("saved");
    }
  }

  /** A table of queues, each of which loads backwards. */
  static final class QueuesBackwards extends Table {
    @Override
    public void load(List<Row> rows) {
      rows.forEach(row -> of(row.user).add(0, row.number));
    }
  }

  /** Its keys share a bucket, whatever they are. */
  static final class ByConstant implements Notes, HeapState<Map<String, List<ByConstant.Entry>>> {
    enum Currency {
      EUR,
      USD
    }

    record Entry(Currency currency) {
      @Override
      public boolean equals(Object other) {
        return other instanceof Entry entry && entry.currency == currency;
      }

      @Override
      public int hashCode() {
        return 0;
      }
    }

    private final Map<String, Map<Entry, Integer>> tables = new HashMap<>();

    private void put(String user, Entry entry) {
      tables.computeIfAbsent(user, any -> new HashMap<>()).merge(entry, 1, Integer::sum);
    }

    @Override
    public void add(String user) {
      put(user, new Entry(Currency.EUR));
      put(user, new Entry(Currency.USD));
    }

    @Override
    public Map<String, List<Entry>> save() {
      Map<String, List<Entry>> saved = new HashMap<>();
      tables.forEach((user, table) -> saved.put(user, List.copyOf(table.keySet())));
      return saved;
    }

    @Override
    public void load(Map<String, List<Entry>> saved) {
      saved.forEach((user, entries) -> entries.forEach(entry -> put(user, entry)));
    }
  }

  /** Each letter is a user. 1, A, Q, a and q share a bucket. */
  private static VersionedMachine written(Class<?> code, String users) {
    BoundService service = Services.bind(code);
    VersionedMachine machine = Versions.of(service).open(BindingTest.NO_STORE);
    for (String user : users.split("", 0)) {
      machine.write(service.contract().method("add").encode(user), 0, 0);
    }
    return machine;
  }

  /** What a replica makes of a primary whose lists all have another order than its own. */
  private static Likeness ofAnotherOrder(Class<?> code, String users) throws IOException {
    assertFalse(loaded(code, saved(written(code, users))).hasLoadedOtherContent());
    VersionedMachine machine = written(code, users);
    List<Integer> own = machine.sample().orders();
    return machine.compareOrders(own, own.stream().map(order -> order + 1).toList());
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Backwards.class,
        QueuesBackwards.class,
        NumberingBackwards.class,
        Table.class,
        ByConstant.class
      })
  void aLoadedStateHasTheOrderThatWasSaved(Class<?> code) throws IOException {
    VersionedMachine first = written(code, "aaqqqbcc1");

    assertEquals(first.sample(), loaded(code, saved(first)).sample());
  }

  private static byte[] saved(VersionedMachine machine) throws IOException {
    ByteArrayOutputStream saved = new ByteArrayOutputStream();
    machine.save(new DataOutputStream(saved));
    return saved.toByteArray();
  }

  private static VersionedMachine loaded(Class<?> code, byte[] saved) throws IOException {
    VersionedMachine machine = Versions.of(Services.bind(code)).open(BindingTest.NO_STORE);
    machine.load(new DataInputStream(new ByteArrayInputStream(saved)));
    return machine;
  }

  @Test
  void soHasTheCheckpointThatIsMadeOfACopyAtOnce() throws IOException {
    byte[] copy = saved(written(Backwards.class, "abc"));

    assertArrayEquals(copy, saved(loaded(Backwards.class, copy)));
  }

  /** A load holds up the worker, which all partitions share, and a save may be slow. */
  @Test
  void theLoadItselfSavesNothing() throws IOException {
    byte[] checkpoint = saved(written(Backwards.class, "abc"));

    assertDoesNotThrow(() -> loaded(NotToBeSaved.class, checkpoint));
  }

  @Test
  void loadIsGivenOnlyItemsThatWereSaved() throws IOException {
    assertEquals(Likeness.OTHER_ORDER, ofAnotherOrder(Picky.class, "abcd"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"aq", "aaq", "aaqq", "aaaaaaqqqqqq", "1AQaq"})
  void aHashTableIsTheSame(String users) throws IOException {
    assertEquals(Likeness.SAME, ofAnotherOrder(Table.class, users));
  }

  @ParameterizedTest
  @ValueSource(classes = {Strict.class, Numbering.class})
  void soIsOneWhoseRowsCannotBeLoadedBackwards(Class<?> code) throws IOException {
    assertEquals(Likeness.SAME, ofAnotherOrder(code, "aaqqbcd"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"aaq", "aaqq", "aaaaqqqq"})
  void soIsOneWhoseKeysAreDerivedFromItsRows(String users) throws IOException {
    assertEquals(Likeness.SAME, ofAnotherOrder(ByInitial.class, users));
  }

  @Test
  void oneWithConstantsForKeysIsTheSame() throws IOException {
    assertEquals(Likeness.SAME, ofAnotherOrder(ByConstant.class, "abcdef"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"abcd", "1AQaq", "aaab"})
  void aQueueDiffers(String users) throws IOException {
    assertEquals(Likeness.OTHER_ORDER, ofAnotherOrder(Backwards.class, users));
  }
}
