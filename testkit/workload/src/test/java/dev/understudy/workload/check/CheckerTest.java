package dev.understudy.workload.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.workload.history.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  public static final class HeapCounter implements Counter, HeapState<Map<Long, Long>> {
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
    return check(HeapCounter.class, NONE, lines.toArray(String[]::new)).ok();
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
    assertFalse(check(HeapCounter.class, NONE, line("a", "add", "1", 0, 1, threw)).ok());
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
    assertFalse(check(StoredInbox.class, NONE, lines).ok());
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
