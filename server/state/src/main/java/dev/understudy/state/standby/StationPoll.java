package dev.understudy.state.standby;

import dev.understudy.env.Address;
import dev.understudy.env.ClusterAddress;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.operations.OperatorMessage;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.call.CallPeek;
import dev.understudy.state.archive.LogLinks;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.machine.Position;
import dev.understudy.state.machine.Station;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.machine.TryLoad;
import dev.understudy.state.reach.Primaries;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts a command to all partitions of a cluster at once, and gathers their {@link Station}s. */
public final class StationPoll {
  private static final long PAUSE_NANOS = 20_000_000;

  /** So many are asked again in each pause. Each that is then done brings on two more. */
  private static final int MOST_PAUSING = 200;

  private static final int TIME_ATTEMPTS = 30;

  public final int partitions;
  final String address;
  final long cluster;
  final Environment env;
  private final Primaries primaries;
  private final LogLinks logs;
  private final Managers managers;

  /** Asks the cluster's leading manager, and always calls back. */
  @FunctionalInterface
  public interface Managers {
    void ask(OperatorMessage.Request request, Consumer<OperatorMessage.Reply> then);
  }

  /**
   * The address has the cluster's id. It gives up on a partition that is silent for the patience.
   */
  public StationPoll(
      Environment env, String address, int partitions, Duration patience, Managers managers) {
    this.managers = managers;
    this.address = address;
    cluster = ClusterAddress.idIn(address);
    this.env = env;
    this.partitions = partitions;
    Switchboard switchboard = new Switchboard(env, cluster, Member.NOBODY);
    logs = new LogLinks(env, switchboard);
    primaries = new Primaries(env, switchboard, Address.parseAll(address), patience);
  }

  /**
   * One command to each partition. Either all stations are given, or the first failure, or nothing.
   */
  public final class Round {
    private final Station[] stations = new Station[partitions];
    private final IntFunction<SystemCommand> commands;
    private final BiPredicate<Integer, Station> isDone;
    private final Consumer<List<Station>> then;
    private final Consumer<String> failed;
    private int open = partitions;
    private final ArrayDeque<Integer> undone = new ArrayDeque<>();
    private int pausing;
    private boolean isOver;

    private Round(
        IntFunction<SystemCommand> commands,
        BiPredicate<Integer, Station> isDone,
        Consumer<List<Station>> then,
        Consumer<String> failed) {
      this.commands = commands;
      this.isDone = isDone;
      this.then = then;
      this.failed = failed;
    }

    /** How many partitions it still waits for. */
    public int open() {
      return open;
    }

    boolean isOver() {
      return isOver;
    }

    public void fail(String reason) {
      if (!isOver) {
        isOver = true;
        failed.accept(reason);
      }
    }

    private void ask(int partition) {
      SystemCommand command = commands.apply(partition);
      Consumer<byte[]> answered = bytes -> onStation(partition, Station.CODEC.fromBytes(bytes));
      if (isOver) {
        return;
      } else if (command instanceof Transition) {
        primaries.write(partition, command, answered, this::fail);
      } else {
        primaries.read(partition, command, answered, this::fail);
      }
    }

    private void onStation(int partition, Station station) {
      boolean isRepeated = stations[partition] != null;
      stations[partition] = station;
      if (!isDone.test(partition, station)) {
        undone.add(partition);
        pauseMore();
      } else if (--open == 0 && !isOver) {
        isOver = true;
        then.accept(List.of(stations));
      } else if (isRepeated) {
        Stream.generate(undone::poll).limit(2).filter(Objects::nonNull).forEach(this::ask);
      }
    }

    private void pauseMore() {
      if (pausing < MOST_PAUSING && !undone.isEmpty()) {
        int partition = undone.remove();
        pausing++;
        env.schedule(
            PAUSE_NANOS,
            () -> {
              pausing--;
              ask(partition);
            });
      }
    }
  }

  public void askRole(Consumer<Role> then, Consumer<String> failed) {
    changeRole(new RoleChange(RoleChange.Kind.NONE), then, failed);
  }

  /** By how much a cluster's time is ahead of this process's monotonic clock. */
  record TimeOffset(long leastMillis, long mostMillis) {}

  void askTime(Consumer<TimeOffset> then, Consumer<String> failed) {
    askTime(0, then, failed);
  }

