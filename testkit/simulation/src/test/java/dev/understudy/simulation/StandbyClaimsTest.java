package dev.understudy.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Cursor;
import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.Write;
import dev.understudy.client.Callback;
import dev.understudy.client.Client;
import dev.understudy.client.Outcome;
import dev.understudy.client.Watches;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.Remains;
import dev.understudy.env.ClusterAddress;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.BoundService;
import dev.understudy.service.Services;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.events.EventPage;
import dev.understudy.service.events.StoredEvent;
import dev.understudy.simulation.inboxes.PartitionInbox;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.ResumeTimers;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition.Promote;
import dev.understudy.state.machine.Transition.Seal;
import dev.understudy.state.machine.Visit;
import dev.understudy.state.reach.Primaries;
import dev.understudy.state.standby.PromotionStakes;
import dev.understudy.state.standby.Switchover;
import dev.understudy.workload.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** A standby holds what it says, and a switch to it ends. */
class StandbyClaimsTest extends RegionsStories {
  private static final Scenario SLOW_DISKS =
      Scenario.parse("[fleet]\nnodes = 3\ndisk_sync = '10ms'");

  @Test
  void refusedCallsOfAHeapServiceDoNotHoldUpASwitch() {
    BoundService heap = Services.bind(PartitionInbox.class);
    try (TwoRegions regions = regions(1, 1, 1, heap, SLOW_DISKS)) {
      regions.finish(regions.enlist(false));
      List<Client> clients =
          Stream.generate(() -> regions.clientOf(regions.source)).limit(100).toList();
      List<Outcome> outcomes = new ArrayList<>();
      byte[] call = heap.contract().method("append").encode("ann", "hi");
      for (int at = 0; at < 3000; at++) {
        Client client = clients.get(at % clients.size());
        regions.world.after(
            ofMillis(2L * at),
            () -> client.write("ann", call, (outcome, body) -> outcomes.add(outcome)));
      }
      List<String> outcome = regions.start(regions.switchOver());
      regions.run(ofSeconds(5));
      assertEquals(List.of(""), outcome);
      regions.await("all are answered", () -> outcomes.size() == 3000);
      assertEquals(Set.of(Outcome.OK), Set.copyOf(outcomes));
    }
  }

  @Test
  void theTimeOfASecondStandbyStandsStillFromTheSwitchToTheFirst() {
    try (TwoRegions regions = regions(1, 2, 1)) {
      TwoRegions.Region first = regions.addRegion(2);
      regions.finish(TwoRegions.enlist(first, regions.source, false));
      regions.finish(regions.enlist(false));
      regions.finish(TwoRegions.switchOver(regions.source, first));
      assertLeftBehind(regions, first);
    }
  }

