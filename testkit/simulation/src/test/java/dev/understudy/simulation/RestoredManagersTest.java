package dev.understudy.simulation;

import static dev.understudy.simulation.Seen.logged;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Drive;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.marks.ExpectedToFail;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.operations.OperatorMessage.AskStatus;
import dev.understudy.protocol.operations.OperatorMessage.Leaderless;
import dev.understudy.protocol.operations.OperatorMessage.Recover;
import dev.understudy.protocol.operations.OperatorMessage.Recovery;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.simulation.trace.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Managers that have all rebooted may run on old images, and only the nodes can tell. */
class RestoredManagersTest {
  /** Two members keep their proofs or even run on, and the third has gone on without them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersThatAreSureByAnImageDoNotServeOldData(boolean onlyCutOff) {
    try (Story story = new Story(1, "fleet.nodes", 5, "settings.copy_delay", "1s")) {
      story.client.append("before");
      story.run(ofSeconds(2));
      List<Drive.Snapshot> images = images(story);
      List<Integer> stale = List.of(story.primary(), story.backups().get(0));
      List<Integer> rest = others(stale, 5);
      for (int node : stale) {
        if (onlyCutOff) {
          story.node(node).isolate();
        } else {
          story.stop(node, Machine::kill);
        }
      }
      story.client.append("after the image");
      story.awaitWhole(3);
      rest.forEach(node -> story.stop(node, Machine::kill));

      restore(story, images);
      for (int node : stale) {
        if (onlyCutOff) {
          story.node(node).rejoin();
        } else {
          story.start(node);
        }
      }
      story.assertWaits(ofSeconds(20));
      rest.forEach(story::start);
      assertEquals(List.of("before", "after the image"), story.client.bodies());
      assertTrue(story.count(logged(Level.ALARM, "restored from old images")) > 0);
    }
  }

  /** No node has stored the configuration under which the write was committed. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aWriteThatADropLetCommitOutlivesManagersThatForgetTheDrop(long seed) {
    try (Story story = new Story(seed, "fleet.disk_sync", "25ms")) {
      story.client.append("before");
      story.run(ofSeconds(2));
      List<Drive.Snapshot> images = images(story);
      int dropped = story.backups().get(0);
      List<Integer> rest = others(List.of(dropped), 3);
      story.node(dropped).isolate();
      story.client.append("without the third");
      rest.forEach(node -> story.stop(node, Machine::powerLoss));

      story.leaveTheModel();
      restore(story, images);
      story.node(dropped).rejoin();
      story.run(ofSeconds(10));
      rest.forEach(story::start);
      assertEquals(List.of("before", "without the third"), story.client.bodies());
    }
  }

  /** Only the primary had stored the drop, and the write is on one other disk. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void suchAWriteOutlivesThePrimarysDiskToo(long seed) {
    try (Story story = new Story(seed, "fleet.disk_sync", "25ms")) {
      story.client.append("before");
      story.run(ofSeconds(2));
      List<Drive.Snapshot> images = images(story);
      int primary = story.primary();
      int dropped = story.backups().get(0);
      int last = story.backups().get(1);
      Drive.Snapshot ofPrimary = story.image(primary);
      story.node(dropped).isolate();
      StoryClient.Pending write = story.client.sendAppend("without the third");
      story.run(ofMillis(100));
      story.node(last).drive().stall(true);
      story.await(() -> write.outcome != null);
      story.stop(last, Machine::powerLoss);
      story.rollBack(primary, ofPrimary);
      story.leaveTheModel();

      restore(story, images);
      story.node(last).drive().stall(false);
      story.node(dropped).rejoin();
      story.run(ofSeconds(10));
      story.start(primary);
      story.start(last);

      assertEquals(List.of("before", "without the third"), story.client.bodies());
    }
  }

  @Test
  void aRecoveryUnderRestoredManagersDeletesNoCopyThatTheyDidNotKnowOf() {
    try (Story story = new Story(1, "fleet.nodes", 6, "settings.copy_delay", "1s")) {
      story.client.append("before");
      story.run(ofSeconds(2));
      List<Drive.Snapshot> images = images(story);
      List<Integer> first = story.config().nodes();
      for (int node : first) {
        story.wipe(node);
        story.await(() -> !story.config().nodes().contains(node));
      }
      story.client.append("after the image");
      story.run(ofSeconds(1));
      List<Integer> latest = story.config().nodes();
      latest.forEach(node -> story.stop(node, Machine::kill));

      story.leaveTheModel();
      restore(story, images);
      first.forEach(story::start);
      story.run(ofSeconds(15));
      StoryOperator operator = new StoryOperator(story);
      Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);
      operator.ask(new Recover(0, offer.version()), Recovery.class);
      story.client.append("since");
      latest.forEach(story::start);
      story.run(ofSeconds(30));

      for (int node : latest) {
        assertEquals(
            0, story.count(Seen.event(Step.CopyDeleted.class).on(story.node(node))), "deleted");
      }
    }
  }

  /** With six nodes, one that holds the forgotten history is unknown to the managers. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void aRecoveryUnderRestoredManagersIsNotUndoneByTheNodesThatItGaveUp(int nodes) {
    try (Story story = new Story(1, "fleet.nodes", nodes, "settings.copy_delay", "1s")) {
      story.client.append("before");
      story.run(ofSeconds(2));
      List<Drive.Snapshot> images = images(story);
      int stale = story.primary();
      story.stop(stale, Machine::kill);
      story.client.append("given up");
      story.run(ofSeconds(5));
      List<Integer> rest = others(List.of(stale), nodes);
      rest.forEach(node -> story.stop(node, Machine::kill));
      story.leaveTheModel();
      restore(story, images);
      story.start(stale);
      story.run(ofSeconds(10));
      StoryOperator operator = new StoryOperator(story);
      Recovery offer = operator.ask(new Recover(0, 0), Recovery.class);
      assertTrue(operator.ask(new Recover(0, offer.version()), Recovery.class).done());

      rest.forEach(story::start);
      story.run(ofSeconds(20));

      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  /** Whether the forgotten writes are of the image's term depends on whose primary is left. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgottenCopiesAreKeptIfARecoveryHasLetTheOthersGoOn(boolean sameTerm) {
    try (Story story = new Story(1, "fleet.nodes", 6, "settings.copy_delay", "1s")) {
      story.client.append("before");
      story.run(ofSeconds(2));
      List<Drive.Snapshot> images = images(story);
      List<Integer> first = story.config().nodes();
      int third = sameTerm ? story.primary() : story.backups().get(0);
      List<Integer> stale = first.stream().filter(node -> node != third).toList();
      stale.forEach(node -> story.stop(node, Machine::kill));
      story.client.append("after the image");
      story.awaitWhole(3);
      IntStream.range(0, 10).forEach(more -> story.client.append("after the image"));
      story.run(ofSeconds(1));
      List<Integer> latest = story.config().nodes();
      latest.forEach(node -> story.stop(node, Machine::kill));

      story.leaveTheModel();
      restore(story, images);
      stale.forEach(story::start);
      story.run(ofSeconds(10));
      assertTrue(
          new StoryOperator(story).recover().loss().contains("No answer came from node:" + third));
      IntStream.range(0, 30).forEach(more -> story.client.append("since"));
      story.awaitWhole(3);
      latest.forEach(story::start);
      story.run(ofSeconds(20));

      assertEquals(31, story.client.bodies().size());
      for (int node : latest.stream().filter(each -> each != third).toList()) {
        assertTrue(
            story.count(logged(Level.ALARM, "they are kept").on(story.node(node))) > 0,
            "node " + node);
      }
    }
  }

  /** The images carry the record of a clean stop, but the nodes have heard the managers since. */
  @Test
  void aColdImageIsFoundOutByNodesThatHeardALaterLeader() {
    try (Story story = new Story(1, "fleet.nodes", 5)) {
      story.client.append("before");
      stopCleanly(story, story.cluster.managers);
      List<Drive.Snapshot> images = images(story);
      story.cluster.managers.forEach(Host::release);
      story.run(ofSeconds(5));
      List<Integer> stale = story.backups();
      List<Integer> rest = others(stale, 5);
      stale.forEach(node -> story.stop(node, Machine::kill));
      story.client.append("after the image");
      rest.forEach(node -> story.stop(node, Machine::kill));

      restore(story, images);
      stale.forEach(story::start);
      story.assertWaits(ofSeconds(20));
      String why = new StoryOperator(story).ask(new AskStatus(), Leaderless.class).explanation();
      assertTrue(why.contains("restored from old images"), why);
      rest.forEach(story::start);
      assertEquals(List.of("before", "after the image"), story.client.bodies());
    }
  }

