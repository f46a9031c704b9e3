package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.inbox.Message;
import dev.understudy.inbox.StoredInbox;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.service.BoundService;
import dev.understudy.service.NamedService;
import dev.understudy.service.Service;
import dev.understudy.service.Services;
import dev.understudy.service.Versions;
import dev.understudy.service.WrappedService;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks of whole clusters, as commit 6bfe78a left them, open with every acknowledged write. */
class ReleasedDataTest {
  private static final BoundService INBOX = Services.bind(StoredInbox.class);
  private static final Service FIRST_INBOX = new NamedService(INBOX, 1);

  private final AtomicInteger laterUses = new AtomicInteger();
  private ReleasedRig rig;

  @AfterEach
  void close() {
    rig.close();
  }

  private void unpack(String image) {
    rig = new ReleasedRig("left-by-6bfe78a/" + image, INBOX);
    rig.state = rig.state.withLoggedBy(Versions.name(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "killed",
        "blackout",
        "stopped-in-turn",
        "stopped-together",
        "alone",
        "stand-in",
        "heir",
        "shelved",
        "copying",
        "recovered"
      })
  void inboxesOpenWhole(String image) {
    unpack(image);
    for (int boot = 0; boot < 2; boot++) {
      rig.startAll(FIRST_INBOX);
      checkEachInboxAndAppend();
      rig.blackOut();
    }
  }

  /** A witness is empty, and no member has a proof. */
  @Test
  void inboxesBesideAWipedMemberAreRecoveredWhole() {
    unpack("stand-in-with-last-member-wiped");
    rig.startAll(FIRST_INBOX);
    rig.settle();
    var offer = rig.ask(new OperatorMessage.RecoverAll(0), OperatorMessage.RecoveryOfAll.class);
    assertTrue(offer.remaining() > 0, "no partition waited");
    rig.ask(new OperatorMessage.RecoverAll(offer.version()), OperatorMessage.RecoveryOfAll.class);
    checkEachInboxAndAppend();
    rig.blackOut();
    rig.startAll(FIRST_INBOX);
    checkEachInboxAndAppend();
  }

  private void checkEachInboxAndAppend() {
    assertFalse(rig.written.isEmpty());
    for (Map.Entry<String, String> each : rig.written.entrySet()) {
      String user = each.getKey();
      List<String> bodies = new ArrayList<>();
      for (Object message : (List<?>) rig.call("list", user, 1000)) {
        bodies.add(0, ((Message) message).body());
      }
      int count = Integer.parseInt(each.getValue());
      assertEquals(
          IntStream.rangeClosed(1, count).mapToObj(id -> user + " " + id).toList(), bodies);
      assertEquals(count + 1L, rig.call("append", user, user + " " + (count + 1)));
      each.setValue(Integer.toString(count + 1));
    }
    assertEquals(List.of(), rig.settleWhole());
  }

  @ParameterizedTest
  @ValueSource(strings = {"blackout", "copying"})
  void nodesThatComeWithLaterCodeTakeACopyInsteadOfRunningLoggedCalls(String image) {
    unpack(image);
    List<Machine> late = rig.nodes.subList(rig.nodes.size() - 1, rig.nodes.size());
    rig.startAllBut(late, FIRST_INBOX);
    rig.settle();
    rig.startAll(laterInbox());
    assertEquals(List.of(), rig.settleWhole());

    // Each node in turn gets the later code too, so the late one comes to lead.
    for (Machine machine : rig.nodes) {
      assertNull(machine.haltReason());
      machine.powerLoss();
      rig.settle();
      rig.start(machine, laterInbox());
      assertEquals(List.of(), rig.settleWhole());
    }
    assertEquals(0, laterUses.get());
    checkEachInboxAndAppend();
  }

  @Test
  void loggedCallsWaitForTheirCodeIfNoReplicaHasRunThem() {
    unpack("blackout");
    rig.startAllBut(rig.nodes.subList(1, rig.nodes.size()), FIRST_INBOX);
    rig.settle();
    rig.nodes.get(0).powerLoss();
    rig.startAll(laterInbox());
    rig.settle();
    assertEquals(0, laterUses.get());

    rig.nodes.forEach(Machine::powerLoss);
    rig.startAll(FIRST_INBOX);
    checkEachInboxAndAppend();
  }

  @Test
  void aJarThatIsChangedInTheUpgradeItselfRunsNoLoggedCall() {
    rig = new ReleasedRig("left-by-6bfe78a/blackout", INBOX);
    rig.startAll(laterInbox());
    rig.settle();

    assertEquals(0, laterUses.get());
    String warnings = rig.status().warnings().toString();
    assertTrue(warnings.contains("--set logged_by=" + Versions.name(2)), warnings);
    rig.blackOut();
    rig.state = rig.state.withLoggedBy(Versions.name(1));
    rig.startAll(FIRST_INBOX);
    checkEachInboxAndAppend();
  }

  /** A second version of the inbox, which counts how often it is opened to run a call. */
  private Service laterInbox() {
    return new NamedService(
        new WrappedService(
            INBOX,
            store -> {
              laterUses.incrementAndGet();
              return INBOX.open(store);
            }),
        2);
  }
}
