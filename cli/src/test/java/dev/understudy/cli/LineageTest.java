package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What real processes remember of the code that has run before. */
@Order(0)
class LineageTest {
  @TempDir private Path scratch;

  /** The options that run a version with that mark on its interface, and that codec. */
  private Object[] version(String debugging, String mark, String codec) throws Exception {
    Path classes = Files.createTempDirectory(scratch, "classes");
    Path file =
        Files.writeString(
            classes.resolve("Impl.java"),
            """
            import dev.understudy.api.*;
            %s interface Bank { @Write void pay(@Key String from, String to); }
            record Pay(String from, String to) {}
            record Swapped(String to, String from) {}
            record Impl(Store store %s) implements Bank { public void pay(String from, String to) {} }
            """
                .formatted(mark, codec.isEmpty() ? "" : ", Codec<" + codec + "> rows"));
    assertEquals(
        0, ToolProvider.getSystemJavaCompiler().run(null, null, null, debugging, file.toString()));
    return new Object[] {"--service=Impl", "--classpath=" + classes};
  }

  private static void assertRefused(String reason, OneNode cluster, Object[] version)
      throws Exception {
    cluster.down();
    cluster.starting(version).awaitOutput(reason).exits(1);
    cluster.down();
  }

  @Test
  void aRestoredClusterKnowsACodecThatWasTriedAndWithdrawn() throws Exception {
    OneNode saved = new OneNode(scratch, "saved", 2);
    OneNode restored = new OneNode(scratch, "restored");
    Object[] bare = version("-g", "", "");
    try {
      saved.up(bare);
      for (Object[] tried : new Object[][] {version("-g", "", "Pay"), bare}) {
        saved.kill("node:0");
        saved.up(tried);
      }
      saved.run("backup", "--to", scratch.resolve("backup")).exits(0);
      saved.down();
      restored
          .up(bare)
          .run("restore", "--from", scratch.resolve("backup"))
          .awaitOutput("may have stored {string from, string to}")
          .exits(2);
      restored
          .run("restore", "--from", scratch.resolve("backup"), "--without-tried-versions")
          .exits(0);

      assertRefused("Codec of {string from, string to}", restored, version("-g", "", "Swapped"));
    } finally {
      saved.down();
      restored.down();
    }
  }

  @Test
  void aJarThatWouldBeRefusedStopsNoNode() throws Exception {
    OneNode cluster = new OneNode(scratch, "cluster");
    Object[] first = version("-g", "", "Pay");
    Object[] swapped = version("-g", "", "Swapped");
    String reason = "would refuse a node with this service";
    try {
      cluster.up(first).run("check-service", version("-g", "", "Pay")).exits(0);
      String started = Files.readString(cluster.directory.resolve("cluster.json"));

      cluster.run("check-service", swapped).refuses(1, reason);
      cluster.starting(swapped).refuses(1, reason);
      Files.copy(classOf(swapped), classOf(first), StandardCopyOption.REPLACE_EXISTING);
      Run.start(scratch, "cluster", "restart", "--dir", cluster.directory).refuses(1, reason);

      assertEquals(started, Files.readString(cluster.directory.resolve("cluster.json")));
      cluster.run("call", "pay", "ann", "bob").exits(0);
    } finally {
      cluster.down();
    }
  }

  private static Path classOf(Object[] version) {
    return Path.of(version[1].toString().replace("--classpath=", ""), "Impl.class");
  }

  @Test
  void classesWithoutNamesRunOnButAreReplacedOnlyByAStatement() throws Exception {
    OneNode cluster = new OneNode(scratch, "cluster");
    Object[] nameless = version("-g:none", "", "");
    try {
      cluster.up(nameless);
      assertRefused("@SameParameterOrder", cluster, version("-g", "", ""));
      cluster.up(nameless).down();
      cluster.up(version("-g", "@SameParameterOrder", "")).down();
      cluster.up(version("-g", "", "")).run("call", "pay", "ann", "bob").exits(0);
    } finally {
      cluster.down();
    }
  }
}
