package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.machine.Position;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SlowArchiveTest implements LogTail.Listener {
  private List<Address> members = List.of();
  private boolean caughtUp;

  @Test
  void anAnswerThatIsStillArrivingIsNotAskedForAgain() {
    try (Story story = new Story(1)) {
      story.client.append("x".repeat(900_000));
      members = List.of(story.node(story.primary()).address());
      Machine archiver = story.world.add("archiver");
      archiver.limitNetwork(1);
      Environment env = archiver.start();
      Switchboard switchboard = new Switchboard(env, 0, Member.NOBODY);
      env.schedule(0, () -> LogTail.start(env, switchboard, List.of(Position.EMPTY), this));

      story.run(ofSeconds(20));

      assertEquals(
          1, story.count(Seen.sent(LogMessage.Found.class, found -> !found.runs().isEmpty())));
      assertTrue(caughtUp);
    }
  }

  @Override
  public void locate(int partition, Consumer<List<Address>> then) {
    then.accept(members);
  }

  @Override
  public void onEntries(int partition, Entries run, byte[] schema) {}

  @Override
  public void onCaughtUp(int partition, long wallMillis) {
    caughtUp = true;
  }

  @Override
  public void onBroken(int partition, LogTail.Break cause) {
    throw new AssertionError(cause);
  }
}
