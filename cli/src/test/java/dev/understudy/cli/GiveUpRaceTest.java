package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.backup.Regions;
import dev.understudy.cli.backup.Reopener;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.state.machine.Transition.Seal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the two halves of {@code restore --give-up}, with a switch's seals between them. */
@Timeout(600)
class GiveUpRaceTest {
  @TempDir private Path scratch;

  @Test
  @ExpectedToFail(
      value = "nothing bars a switch between the check and the emptying",
      with = "callers read.*but was: <\\[]>")
  void aSwitchThatBeginsAfterTheCheckLosesNothing() throws Exception {
    OneNode source = new OneNode(scratch, "source");
    OneNode standby = new OneNode(scratch, "standby");
    try {
      source.up().run("call", "append", "ann", "hi").exits(0);
      standby.up().run("standby", "--of", source.address()).exits(0);
      try (Partitions partitions =
          new Partitions(new ClusterOptions().at(standby.address()), Duration.ofMinutes(1))) {
        new Regions(partitions).stopFollowing();
        HalfSwitch.seal(source.address(), Seal.Kind.CLOSE, "");
        HalfSwitch.seal(source.address(), Seal.Kind.FORWARD, standby.address());
        new Reopener(partitions, 1).giveUp(Files.createDirectory(scratch.resolve("rows")), 1);
      }

      assertEquals(List.of("hi"), source.inbox("ann"), "what the source's callers read");
    } finally {
      source.down();
      standby.down();
    }
  }
}
