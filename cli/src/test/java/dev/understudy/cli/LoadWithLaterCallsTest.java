package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load decides keys whose answers depend on messages, timers and the logged time. */
class LoadWithLaterCallsTest {
  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.time.Clock;
      import java.util.*;
      interface Echoes {
        @Write long shout(@Key String key, int loudness);
        @Read long heard(@Key String key);
      }
      public class Impl implements Echoes, KIND<Map<String, Long>> {
        private final Outbox<Echoes> outbox;
        private final Timers<Echoes> timers;
        private final Clock clock;
        private final Map<String, Long> sums = new HashMap<>();
        public Impl(Outbox<Echoes> outbox, Timers<Echoes> timers, Clock clock) {
          this.outbox = outbox; this.timers = timers; this.clock = clock;
        }
        public long shout(String key, int loudness) {
          if (loudness != -7) {
            outbox.send(it -> it.shout(key.replaceFirst("u[0-9]+", "u1"), -7));
            timers.set("echo", clock.instant().plusMillis(20), it -> it.shout(key, -7));
          }
          sums.put(key, heard(key) * 31 % 1_000_003 + clock.millis() % 1000 + (loudness == -7 ? ECHO : 0));
          return heard(key);
        }
        public long heard(String key) { return sums.getOrDefault(key, 0L); }
        public Map<String, Long> save() { return sums; }
        public void load(Map<String, Long> saved) { sums.putAll(saved); }
      }
      """;

  @TempDir private Path scratch;

  private Path compile(String kind, String echo) throws Exception {
    return Run.compile(
        Files.createDirectory(scratch.resolve(echo)),
        SOURCE.replace("KIND", kind).replace("ECHO", echo));
  }

  @ParameterizedTest
  @ValueSource(strings = {"KeyState", "HeapState"})
  void itPassesOnAUsedClusterAndFindsALaterCallThatDiffersFromTheModel(String kind)
      throws Exception {
    Path hosted = compile(kind, "1");
    Path scenario =
        Files.writeString(
            scratch.resolve("load.toml"), "workload = { users = 10, rate = 100, duration = '2s' }");
    OneNode cluster = new OneNode(scratch, "cluster");
    try {
      cluster.up("--service=Impl", "--classpath", hosted);
      String differing =
          cluster
              .run("load", scenario, "--service=Impl", "--classpath", compile(kind, "2"))
              .exits(1);
      assertTrue(differing.contains("the logged order does not explain"), differing);
      cluster.run("load", scenario, "--service=Impl", "--classpath", hosted).exits(0);
    } finally {
      cluster.down();
    }
  }

  private static final String CLUB =
      """
      import dev.understudy.api.*;
      import dev.understudy.workload.load.*;
      interface Club { @Write long join(@Key String key); DECLARED }
      public class Impl implements Club, KeyState<Long> {
        private final Outbox<Club> outbox;
        private long size;
        public Impl(Outbox<Club> outbox) { this.outbox = outbox; }
        public long join(String key) { SENT; return ++size; }
        public void note(String key) {}
        public Long save() { return size; }
        public void load(Long saved) { size = saved; }
      }
      """;

  @Test
  void aCallThatOnlyTheClustersVersionHasStopsNoLoad() throws Exception {
    Path later =
        Run.compile(
            scratch,
            CLUB.replace("DECLARED", "@Write void note(@Key String key);")
                .replace("SENT", "outbox.send(it -> it.note(\"ledger\"))"));
    Path earlier = Run.compile(scratch, CLUB.replace("DECLARED", "").replace("SENT", ""));
    Path scenario =
        Files.writeString(
            scratch.resolve("load.toml"), "workload = { users = 3, rate = 20, duration = '1s' }");
    OneNode cluster = new OneNode(scratch, "cluster");
    try {
      cluster.up("--service=Impl", "--classpath", later);
      cluster.run("load", scenario, "--service=Impl", "--classpath", earlier).exits(0);
    } finally {
      cluster.down();
    }
  }

  @Test
  void aFixedKeyThatAnEarlierLoadHasWrittenIsUndecided() throws Exception {
    Path classes =
        Run.compile(
            scratch,
            """
            import dev.understudy.api.*;
            import dev.understudy.workload.load.*;
            public class Impl implements Club, KeyState<Long> {
              private long size;
              public long join(String key) { return ++size; }
              public Long save() { return size; }
              public void load(Long saved) { size = saved; }
              public static class Team implements Application<Club> {
                public void act(Actor<Club> actor) { actor.service().join("team"); }
              }
            }
            interface Club { @Write long join(@Key String key); }
            """);
    Path scenario =
        Files.writeString(
            scratch.resolve("load.toml"), "workload = { users = 3, rate = 20, duration = '1s' }");
    OneNode cluster = new OneNode(scratch, "cluster");
    try {
      cluster.up("--service=Impl", "--classpath", classes);
      cluster.run("call", "join", "team").exits(0);
      cluster
          .run("load", scenario, "--service=Impl", "--workload=Impl$Team", "--classpath", classes)
          .refuses(1, "may hold earlier data. An empty key");
    } finally {
      cluster.down();
    }
  }
}
