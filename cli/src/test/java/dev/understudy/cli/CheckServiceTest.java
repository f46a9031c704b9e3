package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A service that would drop writes to stored states is refused while the old one still serves. */
class CheckServiceTest {
  private static final String SOUND = "this.sum = sum;";
  private static final String CAPPING = "this.sum = Math.min(sum, 100);";
  private static final String WHOLE_STATE = "@Migrates(wholeState = true)";
  private static final String ANN = "would drop the writes to the key \"ann\"";

  @TempDir private Path scratch;
  private OneNode cluster;
  private OneNode standby;

  @BeforeEach
  void name() {
    cluster = new OneNode(scratch, "cluster");
    standby = new OneNode(scratch, "standby");
  }

  @AfterEach
  void stop() throws Exception {
    cluster.down();
    standby.down();
  }

  private Object[] version(String mark, String kind, String load) throws Exception {
    Path classes = Files.createTempDirectory(scratch, "classes");
    Path file =
        Files.writeString(
            classes.resolve("Impl.java"),
            """
            import dev.understudy.api.*;
            interface Bank { @Write long add(@Key String user, int amount); @Read long sum(@Key String user); }
            %s class Impl implements Bank, %s<Long> {
              long sum;
              public long add(String user, int amount) { return sum += amount; }
              public long sum(String user) { return sum; }
              public Long save() { return sum; }
              public void load(Long sum) { %s }
            }
            """
                .formatted(mark, kind, load));
    assertEquals(
        0, ToolProvider.getSystemJavaCompiler().run(null, null, null, "-g", file.toString()));
    return new Object[] {"--service=Impl", "--classpath=" + classes};
  }

  private static Path classOf(Object[] version) {
    return Path.of(version[1].toString().replace("--classpath=", ""), "Impl.class");
  }

  private Run checkBackup(Object[] version) throws Exception {
    return Run.start(
        scratch, "check-service", "--from", scratch.resolve("backup"), version[0], version[1]);
  }

  @ParameterizedTest
  @CsvSource({"KeyState, the key \"ann\"", "HeapState, partition"})
  void aClusterAndItsBackupAreChecked(String kind, String owner) throws Exception {
    Object[] sound = version("", kind, SOUND);
    Object[] capping = version("", kind, CAPPING);
    cluster.up(sound).run("call", "add", "ann", 500).exits(0);
    cluster.run("backup", "--to", scratch.resolve("backup")).exits(0);

    cluster.run("check-service", capping).refuses(1, "would drop the writes to " + owner);
    checkBackup(capping).refuses(1, "would drop the writes to " + owner);
    assertTrue(checkBackup(sound).exits(0).contains("all 1 stored states"));
    cluster.run("check-service", version("@Migrates", kind, CAPPING)).refuses(1, WHOLE_STATE);
    cluster.run("check-service", version(WHOLE_STATE, kind, CAPPING)).exits(0);
    checkBackup(version(WHOLE_STATE, kind, "this.sum = sum + 1;"))
        .refuses(1, "differs once it is loaded");
  }

  @Test
  void noNodeIsStoppedForIt() throws Exception {
    Object[] first = version("", "KeyState", SOUND);
    Object[] capping = version("", "KeyState", CAPPING);
    cluster.up(first).run("call", "add", "ann", 500).exits(0);
    String started = Files.readString(cluster.directory.resolve("cluster.json"));

    cluster.starting(capping).refuses(1, ANN);
    Files.copy(classOf(capping), classOf(first), StandardCopyOption.REPLACE_EXISTING);
    Run.start(scratch, "cluster", "restart", "--dir", cluster.directory).refuses(1, ANN);

    assertEquals(started, Files.readString(cluster.directory.resolve("cluster.json")));
    assertEquals("501", cluster.run("call", "add", "ann", 1).exits(0));
    cluster.starting(capping[1], "--skip-state-check").exits(0);
  }

  @Test
  void norIsOneStartedThatIsDown() throws Exception {
    Object[] first = version("", "KeyState", SOUND);
    cluster = new OneNode(scratch, "cluster", 3).withReplicas(3);
    cluster.up(first).run("call", "add", "ann", 500).exits(0);
    cluster.kill("node:2");
    cluster.run("call", "add", "ann", 1).exits(0);
    String started = Files.readString(cluster.directory.resolve("cluster.json"));
    Files.copy(
        classOf(version("", "KeyState", CAPPING)),
        classOf(first),
        StandardCopyOption.REPLACE_EXISTING);

    Run.start(scratch, "cluster", "restart", "--dir", cluster.directory).refuses(1, ANN);
    cluster.starting().refuses(1, ANN);

    assertEquals(started, Files.readString(cluster.directory.resolve("cluster.json")));
  }

