package dev.understudy.state.standby;

import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.Station;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Decides that a cluster's closed partitions may be emptied. A promotion changes the standby's role
 * before it does anything final, and this commits only if the role is as it was before its checks.
 * So either they see the promotion, or that finds the standby given up.
 */
public final class EmptyingPermit {
  private static final String GIVEN_UP =
      "`restore --give-up` has ended this standby, and must be run again if it was interrupted.";

  private static final AskStation ASK = new AskStation(false);

  private final StationPoll standby;
  private final Function<Role.Elder, StationPoll> reach;
  private final BiConsumer<String, Consumer<Boolean>> askIfRunning;
  private final Runnable done;
  private final Consumer<String> failed;

  /** The two functions lead to other clusters. */
  public EmptyingPermit(
      StationPoll standby,
      Function<Role.Elder, StationPoll> reach,
      BiConsumer<String, Consumer<Boolean>> askIfRunning,
      Runnable done,
      Consumer<String> failed) {
    this.standby = standby;
    this.reach = reach;
    this.askIfRunning = askIfRunning;
    this.done = done;
    this.failed = failed;
  }

  static Consumer<Role> unlessGivenUp(Runnable then, Consumer<String> failed) {
    return role -> {
      if (role.isGivenUp()) {
        failed.accept(GIVEN_UP);
      } else {
        then.run();
      }
    };
  }

  public void start() {
    standby.askRole(
        role -> standby.once(unused -> ASK, found -> check(role, found), failed), failed);
  }

  private void check(Role role, List<Station> found) {
    Runnable commit = () -> commit(role, found);
    Mirrored copy =
        found.stream()
            .filter(each -> each.isPromotable() || each.isUnpacking())
            .findFirst()
            .map(Station::mirrored)
            .orElse(null);
    if (copy == null) {
      commit.run();
    } else if (!role.mustStop(copy.source()) && found.stream().noneMatch(Station::isPromoted)) {
      standby.askStandby(told -> requireOtherCopy(copy.elderIn(role), told.rival(), commit));
    } else if (role.isGivenUp()) {
      commit.run();
    } else {
      failed.accept(
          "a promotion has begun, and some closed partitions have or are loading a whole copy. Open them with `promote` or `promote --force` first.");
    }
  }

  /** A silent source may be lost, or may have handed over. */
  private void requireOtherCopy(Role.Elder source, String rival, Runnable then) {
    if (rival.isEmpty()) {
      reach
          .apply(source)
          .once(
              unused -> ASK,
              found ->
                  require(
                      found.stream().noneMatch(this::mayHandOverHere),
                      "the source has stopped for a switch. Finish that with `promote`, or try `promote --give-up` on the source first.",
                      then),
              reason -> failed.accept(silenceOf("the source " + source.address())));
    } else {
      askIfRunning.accept(
          rival, runs -> require(runs, silenceOf("the source's successor " + rival), then));
    }
  }

  private boolean mayHandOverHere(Station ofSource) {
    return ofSource.mode() == Mode.SEALED
        && (ofSource.successor().isEmpty() || ofSource.isSucceededBy(standby.address));
  }

  private static String silenceOf(String holder) {
    return holder
        + " does not answer, so this may be the only copy. Keep it with `promote --force`. To be rid of it, erase this cluster's directories.";
  }

  private void commit(Role checked, List<Station> found) {
    standby.changeRole(
        RoleChange.givingUp(checked),
        after -> {
          if (after.isKnown()) {
            require(
                after.isGivenUp(),
                "the cluster's role has changed meanwhile, as by `promote`. Nothing was emptied. See `status`.",
                done);
          } else {
            require(
                found.stream().anyMatch(each -> each.mode() != Mode.STANDBY),
                "to end a standby takes feature level 2, since nothing else bars a `promote` meanwhile. Finish the upgrade first, or erase this cluster's directories.",
                done);
          }
        },
        failed);
  }

  private void require(boolean holds, String refusal, Runnable then) {
    if (holds) {
      then.run();
    } else {
      failed.accept(refusal);
    }
  }
}