  private void askTime(int failures, Consumer<TimeOffset> then, Consumer<String> failed) {
    long askedMillis = env.nanos() / 1_000_000;
    logs.askPrimary(
        primaries.memberLocations,
        0,
        tag -> new LogMessage.Trace(tag, 0, Position.EMPTY),
        answer -> {
          if (answer instanceof LogMessage.Traced told) {
            then.accept(
                new TimeOffset(
                    told.wallMillis() - env.nanos() / 1_000_000, told.wallMillis() - askedMillis));
          } else if (failures < TIME_ATTEMPTS) {
            env.schedule(Primaries.pauseNanos(failures), () -> askTime(failures + 1, then, failed));
          } else {
            failed.accept(
                "partition 0 does not tell the time. See `status`, and run the command again.");
          }
        });
  }

  /** Fails unless the service can load every partition's state. That needs the second level. */
  void tryLoading(Runnable then, Consumer<String> failed) {
    List<String> failures = new ArrayList<>();
    int[] open = {partitions};
    Consumer<@Nullable String> ended =
        failure -> {
          Stream.ofNullable(failure).forEach(failures::add);
          if (--open[0] == 0) {
            failures.stream().findFirst().ifPresentOrElse(failed, then);
          }
        };
    for (int at = 0; at < partitions; at++) {
      int partition = at;
      primaries.read(
          partition, new TryLoad(), result -> ended.accept(loadFailure(partition, result)), ended);
    }
  }

  private static @Nullable String loadFailure(int partition, byte[] result) {
    return result.length == 0
        ? null
        : "the standby's service cannot load partition %d: %s. Deploy a version that can."
            .formatted(partition, Objects.requireNonNull(CallPeek.thrownIn(result)).detail());
  }

  /** Gives what the nodes have reported. Without a leader, that is nothing. */
  public void askStandby(Consumer<Standby> then) {
    managers.ask(
        new OperatorMessage.AskStatus(),
        reply ->
            then.accept(
                reply instanceof OperatorMessage.Status status ? status.standby() : Standby.NONE));
  }

  /** Gives the role after the change. Managers below the second feature level keep none. */
  public void changeRole(RoleChange change, Consumer<Role> then, Consumer<String> failed) {
    managers.ask(
        new OperatorMessage.AskStatus(),
        first -> {
          if (!(first instanceof OperatorMessage.Status status)) {
            failed.accept(reasonIn(first));
          } else if (status.featureLevel() < Levels.SECOND) {
            then.accept(Role.UNKNOWN);
          } else {
            managers.ask(
                new OperatorMessage.ChangeRole(change),
                reply -> {
                  if (reply instanceof OperatorMessage.RoleChanged changed) {
                    then.accept(changed.role());
                  } else {
                    failed.accept(reasonIn(reply));
                  }
                });
          }
        });
  }

  /**
   * Has the managers take over the lineage of that schema. They refuse one that their service
   * cannot run.
   */
  void inherit(byte[] schema, Runnable then, Consumer<String> failed) {
    managers.ask(
        new OperatorMessage.Inherit(schema),
        reply -> {
          if (reply instanceof OperatorMessage.Progress) {
            then.run();
          } else {
            failed.accept(reasonIn(reply));
          }
        });
  }

  private static String reasonIn(OperatorMessage.Reply reply) {
    return (reply instanceof OperatorMessage.Refused refused
            ? refused.reason()
            : "the managers have no leader")
        + ". Run the command again.";
  }

  /** The clusters that one which takes this one's place must stop. */
  List<Role.Elder> dutiesIn(Role own) {
    return own.unstopped().stream().map(each -> each.passedOnBy(cluster)).toList();
  }

  public Round once(
      IntFunction<SystemCommand> commands, Consumer<List<Station>> then, Consumer<String> failed) {
    return until(commands, (partition, station) -> true, then, failed);
  }

  /** Repeats each partition's command until its station is as wanted. */
  public Round until(
      IntFunction<SystemCommand> commands,
      BiPredicate<Integer, Station> isDone,
      Consumer<List<Station>> then,
      Consumer<String> failed) {
    Round round = new Round(commands, isDone, then, failed);
    IntStream.range(0, partitions).forEach(round::ask);
    return round;
  }
}
