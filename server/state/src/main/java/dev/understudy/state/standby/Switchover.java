package dev.understudy.state.standby;

import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.Standby;
import dev.understudy.state.ids.Mode;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.Mirrored;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.machine.Transition.Seal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A planned promotion. No partition of the standby opens before every one of the source has closed
 * for good, and none closes for good before the standby has all that they hold. The partitions
 * remember how far it has come, so it can be run again from anywhere.
 */
public final class Switchover {
  /** Callers wait meanwhile. Then the source goes on serving. */
  private static final Duration LONGEST_STOP = Duration.ofSeconds(10);

  /** The source is closed only once the standby has caught up in less than this. */
  private static final long CLOSE_BEHIND_NANOS = 3_000_000_000L;

  private static final long ROLE_PERIOD_NANOS = 1_000_000_000L;

  private static final String TAKEN = "the source has handed over to another standby";
  private static final String REOPENED =
      "another command has opened a part of the source again. Run this one again.";
  private static final AskStation ASK = new AskStation(false);

  private final Environment env;
  private final StationPoll source;
  private final StationPoll standby;
  private final String successor;
  private final Function<byte[], @Nullable String> objection;
  private final Runnable done;
  private final Consumer<String> failed;
  private final Set<byte[]> inherited = new TreeSet<>(Arrays::compare);
  private Role roleOfSource = Role.UNKNOWN;
  private boolean hasTriedLoading;
  private BiConsumer<Runnable, Consumer<String>> keyCheck = (passed, refused) -> passed.run();

  /** An earlier command may have forced a partition open, which then lacks deliveries. */
  private boolean wasPartlyPromoted;

  /** The objection tells why the standby cannot read rows of a schema, or gives null. */
  public Switchover(
      Environment env,
      StationPoll source,
      StationPoll standby,
      Function<byte[], @Nullable String> objection,
      Runnable done,
      Consumer<String> failed) {
    this.env = env;
    this.source = source;
    this.standby = standby;
    successor = standby.address;
    this.objection = objection;
    this.done = done;
    this.failed = failed;
  }

  /**
   * Sets a check of the standby's keys. It runs once that has caught up, before the source stops.
   */
  public Switchover checkingKeysBy(BiConsumer<Runnable, Consumer<String>> check) {
    keyCheck = check;
    return this;
  }

  /** It gives up if the standby has not caught up within the patience. */
  public void start(Duration patience) {
    source.askRole(
        role -> {
          roleOfSource = role;
          catchUp(env.nanos() + patience.toNanos());
        },
        this::onSourceFailed);
  }

  private void onSourceFailed(String reason) {
    failed.accept("in the source, " + reason + " If it is lost, use --force.");
  }

  /**
   * Tells the managers of a promotion that has opened every partition, in case it ended before
   * that.
   */
  public static void conclude(
      StationPoll standby, String successor, Runnable done, Consumer<String> failed) {
    standby.askRole(
        role ->
            standby.changeRole(
                new RoleChange(RoleChange.Kind.SUCCEED, successor, role.inherited()),
                after -> done.run(),
                failed),
        failed);
  }

  /**
   * Opens the standby whatever it lacks. Partitions that the operator was told would stay closed do
   * so, since the time that was named says nothing of them.
   */
  public static void force(
      StationPoll standby,
      String successor,
      List<Integer> leftClosed,
      boolean pausesTimers,
      Consumer<List<Station>> then,
      Consumer<String> failed) {
    Consumer<List<Station>> opened =
        after -> {
          if (after.stream().anyMatch(each -> each.mode() == Mode.STANDBY)) {
            then.accept(after);
          } else {
            conclude(standby, successor, () -> then.accept(after), failed);
          }
        };
    standby.askRole(
        before ->
            standby.once(
                unused -> ASK,
                found ->
                    standby.changeRole(
                        new RoleChange(RoleChange.Kind.FORCE, successor, sourceIn(found, before)),
                        EmptyingPermit.unlessGivenUp(
                            () ->
                                promoteUsable(
                                    standby, successor, leftClosed, pausesTimers, opened, failed),
                            failed),
                        failed),
                failed),
        failed);
  }

  /** Ends the duty to stop an earlier cluster, which the operator knows to be gone. */
  public static void forget(
      StationPoll promoted, String old, Runnable done, Consumer<String> failed) {
    RoleChange stopped =
        new RoleChange(RoleChange.Kind.STOPPED, "", List.of(new Role.Elder(old, 0)));
    promoted.once(
        unused -> ASK,
        found ->
            promoted.until(
                partition -> found.get(partition).mustStop(old) ? Transition.Promote.agreed() : ASK,
                (partition, station) -> !station.mustStop(old),
                after -> promoted.changeRole(stopped, role -> done.run(), failed),
                failed),
        failed);
  }

  private static List<Role.Elder> sourceIn(List<Station> found, Role role) {
    return found.stream()
        .map(Station::mirrored)
        .filter(Objects::nonNull)
        .map(each -> each.elderIn(role))
        .limit(1)
        .toList();
  }