  /** To all that are up, it is a clean reboot of everything from which one node is late. */
  @Test
  void aColdImageIsNotBelievedThoughNoNodeThatIsUpHasHeardOfMore() {
    try (Story story = Story.withoutLogKeepers(1)) {
      story.client.append("before");
      List<Integer> stale = story.backups();
      int last = story.primary();
      List<Drive.Snapshot> images = coldImagesUnknownTo(story, stale);
      story.client.append("after the image");
      story.stop(last, Machine::kill);
      restore(story, images);

      stale.forEach(story::start);
      story.assertWaits(ofSeconds(20));
      assertEquals(0, story.count(logged(Level.ALARM, "restored from old images")));

      story.start(last);
      assertEquals(List.of("before", "after the image"), story.client.bodies());
    }
  }

  /** Their proofs come back with their disks, so they are sure, and only a node knows better. */
  @Test
  void managersResumedFromImagesOfTheirMemoryAdoptWhatTheNodesHold() {
    try (Story story = new Story(1)) {
      story.cluster.managers.forEach(manager -> manager.hold(Machine::kill));
      List<Drive.Snapshot> images = images(story);
      List<byte[]> proofs =
          story.managers().stream().map(each -> each.start().bootMemory().atStart()).toList();
      story.managers().forEach(Machine::kill);
      story.cluster.managers.forEach(Host::release);
      story.run(ofSeconds(2));
      int stale = story.primary();
      story.stop(stale, Machine::powerLoss);
      story.client.append("after the image");
      story.leaveTheModel();
      for (int id = 0; id < images.size(); id++) {
        Drive.Snapshot image = images.get(id);
        byte[] proof = proofs.get(id);
        story.cluster.managers.get(id).hold(machine -> machine.restore(image));
        story.managers().get(id).start().bootMemory().store(proof, proof.length);
      }
      story.managers().forEach(Machine::kill);
      story.cluster.managers.forEach(Host::release);
      story.awaitEvent(logged(Level.ALARM, "adopted a version of partition 0"));
      story.start(stale);
      story.awaitWhole(3);
      story.stop(story.primary(), Machine::powerLoss);
      assertEquals(List.of("after the image"), story.client.bodies());
    }
  }

