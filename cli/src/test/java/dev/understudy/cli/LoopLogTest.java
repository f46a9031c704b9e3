package dev.understudy.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Environment;
import dev.understudy.runtime.RealEnvironment;
import dev.understudy.runtime.RuntimeOptions;
import dev.understudy.runtime.Security;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** It is here because only this module has the logger that the processes use. */
@Isolated
class LoopLogTest {
  @Test
  void outsideTextCannotStartALineOfItsOwn() {
    PrintStream usual = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try (RealEnvironment env =
        RealEnvironment.start(
            RuntimeOptions.client("test", Security.LOOPBACK, Throwable::printStackTrace))) {
      env.log(Environment.Level.WARN, "refused: x\nALARM: forged");
    } finally {
      System.setErr(usual);
    }
    assertTrue(log.toString(UTF_8).contains("refused: x\\nALARM: forged"), log.toString(UTF_8));
  }
}