  @ParameterizedTest
  @CsvSource({"--store=disk", "--store=memory", "--set=streams=1"})
  void aNodeThatNobodyHasCheckedForRefusesToStart(String layout) throws Exception {
    Object[] sound = version("", "KeyState", SOUND);
    Object[] capping = version("", "KeyState", CAPPING);
    cluster.up(sound[0], sound[1], layout).run("call", "add", "ann", 500).exits(0);
    cluster.down();

    cluster.starting(capping).refuses(1, "would drop writes to a stored state");

    cluster.down();
    assertEquals("50", cluster.up(sound).run("call", "add", "--", "ann", -450).exits(0));
    cluster.down();
    assertEquals("51", cluster.up(capping).run("call", "add", "ann", 1).exits(0));
  }

  @Test
  void aLoadThatOutlastsACallIsRefused() throws Exception {
    Object[] slow =
        version(
            "",
            "KeyState",
            "for (long end = System.nanoTime() + 400_000_000; sum == 500 && System.nanoTime() < end; ); "
                + SOUND);
    cluster.up(version("", "KeyState", SOUND)).run("call", "add", "ann", 500).exits(0);

    cluster.run("check-service", slow[0], slow[1], "--call-time=1s").refuses(1, "(call_time)");
    cluster.run("check-service", slow[0], slow[1], "--call-time=1m").exits(0);
    cluster.down();
    cluster.starting(slow[1], "--set=call_time=1s").refuses(1, "(call_time)");
  }

  @ParameterizedTest
  @CsvSource({"restore", "promote"})
  void whatOpensUncheckedRaisesAnAlarm(String how) throws Exception {
    cluster.up(version("", "KeyState", SOUND)).run("call", "add", "ann", 500).exits(0);
    standby.up(version("", "KeyState", CAPPING));
    if (how.equals("restore")) {
      cluster.run("backup", "--to", scratch.resolve("backup")).exits(0);
      standby.run("restore", "--from", scratch.resolve("backup")).exits(0);
    } else {
      standby.run("standby", "--of", cluster.address()).exits(0);
      cluster.down();
      standby.run("promote", "--force", "--yes").exits(0);
    }

    Path log = standby.directory.resolve("logs/node-0.log");
    for (int tries = 0; !Files.readString(log).contains("this jar cannot write to"); tries++) {
      assertTrue(tries < 600, Files.readString(log));
      Thread.sleep(100);
    }
    assertEquals("1", standby.run("call", "add", "bob", 1).exits(0));
    standby.run("call", "sum", "ann").refuses(1, "lose stored values");
  }

  @Test
  void itsStatesOpenAllTheSameIfTheOperatorSaysSo() throws Exception {
    Object[] capping = version("", "KeyState", CAPPING);
    cluster.up(version("", "KeyState", SOUND)).run("call", "add", "ann", 500).exits(0);
    cluster.down();
    cluster.up(capping[1], "--skip-state-check").down();

    assertEquals("1", cluster.up().run("call", "add", "bob", 1).exits(0));
  }

  @Test
  void norIsASource() throws Exception {
    cluster.up(version("", "KeyState", SOUND)).run("call", "add", "ann", 500).exits(0);
    standby.up(version("", "KeyState", CAPPING)).run("standby", "--of", cluster.address()).exits(0);

    standby.run("promote", "--yes").refuses(1, ANN);

    assertEquals("50", cluster.run("call", "add", "--", "ann", -450).exits(0));
    standby.run("promote", "--yes").exits(0);
    assertEquals("51", standby.run("call", "add", "ann", 1).exits(0));
  }

  @Test
  void norForAMarkedHeapServiceThatChangesEveryStateAgain() throws Exception {
    cluster.up(version("", "HeapState", SOUND)).run("call", "add", "ann", 500).exits(0);
    standby
        .up(version(WHOLE_STATE, "HeapState", "this.sum = sum + 1;"))
        .run("standby", "--of", cluster.address())
        .exits(0);

    standby.run("promote", "--yes").refuses(1, "differs once it is loaded");

    assertEquals("501", cluster.run("call", "add", "ann", 1).exits(0));
  }
}
