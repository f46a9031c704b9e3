package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store service's new code writes rows long before every node has it. */
class HalfUpgradedBackupTest {
  private static final String SERVICE =
      """
      import dev.understudy.api.*;
      interface Plans { @Write void choose(@Key String key); }
      public class Impl implements Plans {
        public enum Plan { CONSTANTS }
        private final Store store;
        private final Codec<Plan> codec;
        public Impl(Store store, Codec<Plan> codec) { this.store = store; this.codec = codec; }
        public void choose(String key) {
          store.rows(key).put(new byte[0], codec.encode(Plan.values()[Plan.values().length - 1]));
        }
      }
      """;

  @TempDir private Path scratch;

  @Test
  void anOperatorCanDoWithoutThemInARestoreAndASwitch() throws Exception {
    Path first = Run.compile(scratch, SERVICE.replace("CONSTANTS", "FREE"));
    Path second = Run.compile(scratch, SERVICE.replace("CONSTANTS", "FREE, GOLD"));
    Path backup = scratch.resolve("backup");
    OneNode source = new OneNode(scratch, "source", 2);
    OneNode standby = new OneNode(scratch, "standby");
    OneNode restored = new OneNode(scratch, "restored");
    try {
      source.up("--service=Impl", "--classpath", first);
      standby.up("--service=Impl", "--classpath", first);
      standby.run("standby", "--of", source.address()).exits(0);
      source.up("--service=Impl", "--classpath", second);
      Run.start(scratch, "cluster", "restart", "--dir", source.directory, "node:0").exits(0);
      source.run("call", "choose", OneNode.keyIn(0)).exits(0);
      source.run("call", "choose", OneNode.keyIn(1)).exits(0);
      source.run("backup", "--to", backup).exits(0);
      standby.run("standby", "--of", source.address()).exits(0);
      source.down();

      standby.run("promote", "--force", "--yes").refuses(2, "--without-tried-versions");
      standby.run("promote", "--force", "--yes", "--without-tried-versions").exits(0);
      restored.up("--service=Impl", "--classpath", first);
      restored.run("restore", "--from", backup, "--without-tried-versions").exits(0);

      assertEquals(2, standby.run("export").exits(0).lines().count());
      assertEquals(2, restored.run("export").exits(0).lines().count());
    } finally {
      source.down();
      standby.down();
      restored.down();
    }
  }

  @Test
  void itIsNotRestoredOntoAVersionThatCannotReadThem() throws Exception {
    Path first = Run.compile(scratch, SERVICE.replace("CONSTANTS", "FREE"));
    Path second = Run.compile(scratch, SERVICE.replace("CONSTANTS", "FREE, GOLD"));
    Path backup = scratch.resolve("backup");
    OneNode source = new OneNode(scratch, "source", 2);
    OneNode earlier = new OneNode(scratch, "earlier");
    OneNode later = new OneNode(scratch, "later");
    try {
      source.up("--service=Impl", "--classpath", first);
      source.up("--service=Impl", "--classpath", second);
      Run.start(scratch, "cluster", "restart", "--dir", source.directory, "node:0").exits(0);
      source.run("call", "choose", OneNode.keyIn(0)).exits(0);
      source.run("call", "choose", OneNode.keyIn(1)).exits(0);
      source.run("backup", "--to", backup).exits(0);
      assertEquals(2, source.run("backup", "--to", backup, "--json").json().get("kept").asInt());

      earlier.up("--service=Impl", "--classpath", first);
      earlier.run("restore", "--from", backup).refuses(2, "GOLD");
      later.up("--service=Impl", "--classpath", second).run("restore", "--from", backup).exits(0);
      assertEquals(2, later.run("export").exits(0).lines().count());
    } finally {
      source.down();
      earlier.down();
      later.down();
    }
  }
}
