package dev.understudy.client.groups;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.client.Outcome;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Partitioning;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupCommand.Describe;
import dev.understudy.service.consumers.GroupSettings;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates and destroys consumer groups. Every partition has a row for each, and a group exists once
 * its <i>home</i> has one: the partition of its name. That gets the row last and loses it first, so
 * a command that fails on the way can be repeated. Each destruction begins a new generation there,
 * so it and a later creation may reach the other partitions in any order.
 *
 * <p>Each method throws {@link IllegalArgumentException} for a bad name, and otherwise ends later.
 */
public final class GroupAdmin {
  private static final int OPEN_CALLS = 256;

  /** So long a search waits for one partition before it also asks the next. */
  private static final long SILENCE_NANOS = 500_000_000;

  private final Environment env;
  private final ClusterAccess cluster;
  private final Consumer<String> whenDestroyed;

  GroupAdmin(Environment env, ClusterAccess cluster, Consumer<String> whenDestroyed) {
    this.env = env;
    this.cluster = cluster;
    this.whenDestroyed = whenDestroyed;
  }

  public void describe(String group, Consumer<Describe.Answer> then, Consumer<String> failed) {
    atHome(
        new Describe(GroupCommand.requireName(group)),
        body -> then.accept(Describe.Answer.CODEC.fromBytes(body)),
        failed);
  }

  /**
   * Gives a consumer the group's settings, or null if there is no such group. While the home is
   * silent any other partition's row will do, so that one that is down holds up only its own keys.
   */
  public void find(String group, Consumer<@Nullable GroupSettings> then, Consumer<String> failed) {
    new Search(new Describe(GroupCommand.requireName(group)), then, failed).ask(0);
  }

  /** Tells whether the group is new. One that exists stays as it is. */
  public void create(
      String group,
      GroupSettings settings,
      GroupCommand.Start start,
      Consumer<Boolean> then,
      Consumer<String> failed) {
    describe(
        group,
        found -> {
          if (found.settings() != null) {
            then.accept(false);
          } else if (found.groups() >= GroupCommand.MOST_GROUPS) {
            failed.accept("a cluster has at most " + GroupCommand.MOST_GROUPS + " consumer groups");
          } else {
            findGeneration(
                group,
                found,
                generation ->
                    everywhere(
                        new GroupCommand.Create(group, settings, start, generation),
                        () -> then.accept(true),
                        failed),
                failed);
          }
        },
        failed);
  }

  /** Gives the group those settings, and begins it wherever it is lacking. */
  public void store(String group, GroupSettings settings, Runnable then, Consumer<String> failed) {
    everywhere(
        new GroupCommand.Create(group, settings, GroupCommand.Start.OLDEST, null), then, failed);
  }

  private void everywhere(GroupCommand.Create create, Runnable then, Consumer<String> failed) {
    inOthers(create, body -> {}, () -> atHome(create, body -> then.run(), failed), failed);
  }

  /**
   * Gives the generation of the group, or that of the next if there is none, or null below level 4.
   * A recovery may have emptied the home, so without a group the others are asked too.
   */
  private void findGeneration(
      String group,
      Describe.Answer atHome,
      Consumer<@Nullable Long> then,
      Consumer<String> failed) {
    if (cluster.switchboard().heardLevel() < Levels.FOURTH) {
      then.accept(null);
    } else if (atHome.settings() != null) {
      then.accept(atHome.generation());
    } else {
      long[] latest = {atHome.generation()};
      inOthers(
          new Describe(group),
          body ->
              latest[0] = Math.max(latest[0], Describe.Answer.CODEC.fromBytes(body).generation()),
          () -> then.accept(latest[0]),
          failed);
    }
  }

  /** Tells whether there was such a group. */
  public void destroy(String group, Consumer<Boolean> then, Consumer<String> failed) {
    describe(
        group,
        found ->
            findGeneration(
                group,
                found,
                generation ->
                    destroy(group, generation, () -> then.accept(found.settings() != null), failed),
                failed),
        failed);
  }

