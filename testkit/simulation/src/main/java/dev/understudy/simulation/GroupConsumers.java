package dev.understudy.simulation;

import static dev.understudy.env.Nanos.MILLISECOND;

import dev.understudy.client.Client;
import dev.understudy.client.groups.GroupReader;
import dev.understudy.client.groups.GroupReader.Taken;
import dev.understudy.client.groups.Groups;
import dev.understudy.client.groups.Losses;
import dev.understudy.emulator.Machine;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.EventType;
import dev.understudy.service.consumers.ConsumerMessage.Kind;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupSettings;
import dev.understudy.simulation.check.GroupDeliveries;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has each client run a consumer of one group, of either kind. They dawdle, fail now and then, fail
 * for good at a few events, and die with events in hand. All that they get goes to the checker.
 */
final class GroupConsumers {
  private static final String GROUP = "pushes";

  private final GroupDeliveries checker;
  private final EventType type;
  private final int partitions;
  private final long seed;
  private final GroupSettings settings;

  /** Whether the last that a consumer has found is that the group exists. */
  private boolean exists;

  GroupConsumers(GroupDeliveries checker, EventType type, int partitions, long seed) {
    this.type = type;
    this.checker = checker;
    this.partitions = partitions;
    this.seed = seed;
    // Where events never expire unread, only their delivery can end the run well.
    long holdMillis = SeededRandom.mix(seed, 251) % 3 == 0 ? 1000 : 3_600_000;
    settings = new GroupSettings(2000, 500, holdMillis);
  }

  /** On the machine of a client that is ready. */
  void join(int index, Machine machine, Environment env, Client client) {
    SeededRandom random = new SeededRandom(SeededRandom.mix(seed, 252 + index));
    new Consumer(machine, env, client.groups(), random).create();
  }

  void closeAccounts() {
    checker.closeAccounts();
  }

  /**
   * A group cannot be created while a partition is down, or before its feature level. Nor can a
   * consumer know of it while its home is down and every other partition has lost it or is down
   * too.
   */
  @Nullable String objection(IntPredicate among) {
    boolean canBeFound =
        among.test(Partitioning.partitionOf(GROUP, partitions))
            || IntStream.range(0, partitions).filter(checker::hasGroupIn).anyMatch(among);
    return exists && canBeFound ? checker.objection(among) : null;
  }

  /** Otherwise it may rightly keep old events. */
  boolean hasGotAllIn(int partition) {
    return exists && checker.objection(each -> each == partition) == null;
  }

  private final class Consumer implements GroupReader.Receiver {
    private final Machine machine;
    private final Environment env;
    private final Groups groups;
    private final SeededRandom random;
    private Kind kind = Kind.HANDLER;
    private @Nullable GroupReader reader;

    Consumer(Machine machine, Environment env, Groups groups, SeededRandom random) {
      this.machine = machine;
      this.env = env;
      this.groups = groups;
      this.random = random;
    }

    void create() {
      groups.admin.create(
          GROUP,
          settings,
          GroupCommand.Start.OLDEST,
          isNew -> {
            machine.tell(() -> exists = true);
            start();
          },
          reason -> env.schedule(500 * MILLISECOND, this::create));
    }

    private void start() {
      kind = random.nextBoolean() ? Kind.HANDLER : Kind.POLLER;
      reader = groups.read(GROUP, kind);
      ask(reader);
    }

    private void ask(GroupReader from) {
      from.next(random.nextInt(8) == 0 ? 1 + random.nextInt(3) : 1000, this);
    }

    @Override
    public void onEvents(List<Taken> events) {
      GroupReader from = Objects.requireNonNull(reader);
      int luck = random.nextInt(1000);
      env.schedule(
          luck < 700 ? 0 : random.nextLong((luck < 998 ? 30 : 3000) * MILLISECOND),
          () -> handle(from, events));
    }

    private void handle(GroupReader from, List<Taken> events) {
      int diesAt = random.nextInt(300) == 0 ? random.nextInt(events.size()) : events.size();
      Set<String> failedKeys = new HashSet<>();
      List<Taken> handled = new ArrayList<>();
      List<Taken> failed = new ArrayList<>();
      for (Taken each : events.subList(0, diesAt)) {
        int partition = Partitioning.partitionOf(each.event.key(), partitions);
        boolean readsOn = kind == Kind.POLLER;
        if (readsOn || !failedKeys.contains(each.event.key())) {
          machine.tell(
              partition, () -> checker.onDelivered(partition, each.event, each.id, readsOn));
          if (fails(each)) {
            failedKeys.add(each.event.key());
            failed.add(each);
          } else {
            handled.add(each);
            machine.tell(partition, () -> checker.onHandled(partition, each.event.cursor()));
          }
        }
      }
      if (diesAt < events.size()) {
        env.reached("a consumer dies with events in hand");
        from.close();
        env.schedule(random.nextLong(1000 * MILLISECOND), this::start);
      } else if (kind == Kind.HANDLER) {
        from.acknowledge(handled, () -> {});
        failed.forEach(each -> from.reject(each, "as drawn"));
        ask(from);
      } else {
        groups.acknowledge(GROUP, handled.stream().map(each -> each.id).toList(), count -> {});
        ask(from);
      }
    }

    /** Of a few keys, the event of the third message always does. */
    private boolean fails(Taken taken) {
      boolean isPoison =
          taken.event.key().length() == 2
              && String.valueOf(type.plain(taken.event.value())).startsWith("{id=3,");
      return isPoison || random.nextInt(kind == Kind.HANDLER ? 200 : 2000) == 0;
    }

    @Override
    public void onLosses(Losses losses, Runnable heard) {
      losses
          .partitions()
          .forEach(loss -> machine.tell(loss.partition(), () -> checker.onLoss(loss)));
      heard.run();
      ask(Objects.requireNonNull(reader));
    }

    @Override
    public void onEnded(String reason, boolean lacksGroup) {
      machine.tell(() -> exists &= !lacksGroup);
      env.schedule(100 * MILLISECOND, lacksGroup ? this::create : this::start);
    }
  }
}