  @Test
  void noVersionIsIssuedAgainAfterEverythingWasRestored() {
    try (Story story = new Story(1)) {
      List<Drive.Snapshot> images = images(story);
      List<Drive.Snapshot> ofNodes = IntStream.range(0, 3).mapToObj(story::image).toList();
      for (int round = 0; round < 3; round++) {
        Host leader = story.cluster.managers.get(story.cluster.managerLeader());
        leader.hold(Machine::kill);
        story.run(ofSeconds(2));
        leader.release();
        story.run(ofSeconds(2));
      }
      story.stop(story.primary(), Machine::kill);
      story.client.append("given up");
      story.cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(Host::release);
      long issued = story.config().version();

      story.leaveTheModel();
      IntStream.range(0, 3).forEach(node -> story.rollBack(node, ofNodes.get(node)));
      restore(story, images);
      IntStream.range(0, 3).forEach(story::start);
      story.await(() -> story.config().version() > issued);
      story.client.append("anew");
    }
  }

  @Test
  void afterAPowerLossTheyWaitForAnAbsentMemberUntilARecovery() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      int absent = story.backups().get(0);
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.stop(absent, Machine::powerLoss);
      story.cluster.managers.forEach(Host::release);
      story.run(ofSeconds(2));
      story.assertWaits(ofSeconds(10));

