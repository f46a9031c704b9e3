package dev.understudy.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Environment;
import dev.understudy.manager.Operator;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.simulation.TwoRegions.Command;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.standby.EmptyingPermit;
import dev.understudy.state.standby.StationPoll;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Of {@code restore --give-up} and a promotion at the same time, exactly one goes ahead. */
class DischargeTest extends RegionsStories {
  private static Command discharge(TwoRegions regions) {
    return (env, done, failed) ->
        discharge(regions, regions.standby.canvass(env)).start(env, done, failed);
  }

  private static Command discharge(TwoRegions regions, StationPoll standby) {
    return (env, done, failed) ->
        new EmptyingPermit(
                standby,
                elder -> regions.source.canvass(env),
                (rival, then) -> then.accept(false),
                () -> findClosed(standby, done, failed),
                failed)
            .start();
  }

  /** The command goes on to empty those. */
  private static void findClosed(StationPoll standby, Runnable found, Consumer<String> failed) {
    standby.once(
        unused -> new AskStation(false),
        all -> {
          if (all.stream().anyMatch(each -> each.mode().isClosed)) {
            found.run();
          } else {
            failed.accept("nothing is left to empty");
          }
        },
        failed);
  }

  /** Returns whether the promotion has won. With a negative lead, it starts second. */
  private boolean race(Function<TwoRegions, Command> promotion, int leadMillis) {
    try (TwoRegions regions = regions(1, 2, 1)) {
      regions.finish(regions.enlist(false));
      List<String> promoted = startAfter(regions, -leadMillis, promotion.apply(regions));
      List<String> discharged = startAfter(regions, leadMillis, discharge(regions));
      regions.await("both end", () -> !promoted.isEmpty() && !discharged.isEmpty());
      regions.run(Duration.ofSeconds(3));

      boolean hasWon = promoted.get(0).isEmpty();
      String story = "with a lead of " + leadMillis + " ms: " + promoted + discharged;
      assertNotEquals(hasWon, discharged.get(0).isEmpty(), story);
      regions
          .stations(regions.source)
          .forEach(each -> assertEquals(hasWon ? Mode.SEALED : Mode.OPEN, each.mode(), story));
      return hasWon;
    }
  }

  private static List<String> startAfter(TwoRegions regions, int millis, Command command) {
    List<String> outcome = new ArrayList<>();
    var env = regions.standby.add("operator").start();
    env.schedule(
        Math.max(0, millis) * 1_000_000L,
        () -> command.start(env, () -> outcome.add(""), outcome::add));
    return outcome;
  }

  private void assertEachWinsSome(
      Function<TwoRegions, Command> promotion, int fromMillis, int toMillis) {
    Set<Boolean> outcomes = new TreeSet<>();
    for (int lead = fromMillis; lead <= toMillis; lead += 60) {
      outcomes.add(race(promotion, lead));
    }
    assertEquals(Set.of(false, true), outcomes);
  }

  @Test
  void aPlannedSwitchAndAGiveUpNeverBothGoAhead() {
    assertEachWinsSome(TwoRegions::switchOver, 0, 2100);
  }

  @Test
  void norDoAForcedOneAndAGiveUp() {
    assertEachWinsSome(TwoRegions::force, -900, 60);
  }

  @Test
  void oneThatIsHeldUpAfterItsChecksLosesToASwitchInBetween() {
    try (TwoRegions regions = regions(1, 2, 1)) {
      regions.finish(regions.enlist(false));
      List<Runnable> held = new ArrayList<>();
      Command slow =
          (env, done, failed) ->
              discharge(regions, holdingBackTheCommit(regions.standby, env, held))
                  .start(env, done, failed);
      List<String> discharged = startAfter(regions, 0, slow);
      regions.await("its checks have passed", () -> !held.isEmpty());
      regions.start(regions.switchOver());
      regions.await("the first final seal", () -> regions.count("a partition is sealed") == 3);
      regions.operator.pause();
      held.get(0).run();
      regions.await("it ends", () -> !discharged.isEmpty());

      assertTrue(discharged.get(0).contains("Nothing was emptied"), discharged.toString());
      regions.finish(regions.switchOver());
    }
  }

  private static StationPoll holdingBackTheCommit(
      TwoRegions.Region region, Environment env, List<Runnable> held) {
    Duration patience = Duration.ofSeconds(20);
    Operator managers = new Operator(env, region.cluster.managerAddresses);
    return new StationPoll(
        env,
        region.address,
        region.partitions,
        patience,
        (request, then) -> {
          Runnable ask = () -> managers.ask(request, patience.toNanos(), then);
          if (request instanceof OperatorMessage.ChangeRole order
              && order.change().kind() == RoleChange.Kind.GIVE_UP) {
            held.add(ask);
          } else {
            ask.run();
          }
        });
  }

  @Test
  void aStandbyIsNotEnlistedAgainWhileItIsBeingEmptied() {
    try (TwoRegions regions = regions(1, 2, 1)) {
      regions.finish(regions.enlist(false));
      regions.finish(discharge(regions));

      assertTrue(regions.attempt(regions.enlist(false)).contains("has ended this standby"));
      regions.standby.awaitStatus(
          "a warning", status -> status.warnings().toString().contains("cannot be promoted"));
    }
  }

  @Test
  void managersThatKeepNoRoleLetNoStandbyBeEmptied() {
    try (TwoRegions regions =
        new TwoRegions(1, 2, 1, TwoRegions.SERVICE, TwoRegions.scenario(), Levels.FIRST)) {
      regions.finish(regions.enlist(false));

      assertTrue(regions.attempt(discharge(regions)).contains("feature level 2"));
      regions.finish(regions.switchOver());
    }
  }
}