  private void destroy(
      String group, @Nullable Long generation, Runnable then, Consumer<String> failed) {
    atHome(
        new GroupCommand.Destroy(group, generation, true),
        atHome -> {
          whenDestroyed.accept(group);
          inOthers(new GroupCommand.Destroy(group, generation, false), body -> {}, then, failed);
        },
        failed);
  }

  /** For a group that has been found. */
  void repair(String group, GroupSettings settings, IntStream lacking, Runnable ended) {
    GroupCommand create = new GroupCommand.Create(group, settings, GroupCommand.Start.OLDEST, null);
    new Sweep(create, lacking, body -> {}, ended, reason -> ended.run()).goOn();
  }

  private int homeOf(GroupCommand command) {
    return Partitioning.partitionOf(command.group(), cluster.routes().partitions());
  }

  private void atHome(GroupCommand command, Consumer<byte[]> then, Consumer<String> failed) {
    call(homeOf(command), command, then, failed);
  }

  private void inOthers(
      GroupCommand command, Consumer<byte[]> each, Runnable then, Consumer<String> failed) {
    int home = homeOf(command);
    IntStream others = IntStream.range(0, cluster.routes().partitions()).filter(at -> at != home);
    new Sweep(command, others, each, then, failed).goOn();
  }

  private void call(
      int partition, GroupCommand command, Consumer<byte[]> then, Consumer<String> failed) {
    int partitions = cluster.routes().partitions();
    cluster.call(
        partition,
        command.isWrite(),
        command.encode(),
        (outcome, body) -> {
          if (outcome != Outcome.OK) {
            failed.accept(new String(body, UTF_8));
          } else if (partitions != cluster.routes().partitions()) {
            failed.accept("the cluster has just got more partitions");
          } else {
            then.accept(body);
          }
        });
  }

  private final class Search {
    private final Describe question;
    private final Consumer<@Nullable GroupSettings> then;
    private final Consumer<String> failed;
    private boolean isOver;

    Search(Describe question, Consumer<@Nullable GroupSettings> then, Consumer<String> failed) {
      this.question = question;
      this.then = then;
      this.failed = failed;
    }

    /** Only the home can say that there is no group, or fail the search. */
    void ask(int behindHome) {
      int partitions = cluster.routes().partitions();
      if (isOver || behindHome >= partitions) {
        return;
      }
      boolean isHome = behindHome == 0;
      env.schedule(SILENCE_NANOS, () -> ask(behindHome + 1));
      call(
          (homeOf(question) + behindHome) % partitions,
          question,
          body -> {
            GroupSettings settings = Describe.Answer.CODEC.fromBytes(body).settings();
            endIf(isHome || settings != null, () -> then.accept(settings));
          },
          reason -> endIf(isHome, () -> failed.accept(reason)));
    }

    private void endIf(boolean decides, Runnable outcome) {
      if (decides && !isOver) {
        isOver = true;
        outcome.run();
      }
    }
  }

  /** Runs a command in some partitions. It ends once no call is open. */
  private final class Sweep {
    private final GroupCommand command;
    private final PrimitiveIterator.OfInt left;
    private final Consumer<byte[]> each;
    private final Runnable then;
    private final Consumer<String> failed;
    private String failure = "";
    private int open;

    Sweep(
        GroupCommand command,
        IntStream partitions,
        Consumer<byte[]> each,
        Runnable then,
        Consumer<String> failed) {
      this.command = command;
      left = partitions.iterator();
      this.each = each;
      this.then = then;
      this.failed = failed;
    }

    void goOn() {
      for (; open < OPEN_CALLS && failure.isEmpty() && left.hasNext(); open++) {
        int partition = left.nextInt();
        call(
            partition,
            command,
            body -> {
              each.accept(body);
              onEnded("");
            },
            reason -> onEnded("partition " + partition + ": " + reason));
      }
      if (open == 0 && failure.isEmpty()) {
        then.run();
      } else if (open == 0) {
        failed.accept(failure);
      }
    }

    private void onEnded(String reason) {
      failure = failure.isEmpty() ? reason : failure;
      open--;
      goOn();
    }
  }
}
