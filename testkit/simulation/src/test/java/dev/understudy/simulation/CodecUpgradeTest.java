package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Codec;
import dev.understudy.api.Key;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.manager.Manager;
import dev.understudy.manager.ManagerOptions;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.RebuildManagers;
import dev.understudy.service.Services;
import dev.understudy.settings.Tuning;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node writes rows with a codec as soon as it runs, though another node has never had it. */
@SuppressWarnings("UnusedVariable") // Only the declarations count.
class CodecUpgradeTest {
  interface Bank {
    @Write
    default void pay(@Key String key) {}
  }

  record Pay(String from, String to) {}

  record Swapped(String to, String from) {}

  record Noted(String from, String to, Optional<String> note) {}

  record Bare(Store store) implements Bank {}

  record WithPay(Store store, Codec<Pay> rows) implements Bank {}

  record WithSwapped(Store store, Codec<Swapped> rows) implements Bank {}

  record WithNoted(Store store, Codec<Noted> rows) implements Bank {}

  record WithBoth(Store store, Codec<Pay> old, Codec<Swapped> rows) implements Bank {}

  private final HeapRig rig = new HeapRig(Services.bind(Bare.class), Services.bind(Bare.class));

  @AfterEach
  void close() {
    rig.close();
  }

  /** Restarts one node with that code, and returns why it was refused, if it was. */
  private @Nullable String objectionTo(Class<?> code) {
    rig.nodes.get(0).kill();
    rig.start(0, Services.bind(code));
    rig.run(4);
    return rig.nodes.get(0).haltReason();
  }

  @Test
  void aCodecThatOnlySomeNodesHaveHadMayNotBeReplaced() {
    assertNull(objectionTo(WithPay.class));

    String objection = String.valueOf(objectionTo(WithSwapped.class));

    assertTrue(objection.contains("rows from a Codec of {string from, string to}"), objection);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void notAfterARebuildOfTheManagersEither(boolean startsBeforeTheRebuild) {
    assertNull(objectionTo(WithPay.class));
    assertNull(objectionTo(Bare.class));
    rig.manager.wipe();

    assertRefusedAfterRebuild(startsBeforeTheRebuild ? WithSwapped.class : Bare.class);
  }

  @Test
  void norIfEverythingFailsAsSoonAsItRuns() {
    rig.nodes.forEach(Machine::kill);
    rig.nodes.get(0).drive().slow(Duration.ofMillis(50));
    rig.start(0, Services.bind(WithPay.class));
    rig.await(() -> rig.isRegistered(0));
    rig.manager.wipe();
    rig.nodes.get(0).powerLoss();
    rig.restartAll(Services.bind(Bare.class));

    assertRefusedAfterRebuild(Bare.class);
  }

  private void assertRefusedAfterRebuild(Class<?> meanwhile) {
    List<Address> managers = List.of(rig.manager.address());
    Manager.start(
        rig.manager.start(),
        new ManagerOptions(
            0, managers.get(0), managers, null, Tuning.policy(Scenario.parse("").settings()), 0),
        Observer.NONE);
    assertNull(objectionTo(meanwhile));
    for (int tries = 0;
        !rig.ask(new RebuildManagers(managers, true), Progress.class).done();
        tries++) {
      assertTrue(tries < 30);
      rig.run(1);
    }
    rig.run(4);

    String objection = String.valueOf(objectionTo(WithSwapped.class));

    assertTrue(objection.contains("rows from a Codec of {string from, string to}"), objection);
  }

  @Test
  void itMayGrowBeJoinedByAnotherOrBeRolledBack() {
    assertNull(objectionTo(WithNoted.class));
    assertNull(objectionTo(WithPay.class));
    assertNull(objectionTo(WithBoth.class));
    assertNull(objectionTo(WithNoted.class));
    assertNull(objectionTo(Bare.class));
  }
}
