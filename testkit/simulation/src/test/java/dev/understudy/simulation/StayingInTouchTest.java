package dev.understudy.simulation;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.archive.LogTail;
import dev.understudy.state.archive.PollTime;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.Position;
import dev.understudy.state.reach.Primaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever reads a cluster's logs stays in touch with it, or says that it has not. */
class StayingInTouchTest extends RegionsStories {
  /** From now on, commands know only the source's first manager. Returns the whole address. */
  private static String forgetOtherManagers(TwoRegions.Region source) {
    String whole = source.address;
    source.address =
        new ClusterAddress(
                ClusterAddress.idIn(whole), source.cluster.managerAddresses.subList(0, 1))
            .toString();
    return whole;
  }

  private static void loseFirstManagerAndPrimary(TwoRegions regions) {
    regions.run(ofSeconds(10));
    regions.source.cluster.managers.get(0).hold(Machine::kill);
    regions.source.primaryOf(0).hold(Machine::kill);
    regions.run(ofSeconds(15));
  }

  private static Switchboard switchboardTo(TwoRegions.Region region, Environment env) {
    return new Switchboard(env, ClusterAddress.idIn(region.address), Member.NOBODY);
  }

  @Test
  void aStandbyOutlivesTheManagersThatItWasGivenAlsoThroughARestart() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      forgetOtherManagers(regions.source);
      regions.finish(regions.enlist(false));
      loseFirstManagerAndPrimary(regions);
      assertTrue(regions.standby.status().standby().lagMillis() < 5000);

      regions.standby.cluster.nodes.forEach(node -> node.hold(Machine::kill));
      regions.standby.cluster.nodes.forEach(Host::release);
      regions.run(ofSeconds(15));
      assertTrue(regions.standby.status().standby().lagMillis() < 5000);

      regions.source.address = regions.stakes().source();
      regions.finish(regions.switchOver());
    }
  }

  @Test
  void soDoesACommandThatRunsForLong() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      forgetOtherManagers(regions.source);
      Environment env = regions.source.add("archiver").start();
      Primaries primaries =
          new Primaries(
              env,
              switchboardTo(regions.source, env),
              Address.parseAll(regions.source.address),
              ofSeconds(20));
      loseFirstManagerAndPrimary(regions);
      List<String> outcome = new ArrayList<>();
      primaries.read(0, new AskStation(false), found -> outcome.add(""), outcome::add);
      regions.await("the read ends", () -> !outcome.isEmpty());
      assertEquals(List.of(""), outcome);
    }
  }

  @Test
  void enlistingAgainEndsOnlyOnceTheStandbyHasTheLatestWrites() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      String whole = forgetOtherManagers(regions.source);
      regions.finish(regions.enlist(false));
      Runnable heal =
          regions.world.cut(
              regions.source.machines,
              regions.standby.cluster.nodes.stream().map(node -> node.loops.get(0)).toList());
      loseFirstManagerAndPrimary(regions);
      heal.run();
      regions.source.address = whole;
      Position latest = regions.stations(regions.source).get(0).position();

      regions.finish(regions.enlist(false));
      Mirrored reached = regions.stations(regions.standby).get(0).mirrored();
      assertEquals(latest, Objects.requireNonNull(reached).position());
    }
  }

  @Test
  void enlistingAgainFailsIfTheSourceHasLostWrites() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      regions.finish(regions.enlist(false));
      new TokenUsers(regions).stop();
      regions.run(ofSeconds(5));
      regions.source.loseAllAndRecover();
      assertTrue(regions.attempt(regions.enlist(false)).contains("--accept-loss"));
    }
  }

  @Test
  void aReaderThatHasPassedTheSealHearsOfTheSuccessorBeforeAnyTime() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      regions.finish(regions.enlist(false));
      regions.finish(regions.switchOver());
      Position end = regions.stations(regions.source).get(0).position();
      Address primary = regions.source.primaryOf(0).loops.get(0).address();
      List<String> heard = new ArrayList<>();
      LogTail.Listener listener =
          new LogTail.Listener() {
            @Override
            public void locate(int partition, Consumer<List<Address>> then) {
              then.accept(List.of(primary));
            }

            @Override
            public void onEntries(int partition, Entries run, byte[] schema) {}

            @Override
            public void onSucceeded(int partition, String successor) {
              heard.add(successor);
            }

            @Override
            public void onCaughtUp(int partition, PollTime time) {
              heard.add(time.toString());
            }

            @Override
            public void onBroken(int partition, LogTail.Break cause) {
              heard.add(cause.name());
            }
          };
      Environment env = regions.source.add("reader").start();
      LogTail.start(env, switchboardTo(regions.source, env), List.of(end), listener);
      regions.await("the reader hears something", () -> !heard.isEmpty());
      assertEquals(regions.standby.address, heard.get(0));
    }
  }

  @Test
  void aNewStandbyDoesNotLetADismissedOneStopTheSource() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      regions.finish(regions.enlist(false));
      regions.source.ask(
          new OperatorMessage.ChangeRole(new RoleChange(RoleChange.Kind.GUARD)),
          OperatorMessage.RoleChanged.class);
      regions.run(ofSeconds(1));
      regions.finish(regions.force());
      TwoRegions.Region next = regions.addRegion(1);
      regions.finish(TwoRegions.enlist(next, regions.source, false));
      regions.run(ofSeconds(10));
      assertEquals("", regions.stations(regions.source).get(0).successor());

      regions.finish(TwoRegions.force(next));
      regions.run(ofSeconds(10));
      assertEquals(next.address, regions.stations(regions.source).get(0).successor());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDismissedStandbyNeitherFollowsNorStopsItsSource(boolean getsAnother) {
    try (TwoRegions regions = regions(1, 1, 1)) {
      regions.finish(regions.enlist(false));
      regions.source.ask(
          new OperatorMessage.ChangeRole(new RoleChange(RoleChange.Kind.GUARD)),
          OperatorMessage.RoleChanged.class);
      if (getsAnother) {
        regions.finish(TwoRegions.enlist(regions.addRegion(1), regions.source, false));
      }
      regions.run(ofSeconds(20));
      assertTrue(regions.standby.status().standby().lagMillis() > 15_000);
      regions.finish(regions.force());
      regions.run(ofSeconds(10));
      assertEquals("", regions.stations(regions.source).get(0).successor());
      assertTrue(regions.standby.status().warnings().toString().contains("old cluster"));
    }
  }
}
