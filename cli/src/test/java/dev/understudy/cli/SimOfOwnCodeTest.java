package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What only a process of its own shows of {@code sim}: its heap, its JDK and its class paths. */
class SimOfOwnCodeTest {
  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.util.*;
      interface Sums { @Write long add(@Key String key, long amount); }
      interface Marks { @Write long mark(@Key String key); }
      public class Impl implements Sums, KeyState<Long> {
        long sum;
        public long add(String key, long amount) { ADD; return sum += amount; }
        public Long save() { return sum; }
        public void load(Long saved) { sum = saved; }
        public static class NAME implements Marks, KeyState<TYPE> {
          public long mark(String key) { return 0; }
          public TYPE save() { return TYPE.valueOf("1"); }
          public void load(TYPE saved) {}
        }
      }
      """;

  @TempDir private Path scratch;

  private Path build(String add, String second, String type) throws IOException {
    return Run.compile(
        scratch, SOURCE.replace("ADD", add).replace("NAME", second).replace("TYPE", type));
  }

  private Path scenario() throws IOException {
    return Files.writeString(
        scratch.resolve("small.toml"),
        """
        fleet = { nodes = 3, managers = 1, partitions = 1 }
        workload = { users = 3, clients = 1, rate = 20, duration = "1s" }
        """);
  }

  @Test
  void anUpgradeFindsTheEarlierClassOfARenamedService() throws Exception {
    Run.start(
            scratch,
            "sim",
            scenario(),
            "--service=Impl,Impl$Later",
            "--classpath",
            build("", "Later", "String"),
            "--upgrade-from",
            build("", "Earlier", "Long"))
        .refuses(2, "the new version would be refused");
  }

  @Test
  void aCallThatFillsTheHeapFailsItsSeed() throws Exception {
    Path hoarding =
        build(
            "for (var all = new ArrayList<long[]>(); sum == 0; ) all.add(new long[999])",
            "A",
            "Long");

    String said =
        Run.inShell(
                "exec \"$1\" -Xmx1g \"${@:2}\"",
                scratch,
                "sim",
                scenario(),
                "--explore",
                "--seeds=1",
                "--out",
                scratch,
                "--service=Impl",
                "--classpath",
                hoarding)
            .exits(1);

    assertTrue(said.contains("add has not returned"), said);
    assertTrue(Files.exists(scratch.resolve("seed-1.toml")));
  }

  @Test
  void aFailureThatGoesByAnImmutableSetReplaysAndAnotherRunIsToldApart() throws Exception {
    String failing =
        """
        var order = Set.copyOf(java.util.stream.IntStream.range(0, 999).boxed().toList());
        throw new AssertionError("first " + order.iterator().next())""";
    Path same = build("if (sum == 0) { " + failing + "; }", "A", "Long");
    Path saved = scratch.resolve("seed-1.toml");

    String found =
        sim(same, scenario(), "--explore", "--seeds=1", "--shrink=0", "--out=" + scratch).exits(1);
    String replayed = sim(same, saved, "--seed=1").ends();
    String mended = sim(build("", "A", "Long"), saved, "--seed=1").ends();

    assertEquals(firstIn(found), firstIn(replayed));
    assertFalse(replayed.contains("not the run that was saved"), replayed);
    assertTrue(mended.contains("not the run that was saved"), mended);
  }

  @Test
  void enumsHaveOneHashInEveryRunAndOtherObjectsTheirOwn() throws Exception {
    String hashing =
        """
        enum Kind { LETTER }
        var hashes = new HashSet<Integer>();
        for (int i = 0; i < 9; i++) hashes.add(new Object().hashCode());
        if (hashes.size() == 1
            || Kind.LETTER.hashCode() != "LETTER".hashCode()
            || java.time.Month.MAY.hashCode() != "MAY".hashCode()) throw new AssertionError()""";

    sim(build(hashing, "A", "Long"), scenario()).exits(0);
  }

  private static int firstIn(String said) {
    return Integer.parseInt(said.replaceFirst("(?s).*?Error: first ([0-9]+).*", "$1"));
  }

  private Run sim(Path classes, Path file, String... more) throws IOException {
    Stream<Object> usual = Stream.of("sim", file, "--service=Impl", "--classpath", classes);
    return Run.start(scratch, Stream.concat(usual, Stream.of(more)).toArray());
  }
}
