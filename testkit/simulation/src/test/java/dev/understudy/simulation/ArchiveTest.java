package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.machine.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ArchiveTest implements LogTail.Listener {
  private List<Address> members = List.of();
  private boolean caughtUp;
  private final List<LogTail.Break> breaks = new ArrayList<>();

  @Test
  void anAnswerThatIsStillArrivingIsNotAskedForAgain() {
    try (Story story = new Story(1)) {
      story.client.append("x".repeat(900_000));
      members = List.of(story.node(story.primary()).address());
      startArchiver(story).limitNetwork(1);

      story.run(ofSeconds(20));

      assertEquals(
          1, story.count(Seen.sent(LogMessage.Found.class, found -> !found.runs().isEmpty())));
      assertTrue(caughtUp);
    }
  }

  @Test
  void itEndsAtARecoveryThatGaveUpWritesWhichItHadNotFetched() {
    try (Story story = new Story(1)) {
      story.client.append("archived");
      int source = story.backups().get(0);
      List<Integer> others = List.of(story.primary(), story.backups().get(1));
      members = List.of(story.node(story.primary()).address());
      Machine archiver = startArchiver(story);
      story.run(ofSeconds(2));
      archiver.pause();
      story.stop(source, Machine::kill);
      story.client.append("given up");
      others.forEach(node -> story.stop(node, Machine::powerLoss));
      story.start(source);
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);
      assertTrue(operator.ask(new Recover(0, offer.version()), Recovery.class).done());
      story.client.append("since");

      members = List.of(story.node(source).address());
      archiver.resume();
      story.run(ofSeconds(5));

      assertEquals(List.of(LogTail.Break.FORKED), breaks);
    }
  }

  @Test
  void itEndsWhereAWriteOffLetAnOldImageGoOn() {
    try (Story story = new Story(1, "fleet.replicas", 2)) {
      story.client.append("archived");
      int old = story.backups().get(0);
      int intact = story.primary();
      members = List.of(story.node(intact).address());
      Machine archiver = startArchiver(story);
      story.run(ofSeconds(2));
      archiver.pause();
      story.world.cut(story.nodes(), story.managers());
      Drive.Snapshot image = story.image(old);
      story.client.append("given up");
      story.stop(intact, Machine::powerLoss);
      story.leaveTheModel();
      story.rollBack(old, image);
      story.world.heal();
      story.start(old);
      story.run(ofSeconds(10));
      new StoryOperator(story).writeOff(intact);
      story.client.append("since");

      members = List.of(story.node(story.primary()).address());
      archiver.resume();
      story.run(ofSeconds(5));

      assertEquals(List.of(LogTail.Break.FORKED), breaks);
    }
  }

  @org.junit.jupiter.params.ParameterizedTest
  @org.junit.jupiter.params.provider.ValueSource(booleans = {false, true})
  void itGoesOnThroughAWriteOffThatLosesNothing(boolean ofThePrimary) {
    try (Story story = new Story(1)) {
      story.client.append("archived");
      int gone = ofThePrimary ? story.primary() : story.backups().get(0);
      members = List.of(story.node(story.primary()).address());
      Machine archiver = startArchiver(story);
      story.run(ofSeconds(2));
      archiver.pause();
      story.stop(gone, Machine::powerLoss);
      story.run(ofSeconds(10));
      new StoryOperator(story).writeOff(gone);
      story.client.append("since");

      members = List.of(story.node(story.primary()).address());
      archiver.resume();
      story.run(ofSeconds(5));

      assertEquals(List.of(), breaks);
    }
  }

  private Machine startArchiver(Story story) {
    Machine archiver = story.world.add("archiver");
    Environment env = archiver.start();
    Switchboard switchboard = new Switchboard(env, 0, Member.NOBODY);
    env.schedule(0, () -> LogTail.start(env, switchboard, List.of(Position.EMPTY), this));
    return archiver;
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
    breaks.add(cause);
  }
}
