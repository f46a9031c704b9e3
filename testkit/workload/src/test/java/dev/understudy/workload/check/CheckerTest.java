package dev.understudy.workload.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.workload.history.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckerTest {
  private static final Invariants NONE = new Invariants() {};

  @TempDir Path directory;

  public interface Counter {
    @Write
    void add(@Key long name, long amount);

    @Read
    long get(@Key long name);
  }

  public static class HeapCounter implements Counter, HeapState<Map<Long, Long>> {
    private Map<Long, Long> sums = new TreeMap<>();

    @Override
    public void add(long name, long amount) {
      if (amount < 0) {
        throw new IllegalArgumentException("negative");
      }
      sums.merge(name, amount, Long::sum);
    }

    @Override
    public long get(long name) {
      return sums.getOrDefault(name, 0L);
    }

    @Override
    public Map<Long, Long> save() {
      return sums;
    }

    @Override
    public void load(Map<Long, Long> saved) {
      sums = new TreeMap<>(saved);
    }
  }

  /** Adds the time in place of 0. */
  public static final class Stamps extends HeapCounter {
    private final Clock clock;

    public Stamps(Clock clock) {
      this.clock = clock;
    }

    @Override
    public void add(long name, long amount) {
      super.add(name, amount == 0 ? clock.millis() : amount);
    }
  }

  /** Has its calls dropped where the sum would be negative, or is 13. */
  public static final class Guarded extends HeapCounter {
    @Override
    public void add(long name, long amount) {
      if (super.get(name) + amount < 0) {
        throw new AssertionError("overdrawn");
      }
      super.add(name, Math.abs(amount));
    }

    @Override
    public long get(long name) {
      if (super.get(name) == 13) {
        throw new AssertionError("unlucky");
      }
      return super.get(name);
    }
  }

  /** Stores the system's time in place of the amount, as a service on a store may. */
  public static final class SystemStamps implements Counter {
    private final Store store;

    public SystemStamps(Store store) {
      this.store = store;
    }

    @Override
    public void add(long name, long amount) {
      store
          .rows("times")
          .put(Rows.key(name), ByteBuffer.allocate(8).putLong(System.currentTimeMillis()).array());
    }

    @Override
    public long get(long name) {
      byte[] row = store.rows("times").get(Rows.key(name));
      return row == null ? 0 : ByteBuffer.wrap(row).getLong();
    }
  }

  @Test
  void anOrderInWhichACallWouldBeDroppedIsOnlyNotTheOne() throws IOException {
    Verdict verdict =
        check(
            Guarded.class,
            NONE,
            line("a", "add", "-5", 0, 10, "'ok'"),
            line("b", "add", "13", 1, 11, "'ok'"),
            line("c", "get", "", 2, 12, "'ok', 'result': 18"));
    assertEquals(List.of(), verdict.findings());
  }

  @Test
  void theSystemsTimeInARowIsNotBlamedOnTheCluster() throws IOException {
    Verdict verdict =
        check(
            SystemStamps.class,
            NONE,
            line("a", "add", "1", 0, 10, "'ok'"),
            line("b", "get", "", 20, 30, "'ok', 'result': 1700000000000"));
    assertFalse(verdict.findings().stream().anyMatch(Finding::certain));
    assertTrue(verdict.findings().get(0).message().contains("the system's time"));
  }

  @Test
  void aKeyOfThatServiceWhoseCallsNeverTookTheTimeIsStillJudged() throws IOException {
    Verdict verdict =
        check(SystemStamps.class, NONE, line("b", "get", "", 20, 30, "'ok', 'result': 7"));
    assertTrue(verdict.findings().get(0).certain());
  }

  public record Figures(double mean, List<Float> ends, String note) {}

  public interface Statistics {
    @Read
    Figures of(@Key long name);
  }

  public static final class NoSamples implements Statistics {
    public NoSamples(Store unused) {}

    @Override
    public Figures of(long name) {
      return new Figures(Double.NaN, List.of(Float.NEGATIVE_INFINITY), "NaN");
    }
  }

  private static String line(
      String id, String op, String args, int start, int end, String outcome) {
    return "{'client': 1, 'id': '%s', 'op': '%s', 'key': '7', 'args': [%s], 'start_ns': %d, 'end_ns': %d, 'outcome': %s}"
        .formatted(id, op, args, start, end, outcome)
        .replace('\'', '"');
  }

  private Verdict check(Class<?> service, Invariants invariants, String... lines)
      throws IOException {
    return Checker.checkFile(
        Files.write(directory.resolve("history"), List.of(lines)), service, Map.of(), invariants);
  }

  private boolean counts(String outcomeOfAdd, int... reads) throws IOException {
    List<String> lines = new ArrayList<>(List.of(line("a", "add", "5", 0, 10, outcomeOfAdd)));
    for (int read : reads) {
      lines.add(
          line("", "get", "", 20 * lines.size(), 20 * lines.size() + 5, "'ok', 'result': " + read));
    }
    return decided(check(HeapCounter.class, NONE, lines.toArray(String[]::new)));
  }

  /** True if it is ok, and false if a promise is certainly broken. */
  private static boolean decided(Verdict verdict) {
    assertEquals(verdict.violations().isEmpty(), verdict.ok(), verdict.toText());
    return verdict.ok();
  }

  @Test
  void aWrittenKeyWhoseLastReadGotNoAnswerIsNotOk() throws IOException {
    String write = line("a", "add", "5", 0, 10, "'ok', 'result': null");
    String unanswered = line("", "get", "", 20, 30, "'unknown'");
    Verdict unread = check(HeapCounter.class, NONE, write, unanswered);
    assertFalse(unread.ok());
    assertEquals(List.of(), unread.violations());
    assertEquals(1, unread.unreadKeys());

    String answered = line("", "get", "", 40, 50, "'ok', 'result': 5");
    assertTrue(check(HeapCounter.class, NONE, write, unanswered, answered).ok());
  }

  @Test
  void aLossIsCertainUnlessAWriteUsedItsTime() throws IOException {
    String read = line("", "get", "", 20, 30, "'ok', 'result': 1234");
    Verdict plain =
        check(Stamps.class, NONE, line("a", "add", "5", 0, 10, "'ok', 'result': null"), read);
    assertEquals(1, plain.violations().size(), plain.toText());

    Verdict stamped =
        check(Stamps.class, NONE, line("a", "add", "0", 0, 10, "'ok', 'result': null"), read);
    assertEquals(List.of(), stamped.violations());
    assertEquals(1, stamped.undecidedKeys());
    assertFalse(stamped.ok());
  }

  @Test
  void numbersThatJsonHoldsAsTextAreNumbers() throws IOException {
    String right = "'ok', 'result': {'mean': 'NaN', 'ends': ['-Infinity'], 'note': 'NaN'}";
    assertTrue(decided(check(NoSamples.class, NONE, line("", "of", "", 0, 1, right))));
    assertFalse(
        decided(check(NoSamples.class, NONE, line("", "of", "", 0, 1, right.replace("-I", "I")))));
  }

  @Test
  void anyServiceIsItsOwnModel() throws IOException {
    assertTrue(counts("'ok', 'result': null", 5, 5));
    assertFalse(counts("'ok', 'result': null", 0, 0), "lost");
    assertFalse(counts("'ok', 'result': null", 0, 5), "stale");
    assertFalse(counts("'ok', 'result': null", 10), "doubled");
  }

  @Test
  void anUnknownWriteTakesEffectLateOrNeverButOnce() throws IOException {
    assertTrue(counts("'unknown'", 0, 0));
    assertTrue(counts("'unknown'", 0, 5));
    assertFalse(counts("'unknown'", 5, 0));
    assertFalse(counts("'unknown'", 10));
    assertFalse(counts("'refused'", 5));
  }

  @Test
  void anExceptionIsAResult() throws IOException {
    String threw = "'ok', 'error': 'java.lang.IllegalArgumentException: negative'";
    assertTrue(check(HeapCounter.class, NONE, line("a", "add", "-1", 0, 1, threw)).ok());
    assertFalse(decided(check(HeapCounter.class, NONE, line("a", "add", "1", 0, 1, threw))));
  }

  @Test
  void aServiceCanHaveItsOwnInvariants() throws IOException {
    Invariants once =
        new Invariants() {
          @Override
          public List<String> violations(String key, List<Request> requests) {
            return requests.size() > 1 ? List.of("asked twice") : List.of();
          }
        };
    String read = line("", "get", "", 0, 1, "'ok', 'result': 0");
    assertEquals(
        List.of("invariant of 7: asked twice"),
        check(HeapCounter.class, once, read, read).violations());
  }

  @Test
  void linesWithOneIdAreOneWrite() throws IOException {
    String first = line("a", "append", "'hi'", 0, 10, "'ok', 'result': 1");
    assertTrue(
        check(
                StoredInbox.class,
                NONE,
                first,
                line("a", "append", "'hi'", 20, 30, "'ok', 'result': 1"))
            .ok());
    Verdict doubled =
        check(
            StoredInbox.class,
            NONE,
            first,
            line("a", "append", "'hi'", 20, 30, "'ok', 'result': 2"));
    assertTrue(doubled.violations().get(0).startsWith("P3"), doubled.toText());
  }

  @Test
  void aFileNamesItsKeep() throws IOException {
    String[] lines = {
      line("a", "append", "'x'", 0, 1, "'ok', 'result': 1"),
      line("b", "append", "'y'", 2, 3, "'ok', 'result': 2"),
      line("", "unread", "", 4, 5, "'ok', 'result': 1")
    };
    assertFalse(decided(check(StoredInbox.class, NONE, lines)));
    lines[0] = line("a", "append", "'x'", 0, 1, "'ok', 'result': 1, 'settings': {'keep': '1'}");
    assertTrue(check(StoredInbox.class, NONE, lines).ok());
  }

  @Test
  void aBadLineIsRefusedByNumber() {
    String good = line("a", "append", "'hi'", 0, 10, "'ok', 'result': 1");
    for (String bad :
        List.of(
            "{",
            "[]",
            good + good,
            good.replace("append", "apend"),
            good.replace("\"hi\"", ""),
            good.replace("10", "-1"),
            good.replace("\"ok\"", "\"fine\""),
            good.replace("\"result\": 1", "\"result\": \"one\""))) {
      String message =
          assertThrows(
                  IllegalArgumentException.class,
                  () -> check(StoredInbox.class, NONE, "\uFEFF" + good, "", bad))
              .getMessage();
      assertTrue(message.contains("line 3"), message);
    }
  }
}
