package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What belongs to a key, on real processes. */
class KeyedRowsTest {
  private static final String SOURCE =
      """
      import dev.understudy.api.*;

      interface Drafts {
        @Write void save(@Key String user, String text);
        @Read String draft(@Key String user);
      }

      public class Impl implements Drafts {
        private final Store store;
        public Impl(Store store) { this.store = store; }
        public void save(String user, String text) {
          store.own("drafts").put(Rows.key(1), text.getBytes());
        }
        public String draft(String user) {
          byte[] text = store.own("drafts").get(Rows.key(1));
          return text == null ? "" : new String(text);
        }
      }
      """;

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
        "--partitions=1",
        "--small",
        "--store",
        store,
        "--service=Impl",
        "--classpath",
        classes);
  }

  @ParameterizedTest
  @CsvSource({"memory, disk", "disk, memory"})
  void tablesAreReplayedBackedUpRestoredAndExported(String from, String to) throws Exception {
    Path classes = Run.compile(scratch, SOURCE);
    Path backup = scratch.resolve("backup");
    Path directory = scratch.resolve("first");
    try {
      String address = start(directory, classes, from);
      run("call", "--cluster", address, "save", "ann", "hi");
      run("call", "--cluster", address, "save", "roberta", "hello");
      run("backup", "--cluster", address, "--to", backup);
      run("cluster", "down", "--dir", directory);
      String replayed =
          Run.start(
                  scratch,
                  "replay",
                  "--dir",
                  directory.resolve("node-0"),
                  "--partition=0",
                  "--service=Impl",
                  "--classpath",
                  classes)
              .ends();
      assertTrue(replayed.contains("2 writes agree"), replayed);

      directory = scratch.resolve("second");
      address = start(directory, classes, to);
      run("restore", "--cluster", address, "--from", backup);

      assertEquals("\"hello\"", run("call", "--cluster", address, "draft", "roberta"));
      String rows = run("export", "--cluster", address);
      String ofAnn = "'key':'ann','table':'drafts','row':'AAAAAAAAAAE=','value':'aGk='";
      assertTrue(rows.contains(ofAnn.replace('\'', '"')), rows);
    } finally {
      run("cluster", "down", "--dir", directory);
    }
  }
}
