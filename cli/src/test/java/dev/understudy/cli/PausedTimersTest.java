package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.cli.backup.Interruptions;
import dev.understudy.process.support.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restore to an earlier time or a forced switch does to timers, on real processes. */
class PausedTimersTest {
  /** A fuse sets itself again every 200 ms, so one is always about to fall due. */
  private static final String SOURCE =
      """
      import dev.understudy.api.*;
      import java.time.Clock;
      interface Fuses {
        @Write void burn(@Key String key);
        @Write void snuff(@Key String key);
        @Write void pass(@Key String key, String to);
        @Write void take(@Key String key);
        @Read long burnt(@Key String key);
      }
      public class Impl implements Fuses {
        private final Store store;
        private final Timers<Fuses> timers;
        private final Outbox<Fuses> outbox;
        private final Clock clock;
        public Impl(Store store, Timers<Fuses> timers, Outbox<Fuses> outbox, Clock clock) {
          this.store = store; this.timers = timers; this.outbox = outbox; this.clock = clock;
        }
        public void burn(String key) {
          store.own("burnt").put(Rows.key(0), Rows.key(burnt(key) + 1));
          timers.set("fuse", clock.instant().plusMillis(200), it -> it.burn(key));
        }
        public void snuff(String key) { timers.cancel("fuse"); }
        public void pass(String key, String to) { outbox.send(it -> it.take(to)); }
        public void take(String key) {
          if (burnt(key) == 0) throw new IllegalStateException("not lit");
          burn(key);
        }
        public long burnt(String key) {
          byte[] row = store.own("burnt").get(Rows.key(0));
          return row == null ? 0 : Rows.number(row);
        }
      }
      """;

  @TempDir private Path scratch;

  private static String burnt(OneNode cluster, String key) throws Exception {
    return cluster.run("call", "burnt", key).exits(0);
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    Instant end = Instant.now().plus(Duration.ofMinutes(2));
    while (!condition.call()) {
      assertTrue(Instant.now().isBefore(end));
      Waiting.millis(50);
    }
  }

  private static void awaitPaused(OneNode cluster, int partitions) throws Exception {
    await(
        () ->
            new ObjectMapper()
                    .readTree(cluster.run("status", "--json").exits(0))
                    .get("timers_paused")
                    .asInt()
                == partitions);
  }

  @Test
  void noneFiresUntilTheOperatorResumesThem() throws Exception {
    Path classes = Run.compile(scratch, SOURCE);
    Path backup = scratch.resolve("backup");
    OneNode source = new OneNode(scratch, "source");
    OneNode target = new OneNode(scratch, "target");
    try {
      source.up("--service=Impl", "--classpath", classes);
      source.run("call", "burn", "kept").exits(0);
      source.run("call", "burn", "snuffed").exits(0);
      source.run("call", "pass", "kept", "unlit").exits(0);
      Instant at;
      try (Run archiving = source.run("backup", "--to", backup, "--archive=3600")) {
        Instant began = Instant.now();
        archiving.awaitOutput("archiving");
        await(() -> Interruptions.reach(backup).isAfter(began));
        at = Instant.now();
        await(() -> Interruptions.reach(backup).isAfter(at));
      }
      source.down();

      target
          .up("--service=Impl", "--classpath", classes)
          .run("restore", "--from", backup, "--at", at)
          .exits(0);
      String kept = burnt(target, "kept");
      String snuffed = burnt(target, "snuffed");
      awaitPaused(target, 2);
      target.down();
      target.up();
      target.run("call", "snuff", "snuffed").exits(0);
      // A message that is tried again is no timer, and later ones wait for it.
      target.run("call", "burn", "unlit").exits(0);
      target.run("failed", "--retry").exits(0);
      target.run("call", "pass", "kept", "unlit").exits(0);
      await(() -> burnt(target, "unlit").equals("3"));
      assertEquals(kept, burnt(target, "kept"));

      target.run("resume-timers").exits(0);
      await(() -> !burnt(target, "kept").equals(kept));
      awaitPaused(target, 0);
      assertEquals(snuffed, burnt(target, "snuffed"));
    } finally {
      source.down();
      target.down();
    }
  }

  @Test
  void aForcedSwitchPausesThemUnlessItKnowsTheSourcesTime() throws Exception {
    Path classes = Run.compile(scratch, SOURCE);
    OneNode source = new OneNode(scratch, "source");
    OneNode standby = new OneNode(scratch, "standby");
    try {
      source.up("--service=Impl", "--classpath", classes).run("call", "burn", "lit").exits(0);
      standby.up("--service=Impl", "--classpath", classes);
      standby.run("standby", "--of", source.address()).exits(0);
      await(() -> !standby.run("promote", "--force").exits(0).contains("resume-timers"));
      source.down();
      standby.down();

      standby.up().run("promote", "--force", "--yes").refuses(0, "resume-timers");
      String atTheSwitch = burnt(standby, "lit");
      awaitPaused(standby, 2);
      assertEquals(atTheSwitch, burnt(standby, "lit"));

      standby.run("resume-timers").exits(0);
      await(() -> !burnt(standby, "lit").equals(atTheSwitch));
    } finally {
      source.down();
      standby.down();
    }
  }
}
