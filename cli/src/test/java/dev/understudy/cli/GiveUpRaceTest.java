package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.backup.Reopener;
import dev.understudy.cli.backup.StandbyOperations;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.state.standby.PromotionStakes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the two halves of {@code restore --give-up}, with promotions between them. */
@Timeout(600)
class GiveUpRaceTest {
  @TempDir private Path scratch;

  @Test
  void aSwitchThatBeginsAfterTheCheckLosesNothing() throws Exception {
    OneNode source = new OneNode(scratch, "source");
    OneNode standby = new OneNode(scratch, "standby");
    try {
      source.up().run("call", "append", "ann", "hi").exits(0);
      standby.up().run("standby", "--of", source.address()).exits(0);
      try (Partitions partitions =
          new Partitions(new ClusterOptions().at(standby.address()), Duration.ofMinutes(1))) {
        StandbyOperations operations = new StandbyOperations(partitions);
        PromotionStakes stakes = operations.stakes();
        operations.stopFollowing();
        standby.run("promote", "--yes").refuses(1, "has ended this standby");
        standby.run("promote", "--force", "--yes").refuses(1, "has ended this standby");
        new Reopener(partitions, 1).giveUp(Files.createDirectory(scratch.resolve("rows")), 1);

        // This promotion saw a whole standby, and now waits for one that follows nobody.
        Failure overtaken =
            assertThrows(Failure.class, () -> operations.switchOver(stakes, scratch));
        assertTrue(
            overtaken.getMessage().contains("has ended this standby"), overtaken::getMessage);
      }

      assertEquals(List.of("hi"), source.inbox("ann"), "what the source's callers read");
      standby.run("standby", "--of", source.address()).exits(0);
      standby.run("promote", "--yes").exits(0);
      assertEquals(List.of("hi"), standby.inbox("ann"));
    } finally {
      source.down();
      standby.down();
    }
  }
}