      StoryOperator operator = new StoryOperator(story);
      String warnings = operator.status().warnings().toString();
      assertTrue(warnings.contains("waiting for node:" + absent), warnings);
      assertEquals(0, operator.status().serving());
      operator.recover();
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  /** The two may have led without the third, let the absent node go on alone, and been restored. */
  @Test
  @ExpectedToFail(
      value = "the rebooted managers may have forgotten that the absent node went on alone",
      with = "still waiting",
      at = "after")
  void membersThatRanOnServeThoughMostManagersRebootedAndTheThirdIsAbsent() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      List<Host> followers = new ArrayList<>(story.cluster.managers);
      followers.remove(story.cluster.managerLeader());
      story.node(story.backups().get(0)).setCompanion(false);
      followers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.stop(story.backups().get(0), Machine::kill);
      followers.forEach(Host::release);

      story.client.append("after");
    }
  }

  /** A new version of an old configuration would take the place of a forgotten one on the nodes. */
  @Test
  void aNodeThatReturnsWithAnOldCopyChangesNoPartitionThatWaits() {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      int old = leaveAnOldCopy(story);
      int absent = story.backups().get(0);
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.stop(absent, Machine::powerLoss);
      long version = story.config().version();
      story.cluster.managers.forEach(Host::release);
      story.start(old);
      story.run(ofSeconds(10));
      assertEquals(version, story.config().version());

      new StoryOperator(story).recover();
      story.await(() -> story.config().nodes().contains(old));
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  @Test
  void aRecoveryUsesSuchACopyIfNoOtherIsLeft() {
    try (Story story = new Story(1, "fleet.nodes", 4, "settings.copy_delay", "1s")) {
      int old = leaveAnOldCopy(story);
      story.cluster.managers.forEach(manager -> manager.hold(Machine::powerLoss));
      story.config().nodes().forEach(node -> story.stop(node, Machine::powerLoss));
      story.cluster.managers.forEach(Host::release);
      story.start(old);

      assertEquals(old, new StoryOperator(story).recover().source());
      assertEquals(List.of("before"), story.client.bodies());
    }
  }

  private static int leaveAnOldCopy(Story story) {
    story.client.append("before");
    int old = story.backups().get(0);
    story.stop(old, Machine::kill);
    story.await(() -> !story.config().nodes().contains(old));
    return old;
  }

  /** The first by address begins only when another is already fencing the nodes. */
  @Test
  void twoOfThemThatRebuildUnaskedDoNotOutbidEachOtherForEver() {
    try (Story story = new Story(1)) {
      List<Drive.Snapshot> images = images(story);
      int away = story.primary();
      story.stop(away, Machine::kill);
      story.client.append("after the image");
      story.start(away);
      story.awaitWhole(3);
      story.node(away).drive().slow(ofMillis(500));
      restore(story, images);
      story.awaitEvent(logged(Level.ALARM, "restored from old images"));
      story.run(ofSeconds(1));
      story.managers().get(0).pause();
      story.awaitEvent(Seen.sent(RebuildMessage.Recall.class, recall -> recall.epoch() != 0));
      story.managers().get(0).resume();

      story.awaitEvent(Seen.decided(Event.Kind.LAID_OUT));
      assertEquals(List.of("after the image"), story.client.bodies());
    }
  }

  @Test
  void aPeerDoesNotTalkANodeOutOfWhatTheManagersHaveForgotten() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      story.run(ofSeconds(2));
      List<Drive.Snapshot> images = images(story);
      Machine stale = story.node(story.primary());
      int emptied = story.backups().get(0);
      Machine last = story.node(story.backups().get(1));
      stale.isolate();
      story.wipe(emptied);
      story.client.append("alone");
      story.client.append("and again");
      story.leaveTheModel();
      Runnable mendManagers = story.world.cut(List.of(last), story.managers());
      Runnable mendNodes = story.world.cut(List.of(last), List.of(stale, story.node(emptied)));
      restore(story, images);
      stale.rejoin();
      story.start(emptied);
      story.run(ofSeconds(10));
      mendNodes.run();
      story.run(ofSeconds(5));
      mendManagers.run();
      story.run(ofSeconds(15));
      new StoryOperator(story).recover();

      assertEquals(List.of("before", "alone", "and again"), story.client.bodies());
    }
  }

  @Test
  void afterACleanRebootOfEverythingTheyWaitForAnAbsentMember() {
    try (Story story = new Story(1)) {
      story.client.append("before");
      stopCleanly(story, story.cluster.managers);
      stopCleanly(story, story.cluster.nodes);
      story.cluster.managers.forEach(Host::release);
      story.backups().forEach(story::start);
      story.assertWaits(ofSeconds(20));

      story.start(story.primary());
      story.client.append("after");
      assertEquals(List.of("before", "after"), story.client.bodies());
    }
  }

  /** The third manager ran on, and has kept what the witness said before the others went on. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void whatANodeSaidBeforeTheElectionDoesNotCount(long seed) {
    try (Story story = new Story(seed, "fleet.nodes", 4)) {
      story.client.append("before");
      story.run(ofSeconds(2));
      List<Drive.Snapshot> images = images(story);
      int third = story.cluster.managerLeader();
      List<Integer> rest = others(List.of(third), 3);
      List<Machine> restored = rest.stream().map(story.managers()::get).toList();
      Runnable mend = story.world.cut(List.of(story.managers().get(third)), restored);
      List<Integer> stale = story.backups();
      stale.forEach(node -> story.node(node).isolate());
      story.client.append("after the image");

      story.leaveTheModel();
      story.nodes().stream()
          .filter(node -> !stale.contains(story.nodes().indexOf(node)))
          .forEach(Machine::pause);
      for (int id : rest) {
        story.cluster.managers.get(id).mayHalt = true;
        story.cluster.managers.get(id).hold(machine -> machine.rollback(images.get(id)));
      }
      mend.run();
      rest.forEach(id -> story.cluster.managers.get(id).release());
      stale.forEach(node -> story.node(node).rejoin());
      story.assertWaits(ofSeconds(20));
    }
  }

  /** Gives images of a clean stop. Those nodes are down, and know of nothing since. */
  static List<Drive.Snapshot> coldImagesUnknownTo(Story story, List<Integer> stale) {
    stopCleanly(story, story.cluster.managers);
    List<Drive.Snapshot> images = images(story);
    story.cluster.managers.forEach(Host::release);
    story.run(ofSeconds(3));
    for (int node : stale) {
      story.stop(node, Machine::kill);
      // As if it had ended in the moment before it stores what it has heard.
      story.node(node).drive().delete("heard");
    }
    return images;
  }

  /** With a reboot. */
  static void stopCleanly(Story story, List<Host> hosts) {
    hosts.forEach(host -> host.leave(() -> {}, () -> {}));
    story.await(() -> hosts.stream().noneMatch(Host::isRunning));
    hosts.forEach(host -> host.loops.forEach(Machine::loseBootMemory));
  }

  static List<Drive.Snapshot> images(Story story) {
    return story.managers().stream().map(manager -> manager.drive().snapshot()).toList();
  }

  static void restore(Story story, List<Drive.Snapshot> images) {
    for (int id = 0; id < images.size(); id++) {
      Drive.Snapshot image = images.get(id);
      story.cluster.managers.get(id).mayHalt = true;
      story.cluster.managers.get(id).hold(machine -> machine.rollback(image));
    }
    story.cluster.managers.forEach(Host::release);
  }

  static List<Integer> others(List<Integer> nodes, int all) {
    return IntStream.range(0, all).filter(node -> !nodes.contains(node)).boxed().toList();
  }
}
