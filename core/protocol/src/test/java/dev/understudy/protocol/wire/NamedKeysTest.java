package dev.understudy.protocol.wire;

import static dev.understudy.protocol.wire.Hello.Purpose.COPY;
import static dev.understudy.protocol.wire.Hello.Purpose.RAFT;
import static dev.understudy.protocol.wire.Hello.Purpose.REPLICATION;
import static dev.understudy.protocol.wire.Hello.Purpose.REPORTS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.World;
import dev.understudy.env.Address;
import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.report.RebuildMessage;
import dev.understudy.protocol.report.ReportMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The keys of one node or manager pass for no other. */
class NamedKeysTest {
  private static final ReportMessage ANYONES = new ReportMessage.Knock();

  /** Who holds which keys, and under which id it greets. */
  private record Side(Identity keys, int claimedId) {
    Switchboard start(Machine machine) {
      machine.certify(keys);
      return new Switchboard(machine.start(), 7, new Member(claimedId, 0, 0));
    }

    Side as(int id) {
      return new Side(keys, id);
    }
  }

  private static Side node(int id) {
    return new Side(new Identity(Rights.NODE, id), id);
  }

  private static Side manager(int id) {
    return new Side(new Identity(Rights.MANAGER, id), id);
  }

  private static final class Heard implements Channel.Handler<ReportMessage> {
    boolean opened;
    boolean told;

    @Override
    public void onOpen(Channel<ReportMessage> channel, Hello hello) {
      opened = true;
    }

    @Override
    public void onMessage(Channel<ReportMessage> channel, ReportMessage message) {
      told = true;
    }

    @Override
    public void onClosed(Channel<ReportMessage> channel, Channel.Ending ending, String reason) {}
  }

  private record Outcome(boolean listenerBelieved, boolean dialerBelieved) {}

  private static Outcome dial(Side from, Side to, Hello.Purpose purpose, ReportMessage message) {
    World world = new World(1);
    Machine listener = world.add("listener");
    Heard atListener = new Heard();
    Heard atDialer = new Heard();
    to.start(listener).accept(purpose, ReportMessage.CODEC, () -> atListener);
    from.start(world.add("dialer"))
        .connect(listener.address(), purpose, ReportMessage.CODEC, atDialer)
        .send(message);
    world.runFor(Duration.ofSeconds(1));
    return new Outcome(atDialer.opened, atListener.told);
  }

  private static boolean isHeard(Side from, Side to, Hello.Purpose purpose, ReportMessage message) {
    return dial(from, to, purpose, message).dialerBelieved;
  }

  @Test
  void aNodeGreetsOnlyAsOneOfItsOwnLoops() {
    for (Hello.Purpose purpose : List.of(REPLICATION, COPY, REPORTS)) {
      Side to = purpose == REPORTS ? manager(0) : node(0);
      assertTrue(isHeard(node(1).as(NodeIds.of(1, 3)), to, purpose, ANYONES));
      assertFalse(isHeard(node(1).as(2), to, purpose, ANYONES));
      assertFalse(isHeard(node(1).as(NodeIds.NONE), to, purpose, ANYONES));
    }
  }

  @Test
  void onlyANodeDeliversMessagesBetweenKeys() {
    assertTrue(isHeard(node(1), node(0), Hello.Purpose.MAIL, ANYONES));
    assertFalse(isHeard(manager(1), node(0), Hello.Purpose.MAIL, ANYONES));
    for (Rights rights : List.of(Rights.CLIENT, Rights.GATEWAY, Rights.OPERATOR)) {
      Side caller = new Side(Identity.any(rights), NodeIds.NONE);
      assertTrue(isHeard(caller, node(0), Hello.Purpose.WATCHES, ANYONES));
      assertFalse(isHeard(caller, node(0), Hello.Purpose.MAIL, ANYONES));
      assertFalse(isHeard(caller.as(1), node(0), Hello.Purpose.MAIL, ANYONES));
    }
  }

  @Test
  void onlyAManagerVotesAndOnlyAsItself() {
    assertTrue(isHeard(manager(1), manager(0), RAFT, ANYONES));
    assertFalse(isHeard(node(1), manager(0), RAFT, ANYONES));
    assertFalse(isHeard(manager(1).as(2), manager(0), RAFT, ANYONES));
  }

  @Test
  void aNodeCannotSayWhatManagersTellEachOther() {
    for (ReportMessage message :
        List.of(
            new ReportMessage.Create(new byte[1]),
            new RebuildMessage.Enlist(new Address("somewhere", 1), true, 0),
            new RebuildMessage.Recount(true))) {
      assertTrue(isHeard(manager(1), manager(0), REPORTS, message));
      assertFalse(isHeard(node(1), manager(0), REPORTS, message));
    }
  }

  @Test
  void nobodySpeaksForAnotherNode() {
    assertTrue(isHeard(node(1), manager(0), REPORTS, new ReportMessage.Starting(1)));
    assertFalse(isHeard(node(1), manager(0), REPORTS, new ReportMessage.Starting(2)));
    assertFalse(isHeard(manager(1), manager(0), REPORTS, new ReportMessage.Ping(1, 1, 1)));
    assertFalse(isHeard(manager(1), node(0), REPLICATION, ANYONES));
    assertFalse(isHeard(manager(1), node(0), COPY, ANYONES));
  }

  @Test
  void aListenerIsBelievedOnlyInItsOwnRoleAndId() {
    assertTrue(dial(node(1), manager(0), REPORTS, ANYONES).listenerBelieved);
    assertFalse(dial(node(1), node(0), REPORTS, ANYONES).listenerBelieved);
    assertFalse(dial(node(1), manager(0), REPLICATION, ANYONES).listenerBelieved);
    assertFalse(dial(node(1), node(0).as(2), REPLICATION, ANYONES).listenerBelieved);
  }

  @Test
  void theSharedPairStillWorksBesideNamedOnes() {
    Side shared = new Side(Identity.any(Rights.SERVER), 5);
    assertTrue(isHeard(shared, manager(0), RAFT, ANYONES));
    assertTrue(isHeard(shared, node(0), REPLICATION, ANYONES));
    assertTrue(dial(node(1), shared, REPORTS, ANYONES).listenerBelieved);
  }
}