  private static void promoteUsable(
      StationPoll standby,
      String successor,
      List<Integer> leftClosed,
      boolean pausesTimers,
      Consumer<List<Station>> then,
      Consumer<String> failed) {
    Transition.Promote plain = new Transition.Promote(successor, 0);
    Transition promote = pausesTimers ? new Transition.PromotePaused(plain) : plain;
    Set<Integer> left = new TreeSet<>(leftClosed);
    standby.until(
        partition -> left.contains(partition) ? ASK : promote,
        (partition, station) -> left.contains(partition) || !station.isPromotable(),
        then,
        failed);
  }

  /** Lets a source serve again that an unfinished switch has stopped, if that is not yet final. */
  public static void giveUp(StationPoll source, Runnable done, Consumer<String> failed) {
    source.once(
        unused -> ASK,
        found -> unlessFinal(found, () -> reopen(source, found, done, failed), failed),
        failed);
  }

  private static void reopen(
      StationPoll source, List<Station> found, Runnable done, Consumer<String> failed) {
    source.once(
        seals(Seal.Kind.REOPEN, found, ""), after -> unlessFinal(after, done, failed), failed);
  }

  private static void unlessFinal(List<Station> found, Runnable then, Consumer<String> failed) {
    successorsIn(found)
        .findFirst()
        .ifPresentOrElse(
            address ->
                failed.accept("this cluster has handed over for good. Run `promote` on " + address),
            then);
  }

  private static Stream<String> successorsIn(List<Station> found) {
    return found.stream().map(Station::successor).filter(address -> !address.isEmpty());
  }

  private static IntFunction<SystemCommand> seals(
      Seal.Kind kind, List<Station> found, String address) {
    return partition -> new Seal(kind, Seal.attemptAt(found.get(partition).restoration()), address);
  }

  private boolean isOurs(String address) {
    return !address.isEmpty() && ClusterAddress.idIn(address) == ClusterAddress.idIn(successor);
  }

  private void catchUp(long deadlineNanos) {
    source.once(
        unused -> ASK,
        found -> {
          long askedNanos = env.nanos();
          if (!successorsIn(found).allMatch(this::isOurs)) {
            failed.accept(TAKEN);
            return;
          } else if (!roleOfSource.isKnown()
              && found.stream().anyMatch(each -> each.mode() == Mode.SUCCEEDING)) {
            failed.accept(
                "the source has yet to stop an older cluster, and needs feature level 2 to pass that on");
            return;
          }
          Runnable reached =
              () -> {
                if (!hasTriedLoading
                    && found.stream().noneMatch(each -> each.mode() == Mode.SEALED)) {
                  long leftNanos = deadlineNanos - env.nanos();
                  compareTimes(() -> tryLoading(leftNanos));
                } else if (env.nanos() - askedNanos < CLOSE_BEHIND_NANOS) {
                  close(found);
                } else {
                  catchUp(deadlineNanos);
                }
              };
          limit(
              awaitStandby(found, reached, failed),
              deadlineNanos,
              "of the standby have not caught up");
        },
        this::onSourceFailed);
  }

  private void compareTimes(Runnable then) {
    source.askTime(
        old ->
            standby.askTime(
                own -> {
                  long behindMillis = old.leastMillis() - own.mostMillis();
                  long skewMillis = Math.max(behindMillis, own.leastMillis() - old.mostMillis());
                  if (skewMillis <= Standby.MOST_SKEW_MILLIS) {
                    then.run();
                  } else {
                    failed.accept(
                        Standby.describeSkew(behindMillis > 0 ? -skewMillis : skewMillis) + ".");
                  }
                },
                failed),
        this::onSourceFailed);
  }

  /** The source stops for good, so its successor must be able to serve. */
  private void tryLoading(long leftNanos) {
    hasTriedLoading = true;
    Runnable then = () -> keyCheck.accept(() -> catchUp(env.nanos() + leftNanos), failed);
    standby.askRole(
        role -> {
          if (role.isKnown()) {
            standby.tryLoading(then, failed);
          } else {
            then.run();
          }
        },
        failed);
  }

  private void close(List<Station> found) {
    long deadlineNanos = env.nanos() + LONGEST_STOP.toNanos();
    Consumer<String> abort = reason -> abort(found, reason);
    StationPoll.Round closing =
        source.once(
            seals(Seal.Kind.CLOSE, found, ""),
            closed -> {
              if (closed.stream().allMatch(each -> each.mode() == Mode.SEALED)) {
                limit(
                    awaitStandby(closed, () -> pledge(closed, deadlineNanos, abort), abort),
                    deadlineNanos,
                    "of the standby have not caught up");
              } else {
                abort.accept("another command has opened the source again.");
              }
            },
            abort);
    limit(closing, deadlineNanos, "of the source have not stopped");
  }

  private void abort(List<Station> found, String reason) {
    env.reached("a switch to a standby is given up");
    Consumer<String> stuck =
        unused ->
            failed.accept(
                reason + " Some of the source may still be stopped, so run the command again.");
    unlessFinal(
        found,
        () ->
            reopen(source, found, () -> failed.accept(reason + " The source serves again."), stuck),
        stuck);
  }

