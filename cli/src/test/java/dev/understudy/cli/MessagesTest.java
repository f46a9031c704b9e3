package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Messages between keys, on real processes. */
@Order(0)
class MessagesTest {
  /** Coins go round for ever, so a backup always meets some on their way. */
  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      interface Relay {
        @Write void deal(@Key int key, int coins);
        @Write void pass(@Key int key, int coin);
        @Write void stop(@Key int key);
        @Write void rest(@Key int key, int coin);
        @Write void order(@Key int key, int other);
        @Write void serve(@Key int key);
        @Read String coins(@Key int key);
      }
      public class Impl implements Relay {
        private final Store store;
        private final Outbox<Relay> outbox;
        public Impl(Store store, Outbox<Relay> outbox) { this.store = store; this.outbox = outbox; }
        private boolean isStopped() { return store.own("stop").get(Rows.key(0)) != null; }
        public void deal(int key, int coins) { for (int coin = 0; coin < coins; coin++) pass(coin, coin); }
        public void pass(int key, int coin) {
          if (isStopped()) outbox.send(it -> it.rest(0, coin));
          else outbox.send(it -> it.pass((key + 1) % 8, coin));
        }
        public void stop(int key) { store.own("stop").put(Rows.key(0), new byte[0]); }
        public void rest(int key, int coin) {
          byte[] times = store.own("coins").get(Rows.key(coin));
          store.own("coins").put(Rows.key(coin), new byte[times == null ? 1 : times.length + 1]);
        }
        public void order(int key, int other) { outbox.send(it -> it.serve(other)); }
        public void serve(int key) {
          rest(key, 0);
          if (!isStopped()) throw new IllegalStateException("<busy>");
        }
        public String coins(int key) {
          StringBuilder times = new StringBuilder();
          store.own("coins").ascend(Rows.key(0), Rows.key(999), (coin, row) -> times.append(row.length) != null);
          return times.toString();
        }
      }
      """;

  private static final int COINS = 60;

  @TempDir private Path scratch;

  private String run(Object... arguments) throws IOException, InterruptedException {
    return Run.start(scratch, arguments).exits(0);
  }

  private String start(Path directory, Path classes, String store) throws Exception {
    return run(
        "cluster",
        "up",
        "--dir",
        directory,
        "--managers=1",
        "--partitions=5",
        "--small",
        "--store",
        store,
        "--service=Impl",
        "--classpath",
        classes);
  }

  private void awaitOutput(String expected, Object... arguments) throws Exception {
    String output = run(arguments);
    for (int tries = 0; tries < 30 && !output.contains(expected); tries++) {
      output = run(arguments);
    }
    assertTrue(output.contains(expected), output);
  }

  private void assertEachCoinComesToRestOnce(String address) throws Exception {
    run("call", "--cluster", address, "stop", 3);
    awaitOutput("\"messages_waiting\":0,", "status", "--cluster", address, "--json");
    awaitOutput('"' + "1".repeat(COINS) + '"', "call", "--cluster", address, "coins", 0);
  }

  @ParameterizedTest
  // Only some backups end in the middle of a delivery, so there are several.
  @CsvSource({
    "disk, memory",
    "memory, disk",
    "disk, disk",
    "memory, memory",
    "disk, memory",
    "memory, disk"
  })
  void aRestoreNeitherLosesNorDoublesOne(String from, String to) throws Exception {
    Path classes = Run.compile(scratch, SOURCE);
    Path backup = scratch.resolve("backup");
    Path directory = scratch.resolve("first");
    try {
      String address = start(directory, classes, from);
      run("call", "--cluster", address, "deal", 0, COINS);
      run("backup", "--cluster", address, "--to", backup);
      run("cluster", "down", "--dir", directory);
      String replayed =
          Run.start(
                  scratch,
                  "replay",
                  "--backup",
                  backup,
                  "--partition=1",
                  "--service=Impl",
                  "--classpath",
                  classes)
              .ends();
      assertTrue(
          replayed.contains("writes agree"),
          replayed.substring(Math.max(0, replayed.length() - 500)));

      directory = scratch.resolve("second");
      address = start(directory, classes, to);
      run("restore", "--cluster", address, "--from", backup);
      assertEachCoinComesToRestOnce(address);
    } finally {
      run("cluster", "down", "--dir", directory);
    }
  }

  @Test
  void aHistoryWithoutItsDeliveriesIsNotCalledWrong() throws Exception {
    String verdict =
        check(
                "{'client':0,'id':'r','op':'coins','key':'0','args':[],'start_ns':1,'end_ns':2,'outcome':'ok','result':'1'}\n")
            .exits(1);
    assertTrue(verdict.contains("undecided: this answer may depend on a message"), verdict);
  }

  @Test
  void aRightOneIsCalledRight() throws Exception {
    check(
            """
            {'client':0,'id':'a','op':'stop','key':'2','args':[],'start_ns':1,'end_ns':2,'outcome':'ok','result':null}
            {'client':0,'id':'b','op':'order','key':'1','args':[2],'start_ns':3,'end_ns':4,'outcome':'ok','result':null}
            {'client':0,'id':'c','op':'coins','key':'2','args':[],'start_ns':5,'end_ns':6,'outcome':'ok','result':'1'}
            """)
        .exits(0);
  }

  @ParameterizedTest
  @CsvSource({"7, 8, 1", "3, 4, 2"})
  void noMessageComesBeforeItIsSentOrTwice(int sentFrom, int sentUntil, int coins)
      throws Exception {
    check(
            """
            {'client':0,'id':'a','op':'stop','key':'2','args':[],'start_ns':1,'end_ns':2,'outcome':'ok','result':null}
            {'client':0,'id':'b','op':'order','key':'1','args':[2],'start_ns':%d,'end_ns':%d,'outcome':'ok','result':null}
            {'client':0,'id':'c','op':'coins','key':'2','args':[],'start_ns':5,'end_ns':6,'outcome':'ok','result':'%d'}
            """
                .formatted(sentFrom, sentUntil, coins))
        .exits(1);
  }

  private Run check(String history) throws IOException {
    Path file = Files.writeString(scratch.resolve("history.jsonl"), history.replace('\'', '"'));
    return Run.start(
        scratch, "check", file, "--service=Impl", "--classpath", Run.compile(scratch, SOURCE));
  }

  @Test
  void anOperatorSeesAFailedOneAndRetriesIt() throws Exception {
    Path directory = scratch.resolve("cluster");
    try {
      String address = start(directory, Run.compile(scratch, SOURCE), "disk");
      run("call", "--cluster", address, "order", 1, 2);
      run("call", "--cluster", address, "order", 1, 4);
      run("call", "--cluster", address, "order", 1, 4);
      run("call", "--cluster", address, "order", 1, 4);
      awaitOutput("\"calls_failed\":4,", "status", "--cluster", address, "--json");
      String line = "'key':'2','from':'1','op':'serve','args':[2],'failure':".replace('\'', '"');
      String listed = run("failed", "--cluster", address, "--key=2");
      assertTrue(listed.contains(line) && listed.contains("<busy>"), listed);
      assertEquals(1, listed.lines().count(), listed);
      assertTrue(run("export", "--cluster", address).contains(listed));

      run("failed", "--cluster", address, "--key=4", "--first", "--discard");
      assertEquals(2, run("failed", "--cluster", address, "--key=4", "--discard").lines().count());
      run("call", "--cluster", address, "stop", 2);
      run("failed", "--cluster", address, "--retry");
      awaitOutput("\"1\"", "call", "--cluster", address, "coins", 2);
      assertEquals("", run("failed", "--cluster", address));
    } finally {
      run("cluster", "down", "--dir", directory);
    }
  }
}