  @Test
  void soDoesThatOfOneWhichNeedsAFullCopy() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      TwoRegions.Region first = regions.addRegion(1);
      regions.finish(TwoRegions.enlist(first, regions.source, false));
      regions.finish(regions.enlist(false));
      new TokenUsers(regions);
      Runnable heal =
          regions.world.cut(
              regions.source.machines,
              regions.standby.cluster.nodes.stream().map(node -> node.loops.get(0)).toList());
      regions.run(ofSeconds(15));
      regions.finish(TwoRegions.switchOver(regions.source, first));
      heal.run();
      assertLeftBehind(regions, first);
      assertTrue(regions.count("a standby takes a full copy") > 0);
    }
  }

  private static void assertLeftBehind(TwoRegions regions, TwoRegions.Region successor) {
    regions.run(ofSeconds(20));
    assertTrue(regions.standby.status().standby().lagMillis() >= 19_000);
    assertTrue(regions.standby.status().warnings().toString().contains(successor.address));
  }

  public interface Names {
    @Write
    void add(@Key String name);
  }

  public static class Register implements Names, HeapState<List<String>> {
    private final List<String> names = new ArrayList<>();

    @Override
    public void add(String name) {
      names.add(name);
    }

    @Override
    public List<String> save() {
      return names;
    }

    @Override
    public void load(List<String> saved) {
      names.addAll(saved);
    }
  }

  public static final class Unfit extends Register {
    @Override
    public void load(List<String> saved) {
      throw new IllegalStateException("as wanted");
    }
  }

  @Test
  void aSwitchIsRefusedIfTheStandbyCannotLoadTheState() {
    BoundService sound = Services.bind(Register.class);
    try (TwoRegions regions = regions(1, 1, 1, sound, TwoRegions.scenario())) {
      List<Outcome> outcomes = new ArrayList<>();
      byte[] call = sound.contract().method("add").encode("ann");
      regions.clientOf(regions.source).write("ann", call, (outcome, body) -> outcomes.add(outcome));
      regions.await("the write is answered", () -> outcomes.contains(Outcome.OK));
      TwoRegions.Region unfit = regions.addRegion(1, Services.bind(Unfit.class));
      regions.finish(TwoRegions.enlist(unfit, regions.source, false));

      String outcome = regions.attempt(TwoRegions.switchOver(regions.source, unfit));
      assertTrue(outcome.contains("cannot load"), outcome);
      assertEquals(0, regions.count("a partition is sealed"));
    }
  }

  @Test
  void aSwitchItselfChecksThatTheStandbyCanRunWhatItHasTaken() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      TwoRegions.Region unfit = regions.addRegion(1, Services.bind(PartitionInbox.class));
      regions.finish(TwoRegions.enlist(unfit, regions.source, false));
      assertTrue(regions.attempt(TwoRegions.switchOver(regions.source, unfit)).contains("service"));
      assertEquals(1L, call(regions, regions.clientOf(regions.source), "note", 0, "list", 1L));
    }
  }

  @Test
  void aSwitchKeepsTheWritesOfAPartitionThatARivalHasReopened() {
    try (TwoRegions regions = regions(1, 2, 1)) {
      regions.finish(regions.enlist(false));
      Client client = regions.clientOf(regions.source);
      List<String> outcome = regions.start(regions.switchOver());
      regions.await("the first final seal", () -> regions.count("a partition is sealed") == 3);
      regions.operator.pause();
      Runnable heal =
          regions.world.cut(
              regions.source.machines,
              regions.standby.cluster.nodes.stream().map(node -> node.loops.get(0)).toList());
      Seal reopen = new Seal(Seal.Kind.REOPEN, 0, "");
      List<Station> reopened = new ArrayList<>();
      regions
          .source
          .canvass(regions.source.add("rival").start())
          .once(unused -> reopen, reopened::addAll, Assertions::fail);
      regions.await("the rival gives up", () -> !reopened.isEmpty());
      assertEquals(1L, call(regions, client, "note", keyIn(1), "list", 7L));
      regions.run(ofSeconds(4));
      assertTrue(regions.count("a partition is told its cluster's role") > 0);
      regions.operator.resume();
      regions.await("the command ends", () -> !outcome.isEmpty());
      heal.run();
      if (!outcome.get(0).isEmpty()) {
        regions.finish(regions.switchOver());
      }
      assertEquals(
          List.of(7L), call(regions, regions.clientOf(regions.standby), "list", keyIn(1), "list"));
    }
  }

  @Test
  void aJobLearnsThatItsClusterHasHandedOver() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      regions.finish(regions.enlist(false));
      regions.finish(regions.switchOver());
      byte[] call = TwoRegions.SERVICE.contract().method("note").encode(0, "list", 1L);
      assertTrue(
          regions
              .attempt(inSource(regions, new Visit(1, 0, null, "0", call)))
              .contains(regions.standby.address));
    }
  }

  @Test
  void aPartitionThatFollowsNothingHasNoWholeCopy() {
    try (TwoRegions regions = regions(1, 2, 1)) {
      Station emptied = regions.stations(regions.standby).get(0);
      regions.finish(regions.enlist(false));
      assertEquals(
          List.of(0),
          PromotionStakes.of(List.of(emptied, regions.stations(regions.standby).get(1)))
              .unusable());
    }
  }

  @Test
  void aHalfRestoredSourceGivesNoUsableCopy() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      regions.finish(regions.enlist(false));
      restore(regions, RestoreStep.bare(7, 0, false));
      assertEquals(List.of(0), regions.stakes().unusable());
      restore(regions, RestoreStep.bare(RestoreStep.GIVING_UP, 1, true));
      assertEquals(List.of(), regions.stakes().unusable());
    }
  }

  private static void restore(TwoRegions regions, RestoreStep step) {
    regions.finish(inSource(regions, step));
    regions.run(ofSeconds(10));
  }

  private static TwoRegions.Command inSource(TwoRegions regions, SystemCommand command) {
    return (env, done, failed) ->
        new Primaries(
                env,
                new Switchboard(env, ClusterAddress.idIn(regions.source.address), Member.NOBODY),
                regions.source.cluster.managerAddresses,
                ofSeconds(20))
            .write(0, command, unused -> done.run(), failed);
  }

  @Test
  void aRefillSurvivesTheLossOfTheSourceAndOfThePrimary() {
    try (TwoRegions regions =
        regions(
            1, 1, 1, TwoRegions.SERVICE, TwoRegions.scenario().with("fleet.disk_sync", "30ms"))) {
      regions.finish(regions.enlist(false));
      TokenUsers users = new TokenUsers(regions);
      regions.run(ofSeconds(3));
      Runnable heal = regions.cutRegions();
      regions.run(ofSeconds(20));
      LongSupplier copied = users.repeatableWrite(0);
      assertEquals(1, copied.getAsLong());
      users.stop();
      Host primary = regions.standby.primaryOf(0);
      heal.run();
      awaitUnpacking(regions);
      regions.run(ofMillis(100));
      primary.hold(Machine::kill);
      regions.cutRegions();
      regions.run(ofSeconds(10));
      assertEquals(List.of(), regions.stakes().unusable());
      assertEquals(1, regions.count("a standby goes on with a staged copy"));
      primary.release();
      regions.world.heal();
      regions.finish(regions.switchOver());
      assertEquals(1, copied.getAsLong());
      users.assertNothingLost();
    }
  }

  @Test
  void aFastClockMovesNeitherTheTimeOfACopyNorTheLag() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      TokenUsers users = new TokenUsers(regions);
      regions.standby.primaryOf(0).loops.get(0).clock().jump(ofSeconds(45));
      regions.run(ofSeconds(15));
      regions.finish(regions.enlist(false));
      regions.cutRegions();
      long cutMillis = users.wallMillis();
      regions.run(ofSeconds(10));
      assertEquals(1, regions.count("a standby takes a full copy"));
      assertTrue(regions.stakes().throughMillis() <= cutMillis);
      assertTrue(Math.abs(regions.standby.status().standby().lagMillis() - 10_000) < 3000);
    }
  }

  private static void setClocks(TwoRegions regions, TwoRegions.Region region, Duration by) {
    region.machines.forEach(machine -> machine.clock().jump(by));
    regions.run(ofSeconds(2));
    new Operator(
            region.add("setter" + regions.world.nanos()).start(), region.cluster.managerAddresses)
        .ask(new OperatorMessage.AcceptClocks(), ofSeconds(5).toNanos(), reply -> {});
    regions.run(ofSeconds(8));
  }

  @Test
  void aSwitchToAnotherTimeIsRefusedUntilTheClocksAreMended() {
    for (int days : List.of(-2, 2)) {
      try (TwoRegions regions = regions(1, 1, 1)) {
        setClocks(regions, regions.standby, Duration.ofDays(days));
        regions.finish(regions.enlist(false));
        String outcome = regions.attempt(regions.switchOver());
        assertTrue(outcome.contains("accept-clocks"), outcome);
        assertEquals(0, regions.count("a partition is sealed"));

        setClocks(regions, regions.standby, Duration.ofDays(-days));
        regions.finish(regions.switchOver());
      }
    }
  }

  @Test
  void aClockThatWasMendedHidesNoLag() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      setClocks(regions, regions.standby, Duration.ofHours(1));
      regions.finish(regions.enlist(false));
      setClocks(regions, regions.standby, Duration.ofHours(-1));
      regions.cutRegions();
      regions.run(ofSeconds(10));

      assertEquals(10_000, (double) regions.standby.status().standby().lagMillis(), 3000);
    }
  }

  @Test
  void aPartitionThatIsPromotedLaterGetsTheMessagesThatItsCopyLacks() {
    Scenario scenario = TwoRegions.scenario().with("fleet.disk_sync", "30ms");
    try (TwoRegions regions = regionsApart(1, 2, scenario)) {
      regions.finish(regions.enlist(false));
      int target = keyIn(0);
      int sender = keyIn(1);
      Client client = regions.clientOf(regions.source);
      Runnable heal = regions.cutRegions();
      for (int row = 0; row < 700; row++) {
        call(regions, client, "note", target, row + "x".repeat(30_000), 1L);
      }
      regions.run(ofSeconds(20));
      heal.run();
      awaitUnpacking(regions);
      call(regions, client, "send", sender, target, 7L);
      regions.run(ofSeconds(2));
      regions.cutRegions();
      regions.run(ofMillis(1500));
      assertEquals(List.of(0), regions.stakes().unusable());
      regions.finish(regions.force());
      regions.run(ofSeconds(20));
      regions.finish(regions.force());
      regions.run(ofSeconds(10));
      assertEquals(
          List.of(7L), call(regions, regions.clientOf(regions.standby), "list", target, "sent"));
    }
  }

  @Test
  void aMemberThatItCannotReachDoesNotKeepItFromAFullCopy() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      regions.finish(regions.enlist(false));
      int backup =
          regions
              .source
              .ask(new OperatorMessage.AskPartition(0), OperatorMessage.PartitionStatus.class)
              .backups()
              .get(0);
      regions.world.cut(regions.source.cluster.node(backup).loops, regions.standby.machines);
      outrunTheLog(regions, 0);
      regions.run(ofSeconds(45));

      assertTrue(regions.standby.status().standby().lagMillis() < 5000);
    }
  }

  private static void outrunTheLog(TwoRegions regions, int key) {
    Runnable heal = regions.cutRegions();
    Client client = regions.clientOf(regions.source);
    for (int row = 0; row < 50; row++) {
      call(regions, client, "note", key, row + "x".repeat(30_000), 1L);
    }
    regions.run(ofSeconds(15));
    heal.run();
  }

  @Test
  void aSendersFullCopyCostsNoMessageThatTheStandbyHad() {
    Scenario scenario = TwoRegions.scenario().with("fleet.disk_sync", "30ms");
    try (TwoRegions regions = regionsApart(1, 2, scenario)) {
      regions.finish(regions.enlist(false));
      int target = keyIn(0);
      int sender = keyIn(1);
      Client client = regions.clientOf(regions.source);
      regions.world.cut(regions.source.primaryOf(0).loops, regions.standby.machines);
      List<Long> saved = new ArrayList<>();
      for (long next = 0; next < 100; next++) {
        long token = next;
        byte[] send = TwoRegions.SERVICE.contract().method("send").encode(sender, target, token);
        client.write("" + sender, send, (outcome, body) -> saved.add(token));
        regions.run(ofMillis(20));
      }
      regions.run(ofMillis(400));
      outrunTheLog(regions, sender);
      regions.await("the copy", () -> regions.count("a standby takes a full copy") > 0);
      regions.run(ofSeconds(10));
      regions.cutRegions();
      regions.finish(regions.force());
      regions.run(ofSeconds(10));

      assertEquals(100, saved.size());
      assertEquals(saved, call(regions, regions.clientOf(regions.standby), "list", target, "sent"));
    }
  }

  @Test
  void aPlannedSwitchThatEndsAForcedOneSendsTheKeptMessagesAgain() {
    try (TwoRegions regions = regions(1, 2, 1)) {
      regions.finish(regions.enlist(false));
      SystemCommand force = new Promote(regions.standby.address, 0);
      Runnable heal = regions.cutRegions();
      call(regions, regions.clientOf(regions.source), "send", keyIn(1), keyIn(0), 7L);
      regions.run(ofSeconds(2));
      regions.finish(
          (env, done, failed) ->
              regions.standby.primaries(env).write(0, force, unused -> done.run(), failed));
      heal.run();
      regions.finish(regions.switchOver());
      regions.run(ofSeconds(5));

      assertEquals(
          List.of(7L), call(regions, regions.clientOf(regions.standby), "list", keyIn(0), "sent"));
    }
  }

  @Test
  void aCursorFromTheSourceLeavesNoGapInAStandbyThatIsBehindAndOpensAtOnce() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      setClocks(regions, regions.standby, Duration.ofMinutes(-1));
      regions.finish(regions.enlist(false));
      Client old = regions.clientOf(regions.source);
      call(regions, old, "add", 1, 7L, "");
      Cursor now = eventsOfKeyOne(regions, old, null).latest();
      regions.run(ofSeconds(3));
      regions.cutRegions();
      long cutNanos = regions.world.nanos();
      regions.finish(regions.force());
      assertTrue(regions.world.nanos() - cutNanos < 1_000_000_000L);

      Client moved = regions.clientOf(regions.standby);
      call(regions, moved, "add", 1, 8L, "");
      List<StoredEvent> all = eventsOfKeyOne(regions, moved, Cursor.OLDEST).events();
      assertEquals(
          List.of(all.get(1).cursor()),
          eventsOfKeyOne(regions, moved, now).events().stream().map(StoredEvent::cursor).toList());
    }
  }

  private static EventPage eventsOfKeyOne(
      TwoRegions regions, Client client, @Nullable Cursor after) {
    List<EventPage> pages = new ArrayList<>();
    Watches.Reader reader =
        new Watches.Reader() {
          @Override
          public void onPage(EventPage page) {
            pages.add(page);
          }

          @Override
          public void onFailed(String reason) {
            throw new AssertionError(reason);
          }
        };
    client.watches().read("1", after, 9, reader);
    regions.await("the events are read", () -> !pages.isEmpty());
    return pages.get(0);
  }

  @Test
  void aStandbyIsKnownInStepOnlyWithinASecondOfItsSource() {
    for (int seconds : List.of(-3, 0, 3)) {
      try (TwoRegions regions = regions(1, 1, 1)) {
        setClocks(regions, regions.standby, ofSeconds(seconds));
        regions.finish(regions.enlist(false));
        regions.cutRegions();
        regions.run(ofSeconds(20));

        assertEquals(seconds == 0, regions.standby.status().standby().isKnownInStep());
      }
    }
  }

  @Test
  void itIsNotOnceItsOwnTimeHasSteppedWithoutTheSource() {
    try (TwoRegions regions = regions(1, 1, 1)) {
      regions.finish(regions.enlist(false));
      regions.cutRegions();
      setClocks(regions, regions.standby, Duration.ofMinutes(1));

      assertFalse(regions.standby.status().standby().isKnownInStep());
      assertEquals(60_000, (double) regions.standby.status().standby().aheadMillis(), 1000);
    }
  }

  @Test
  void norAfterARestartWithoutTheSourceAndItsTimersThenWaitForTheOperator() {
    try (TwoRegions regions = regions(1, 2, 1)) {
      setClocks(regions, regions.standby, Duration.ofMinutes(1));
      regions.finish(regions.enlist(false));
      int key = keyIn(0);
      call(regions, regions.clientOf(regions.source), "add", key, 8L, "");
      regions.run(ofSeconds(1));
      regions.cutRegions();
      for (Host node : regions.standby.cluster.nodes) {
        node.hold(Machine::kill);
        node.release();
        regions.run(ofSeconds(10));
      }
      assertFalse(regions.standby.status().standby().isKnownInStep());

      regions.finish(
          (env, done, failed) ->
              Switchover.force(
                  regions.standby.canvass(env),
                  regions.standby.address,
                  List.of(),
                  true,
                  unused -> done.run(),
                  failed));
      Client client = regions.clientOf(regions.standby);
      call(regions, client, "send", key, keyIn(1), 7L);
      regions.run(ofSeconds(10));
      assertEquals(List.of(), call(regions, client, "list", key, "timed"));
      assertEquals(List.of(7L), call(regions, client, "list", keyIn(1), "sent"));

      regions.finish(
          (env, done, failed) ->
              regions
                  .standby
                  .primaries(env)
                  .write(0, new ResumeTimers(), unused -> done.run(), failed));
      regions.run(ofSeconds(2));
      assertEquals(List.of(8L), call(regions, client, "list", key, "timed"));
    }
  }

  @Test
  void statusWarnsOfAnySkewThatWouldBarAPlannedSwitch() {
    for (int seconds : List.of(-3, 0, 3)) {
      try (TwoRegions regions = regions(1, 1, 1)) {
        setClocks(regions, regions.standby, ofSeconds(seconds));
        regions.finish(regions.enlist(false));
        regions.run(ofSeconds(3));
        regions.cutRegions();
        regions.run(ofSeconds(20));
        String warnings = regions.standby.status().warnings().toString();
        assertEquals(seconds < 0, warnings.contains("fire late"), warnings);
        assertEquals(seconds > 0, warnings.contains("fire early"), warnings);
      }
    }
  }

  private static int keyIn(int partition) {
    return IntStream.range(0, 100)
        .filter(key -> Partitioning.partitionOf("" + key, 2) == partition)
        .findFirst()
        .orElseThrow();
  }

  private static @Nullable Object call(
      TwoRegions regions, Client client, String name, Object... arguments) {
    TypedMethod method = TwoRegions.SERVICE.contract().method(name);
    List<byte[]> results = new ArrayList<>();
    Callback then =
        (outcome, body) -> {
          assertEquals(Outcome.OK, outcome);
          results.add(body);
        };
    if (name.equals("list")) {
      client.read("" + arguments[0], method.encode(arguments), then);
    } else {
      client.write("" + arguments[0], method.encode(arguments), then);
    }
    regions.await("a call is answered", () -> !results.isEmpty());
    return method.decode(results.get(0));
  }

  private static void awaitUnpacking(TwoRegions regions) {
    regions.finish(
        (env, done, failed) ->
            regions
                .standby
                .canvass(env)
                .until(
                    unused -> new AskStation(false),
                    (partition, station) ->
                        partition > 0 || !Objects.requireNonNull(station.mirrored()).isUsable(),
                    unused -> done.run(),
                    failed));
  }

  @Test
  void aSettledMessageLeavesTheDisksThoughNoOtherFollows() {
    Scenario base = Scenario.parse("[fleet]\nnodes = 3\n[settings]\nlog_age = '20s'");
    try (TwoRegions regions = regions(1, 1, 1, TwoRegions.SERVICE, base)) {
      regions.finish(regions.enlist(false));
      String secret = "a secret, ".repeat(20);
      BooleanSupplier isOnADisk =
          () ->
              regions.standby.machines.stream()
                  .anyMatch(each -> Remains.of(secret.getBytes(UTF_8), each.drive()).isFound());
      byte[] call = TwoRegions.SERVICE.contract().method("flood").encode(0, 1, 1, secret);
      regions.clientOf(regions.source).write("0", call, (outcome, body) -> {});
      regions.run(ofSeconds(40));
      assertTrue(isOnADisk.getAsBoolean());

      // The minute for which it is kept, another until an idle partition's next step, and the age.
      regions.run(Duration.ofMinutes(2));

      assertFalse(isOnADisk.getAsBoolean());
    }
  }

  @Test
  void aLargeFanOutCostsNoMessageThatWasKept() {
    try (TwoRegions regions =
        regions(1, 1, 1, TwoRegions.SERVICE, Scenario.parse("[fleet]\nnodes = 3"))) {
      regions.finish(regions.enlist(false));
      Client client = regions.clientOf(regions.source);
      byte[] call =
          TwoRegions.SERVICE.contract().method("flood").encode(0, 1, 15, "x".repeat(200_000));
      List<Outcome> outcomes = new ArrayList<>();
      Runnable heal = regions.cutRegions();
      client.write("0", call, (outcome, body) -> outcomes.add(outcome));
      regions.run(ofSeconds(2));
      heal.run();
      regions.run(ofSeconds(10));
      assertEquals(List.of(Outcome.OK), outcomes);
      Mirrored mirrored =
          Objects.requireNonNull(regions.stations(regions.standby).get(0).mirrored());
      assertEquals(regions.stations(regions.source).get(0).position(), mirrored.position());
      assertTrue(mirrored.keptSinceMillis() < mirrored.sinceMillis());
    }
  }
}