  private void limit(StationPoll.Round round, long deadlineNanos, String complaint) {
    env.schedule(
        Math.max(0, deadlineNanos - env.nanos()),
        () ->
            round.fail(
                "%d partitions %s in time. See `status`.".formatted(round.open(), complaint)));
  }

  private StationPoll.Round awaitStandby(
      List<Station> ofSource, Runnable then, Consumer<String> otherwise) {
    int factor = standby.partitions / source.partitions;
    StationPoll.Round round =
        standby.until(
            unused -> new AskStation(true),
            (partition, station) ->
                hasReached(station, ofSource.get(partition / factor).position()),
            found -> {
              wasPartlyPromoted |= found.stream().anyMatch(Station::isPromoted);
              inheritAll(found, then, otherwise);
            },
            otherwise);
    endOnceGivenUp(round);
    return round;
  }

  /** A standby that is being emptied follows nobody, and so never catches up. */
  private void endOnceGivenUp(StationPoll.Round round) {
    Runnable again = () -> endOnceGivenUp(round);
    env.schedule(
        ROLE_PERIOD_NANOS,
        () -> {
          if (!round.isOver()) {
            standby.askRole(
                EmptyingPermit.unlessGivenUp(again, round::fail), silence -> again.run());
          }
        });
  }

  /** The source's service may change until it has closed. */
  private void inheritAll(List<Station> found, Runnable then, Consumer<String> otherwise) {
    for (byte[] schema : found.stream().map(Station::schema).toList()) {
      if (schema.length > 0 && inherited.add(schema)) {
        Consumer<String> refused =
            reason ->
                otherwise.accept("the standby has not taken on the source's service: " + reason);
        String unfit = objection.apply(schema);
        if (unfit == null) {
          standby.inherit(schema, () -> inheritAll(found, then, otherwise), refused);
        } else {
          refused.accept(unfit);
        }
        return;
      }
    }
    then.run();
  }

  private static boolean hasReached(Station station, Position goal) {
    Mirrored mirrored = station.mirrored();
    return mirrored != null
        && (station.isPromoted()
            || (station.isPromotable()
                && mirrored.position().index() >= goal.index()
                && mirrored.position().term() >= goal.term()));
  }

  /** From here on, a {@link EmptyingPermit} either sees the source closed or fails to commit. */
  private void pledge(List<Station> closed, long deadlineNanos, Consumer<String> abort) {
    boolean[] isOver = {false};
    Consumer<Runnable> ifFirst =
        outcome -> {
          if (!isOver[0]) {
            isOver[0] = true;
            outcome.run();
          }
        };
    Consumer<String> refused = reason -> ifFirst.accept(() -> abort.accept(reason));
    standby.changeRole(
        new RoleChange(
            RoleChange.Kind.PLEDGE, "", List.of(new Role.Elder(source.address, source.partitions))),
        EmptyingPermit.unlessGivenUp(() -> ifFirst.accept(() -> forward(closed)), refused),
        refused);
    env.schedule(
        Math.max(0, deadlineNanos - env.nanos()),
        () -> refused.accept("the standby's managers have not answered in time."));
  }

  /**
   * The first partition decides alone, or two switches at once could each get a part of the source.
   */
  private void forward(List<Station> closed) {
    IntFunction<SystemCommand> forwards = seals(Seal.Kind.FORWARD, closed, successor);
    source.once(
        partition -> partition == 0 ? forwards.apply(0) : ASK,
        found -> {
          if (!successorsIn(found).allMatch(this::isOurs)) {
            failed.accept(TAKEN);
          } else if (found.get(0).successor().isEmpty()) {
            failed.accept(REOPENED);
          } else {
            forwardAll(closed);
          }
        },
        failed);
  }

  /**
   * A final seal may also come from the source's role, after the partition was reopened and took
   * writes. Its attempt is then a later one than the standby has caught up with.
   */
  private void forwardAll(List<Station> closed) {
    source.once(
        seals(Seal.Kind.FORWARD, closed, successor),
        after -> {
          if (after.stream().map(Station::successor).allMatch(this::isOurs)
              && attemptsIn(after).equals(attemptsIn(closed))) {
            open();
          } else {
            failed.accept(REOPENED);
          }
        },
        failed);
  }

  private static List<Long> attemptsIn(List<Station> found) {
    return found.stream().map(each -> Seal.attemptAt(each.restoration())).toList();
  }

  private void open() {
    Transition promote =
        wasPartlyPromoted ? new Transition.Promote("", 0) : Transition.Promote.agreed();
    standby.until(
        unused -> promote,
        (partition, station) -> station.mode() != Mode.STANDBY,
        unused -> tellManagers(),
        failed);
  }

  /** The source's managers also hear of it from their nodes. */
  private void tellManagers() {
    standby.changeRole(
        new RoleChange(RoleChange.Kind.SUCCEED, successor, source.dutiesIn(roleOfSource)),
        own ->
            source.changeRole(
                new RoleChange(RoleChange.Kind.HAND_OVER, successor, List.of()),
                old -> done.run(),
                silence -> done.run()),
        failed);
  }
}
