package dev.understudy.cli;

import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.backup.SetAsideEvents;
import dev.understudy.cli.backup.StuckCalls.Remedy;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.env.Rights;
import dev.understudy.process.support.Json;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Connection;
import dev.understudy.service.EventType;
import dev.understudy.service.consumers.EventId;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.consumers.GroupSettings;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "consumers",
    description =
        "Creates and destroys consumer groups, and treats the events that they set aside.",
    subcommands = {
      ConsumersCommand.Create.class,
      ConsumersCommand.Destroy.class,
      ConsumersCommand.Failed.class
    })
final class ConsumersCommand {
  private ConsumersCommand() {}

  private abstract static class OnGroup implements Callable<Integer> {
    @Mixin private ClusterOptions options = new ClusterOptions();

    @Parameters(paramLabel = "GROUP", description = "The group's name.")
    String group = "";

    abstract void runOn(Connection cluster);

    @Override
    public Integer call() {
      GroupCommand.requireName(group);
      try (Connection cluster =
          Connection.connect(
              options.managers(), options.security(Rights.CLIENT), options.clientSettings())) {
        EventType.of(cluster.schema());
        runOn(cluster);
        return 0;
      } catch (CallFailedException failed) {
        throw new Failure(failed.reason() + ". The command can be repeated");
      }
    }
  }

  @Command(name = "create", description = "Creates a group, or changes the times of one.")
  static final class Create extends OnGroup {
    @Option(names = "--from-now", description = "Have a new group pass over the events so far.")
    private boolean fromNow;

    @Option(
        names = "--ack-within",
        paramLabel = "SECONDS",
        description = "An event that is not acknowledged by then is delivered again. Default: 15.")
    private @Nullable Integer ackSeconds;

    @Option(
        names = "--retry-for",
        paramLabel = "SECONDS",
        description =
            "An event that has failed three times, and this long, is set aside. Default: 30.")
    private @Nullable Integer retrySeconds;

    @Option(
        names = "--hold-for",
        paramLabel = "SECONDS",
        description = "Keep the group's unread events this long past their time. Default: 86400.")
    private @Nullable Integer holdSeconds;

    @Override
    void runOn(Connection cluster) {
      GroupCommand.Describe.Answer found =
          cluster.awaitGroups((admin, then, failed) -> admin.describe(group, then, failed));
      GroupSettings old = Objects.requireNonNullElse(found.settings(), GroupSettings.DEFAULTS);
      GroupSettings settings =
          new GroupSettings(
              millisOf(ackSeconds, old.ackMillis()),
              millisOf(retrySeconds, old.retryMillis()),
              millisOf(holdSeconds, old.holdMillis()));
      GroupCommand.Start start = fromNow ? GroupCommand.Start.NOW : GroupCommand.Start.OLDEST;
      boolean isNew =
          cluster.awaitGroups(
              (admin, then, failed) -> admin.create(group, settings, start, then, failed));
      if (!isNew) {
        cluster.<Boolean>awaitGroups(
            (admin, then, failed) -> admin.store(group, settings, () -> then.accept(true), failed));
      }
      System.out.printf(
          "%s: --ack-within %d --retry-for %d --hold-for %d%n",
          isNew ? "Created " + group : group + " keeps its position",
          settings.ackMillis() / 1000,
          settings.retryMillis() / 1000,
          settings.holdMillis() / 1000);
    }

    private static long millisOf(@Nullable Integer seconds, long otherwise) {
      return seconds == null ? otherwise : TimeUnit.SECONDS.toMillis(seconds);
    }
  }

  @Command(
      name = "destroy",
      description = "Removes a group for good, with its position and its set-aside events.")
  static final class Destroy extends OnGroup {
    @Override
    void runOn(Connection cluster) {
      boolean existed =
          cluster.awaitGroups((admin, then, failed) -> admin.destroy(group, then, failed));
      System.out.println(existed ? "Destroyed " + group + "." : "There is no group " + group + ".");
    }
  }

  @Command(
      name = "failed",
      description = "Lists the events that a group has set aside, as JSON Lines.")
  static final class Failed extends BackupCommands.OnPartitions {
    @Parameters(paramLabel = "GROUP", description = "The group's name.")
    private String group = "";

    @Option(names = "--key", paramLabel = "KEY", description = "Only those of this key.")
    private @Nullable String key;

    @Option(names = "--id", paramLabel = "ID", description = "Only this event.")
    private @Nullable String id;

    @Option(names = "--retry", description = "Have them delivered again, each key's in order.")
    private boolean retry;

    @Option(names = "--discard", description = "Remove them for good. They are printed first.")
    private boolean discard;

    @Override
    public Integer call() {
      if (retry && discard) {
        throw new IllegalArgumentException("give either --retry or --discard");
      }
      EventId only = id == null ? null : EventId.parse(id);
      try (Partitions partitions = connect()) {
        long found =
            new SetAsideEvents(partitions, group, key, only)
                .treat(
                    retry ? Remedy.RETRY : discard ? Remedy.DISCARD : Remedy.NONE, Failed::print);
        System.err.printf(
            "%,d events were %s.%n", found, retry ? "retried" : discard ? "discarded" : "found");
        return 0;
      }
    }

    /** An event must not be discarded unless it has been printed. */
    private static void print(SetAsideEvents.Line line) {
      System.out.println(Json.line(line));
      if (System.out.checkError()) {
        throw new Failure("standard output cannot be written");
      }
    }
  }
}
