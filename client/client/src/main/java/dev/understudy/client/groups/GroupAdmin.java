package dev.understudy.client.groups;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.understudy.client.Outcome;
import dev.understudy.protocol.Partitioning;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupCommand.Describe;
import dev.understudy.service.consumers.GroupSettings;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Creates and destroys consumer groups. Every partition has a row for each, and a group exists once
 * its <i>home</i> has one: the partition of its name. That gets the row last and loses it first, so
 * a command that fails on the way can be repeated.
 *
 * <p>Each method throws {@link IllegalArgumentException} for a bad name, and otherwise ends later.
 */
public final class GroupAdmin {
  private static final int OPEN_CALLS = 256;

  private final ClusterAccess cluster;
  private final Consumer<String> whenDestroyed;

  GroupAdmin(ClusterAccess cluster, Consumer<String> whenDestroyed) {
    this.cluster = cluster;
    this.whenDestroyed = whenDestroyed;
  }

  public void describe(String group, Consumer<Describe.Answer> then, Consumer<String> failed) {
    atHome(
        new Describe(GroupCommand.requireName(group)),
        body -> then.accept(Describe.Answer.CODEC.fromBytes(body)),
        failed);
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
            // If a recovery has emptied the home, the consumers are still to hear of each loss.
            boolean[] wasThere = {false};
            inOthers(
                new Describe(group),
                body -> wasThere[0] |= Describe.Answer.CODEC.fromBytes(body).settings() != null,
                () ->
                    store(
                        group,
                        settings,
                        wasThere[0] ? start.again() : start,
                        () -> then.accept(true),
                        failed),
                failed);
          }
        },
        failed);
  }

  /** Gives the group those settings, and begins it wherever it is lacking. */
  public void store(
      String group,
      GroupSettings settings,
      GroupCommand.Start start,
      Runnable then,
      Consumer<String> failed) {
    GroupCommand create = creation(group, settings, start);
    inOthers(create, body -> {}, () -> atHome(create, body -> then.run(), failed), failed);
  }

  /** Tells whether there was such a group. */
  public void destroy(String group, Consumer<Boolean> then, Consumer<String> failed) {
    GroupCommand destroy = new GroupCommand.Destroy(group);
    describe(
        group,
        found ->
            atHome(
                destroy,
                body -> {
                  whenDestroyed.accept(group);
                  inOthers(
                      destroy, unused -> {}, () -> then.accept(found.settings() != null), failed);
                },
                failed),
        failed);
  }

  /** For a group whose home has it. */
  void repair(String group, GroupSettings settings, IntStream lacking, Runnable ended) {
    GroupCommand create = creation(group, settings, GroupCommand.Start.LOST);
    new Sweep(create, lacking, body -> {}, ended, reason -> ended.run()).goOn();
  }

  private GroupCommand creation(String group, GroupSettings settings, GroupCommand.Start start) {
    return new GroupCommand.Create(group, settings, start, cluster.switchboard().cluster());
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

  /** Runs a command in some partitions, and shows each result. It ends once no call is open. */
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
