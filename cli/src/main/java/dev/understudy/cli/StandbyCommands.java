package dev.understudy.cli;

import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.backup.StandbyOperations;
import dev.understudy.process.support.Json;
import dev.understudy.protocol.Standby;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.state.standby.PromotionStakes;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that keep a second cluster ready, and put it into service. */
final class StandbyCommands {
  private StandbyCommands() {}

  @Command(
      name = "standby",
      description = {
        "Makes an empty cluster follow another, and returns once it has caught up.",
        "It needs as many partitions, or a multiple, and refuses calls until it is promoted."
      })
  static final class Follow extends BackupCommands.Transfer {
    @Option(names = "--of", paramLabel = "ADDRESS", description = "The cluster to follow.")
    private String source = "";

    @Option(
        names = "--accept-loss",
        description =
            "Drop the writes that the source has lost, as after `recover`, and follow it again.")
    private boolean acceptsLoss;

    @Option(
        names = "--none",
        description = "Instead: this cluster has no standby, so none may follow it or stop it.")
    private boolean hasNone;

    @Option(names = "--json", description = "Print the outcome as JSON.")
    private boolean json;

    private record Following(String source, int partitions) {}

    @Override
    public Integer call() throws IOException {
      if (hasNone ? !source.isEmpty() || acceptsLoss : source.isEmpty()) {
        throw new IllegalArgumentException("give either --of, or --none alone");
      }
      return hasNone ? dismiss() : follow();
    }

    private int dismiss() {
      try (Partitions cluster = connect()) {
        new StandbyOperations(cluster).dismissStandbys();
        System.out.println(
            json ? Json.line(Map.of("done", true)) : "No standby can follow or stop this cluster.");
        return 0;
      }
    }

    private int follow() throws IOException {
      try (Partitions standby = connect();
          Partitions followed = connectTo(source)) {
        new StandbyOperations(standby)
            .follow(followed, acceptsLoss, BackupCommands.scratch(), copiesAtOnce(followed));
        System.out.println(
            json
                ? Json.line(new Following(source, standby.count))
                : "All %d partitions follow %s.".formatted(standby.count, source));
        return 0;
      }
    }
  }

  @Command(
      name = "promote",
      description = {
        "Makes a standby serve in place of its source, whose clients move over by themselves.",
        "Without --yes it only says what is at stake. After an interruption, run it again."
      })
  static final class Promote extends BackupCommands.OnPartitions {
    @Option(
        names = "--force",
        description = "Do not wait for the source, and lose its last writes.")
    private boolean force;

    @Option(names = "--yes", description = "Do it.")
    private boolean yes;

    @Option(
        names = "--give-up",
        description =
            "Instead, with the source as --cluster: let it serve again after an interrupted promotion.")
    private boolean giveUp;

    @Option(
        names = "--forget",
        paramLabel = "ADDRESS",
        description = "Instead: no longer try to stop that old cluster, which is gone for good.")
    private @Nullable String gone;

    @Option(
        names = "--without-tried-versions",
        description =
            "Go ahead even if a version that only some nodes ran may have left rows that this one cannot read.")
    private boolean withoutTriedVersions;

    @Option(names = "--json", description = "Print the outcome as JSON.")
    private boolean json;

    /**
     * What has happened, or would.
     *
     * @param losesWritesAfter null if it loses none
     * @param unusable the partitions that stay closed
     * @param mayLoseMessages whether a lost delivery may not be made again
     */
    private record Report(
        boolean done,
        String source,
        @Nullable String losesWritesAfter,
        List<Integer> unusable,
        boolean mayLoseMessages) {}

    @Override
    public Integer call() throws IOException {
      if (giveUp && force) {
        throw new IllegalArgumentException("give either --force or --give-up");
      } else if (gone != null && (giveUp || force)) {
        throw new IllegalArgumentException("give --forget without --force or --give-up");
      }
      try (Partitions cluster = connect()) {
        StandbyOperations standbyOperations = new StandbyOperations(cluster);
        if (gone != null) {
          return forget(standbyOperations, gone);
        } else if (giveUp) {
          standbyOperations.giveUp();
          System.out.println(
              json ? Json.line(Map.of("done", true)) : "No partition is stopped for a standby.");
          return 0;
        }
        if (withoutTriedVersions) {
          standbyOperations.doWithoutTriedVersions();
        }
        return promote(standbyOperations, standbyOperations.stakes(), cluster);
      }
    }

    private int forget(StandbyOperations standbyOperations, String old) {
      standbyOperations.requireForgettable(old);
      PrintStream words = json ? System.err : System.out;
      words.println(
          "If " + old + " ever returns, nothing stops it, and both clusters serve the same keys.");
      if (yes) {
        standbyOperations.forget(old);
      }
      words.println(yes ? "Done." : "Nothing was changed. To go ahead, add --yes.");
      if (json) {
        System.out.println(Json.line(Map.of("done", yes)));
      }
      return 0;
    }

    private int promote(
        StandbyOperations standbyOperations, PromotionStakes stakes, Partitions cluster)
        throws IOException {
      boolean hasOutbox = cluster.schema.hasOutbox();
      boolean loses = force && stakes.closed() > stakes.unusable().size();
      String through = loses ? Instant.ofEpochMilli(stakes.throughMillis()).toString() : null;
      PrintStream words = json ? System.err : System.out;
      words.println(describe(stakes, through, hasOutbox, cluster.count));
      boolean pausesTimers =
          force
              && stakes.closed() > 0
              && warnOfClocks(standbyOperations.standing(), cluster, words);
      List<Integer> unusable = force ? stakes.unusable() : List.of();
      if (stakes.closed() > 0 && yes) {
        if (force) {
          unusable =
              Stream.concat(
                      unusable.stream(),
                      standbyOperations.force(stakes, pausesTimers).unusable().stream())
                  .distinct()
                  .sorted()
                  .toList();
        } else {
          standbyOperations.switchOver(stakes, BackupCommands.scratch());
        }
        words.println(
            unusable.isEmpty()
                ? "Done. This cluster serves."
                : "This cluster serves, except partitions " + unusable + ".");
      } else if (stakes.closed() > 0) {
        words.println("Nothing was changed. To go ahead, add --yes.");
      } else if (yes) {
        standbyOperations.conclude();
      }
      if (json) {
        System.out.println(
            Json.line(
                new Report(
                    stakes.closed() == 0 || (yes && unusable.isEmpty()),
                    stakes.source(),
                    through,
                    unusable,
                    force && hasOutbox && stakes.losesMessages())));
      }
      return yes && !unusable.isEmpty() ? 1 : 0;
    }

    /** Returns whether timers must be paused. Nobody can know whose time was the right one. */
    private static boolean warnOfClocks(Standby standing, Partitions cluster, PrintStream words) {
      if (standing.aheadMillis() != 0) {
        words.println("WARNING: " + Standby.describeSkew(standing.aheadMillis()) + ".");
      }
      if (standing.isKnownInStep() || !cluster.schema.hasTimers()) {
        return false;
      }
      boolean canPause = cluster.featureLevel >= Levels.THIRD;
      words.println(
          "This cluster's time is not known to be within a second of the source's, so "
              + (canPause
                  ? "no timer fires after the switch until you check its clocks and run `resume-timers`."
                  : "timers may fire early. Pausing them needs feature level 3: check its clocks first."));
      return canPause;
    }

    private String describe(
        PromotionStakes stakes, @Nullable String through, boolean hasOutbox, int partitions) {
      if (stakes.closed() == 0) {
        return "This cluster has been promoted already.";
      } else if (!force) {
        return "No write is lost%s. %s stops for good, and its clients move here."
            .formatted(
                stakes.closed() < partitions
                    ? ", except in partitions that --force has opened"
                    : "",
                stakes.source());
      }
      List<String> lines = new ArrayList<>();
      if (through != null) {
        lines.add(
            "Writes that %s has acknowledged since %s may be lost."
                .formatted(stakes.source(), through));
      }
      if (hasOutbox) {
        lines.add(
            "A message may stay though the write that sent it is lost, and so arrive twice if that runs again.");
      }
      if (hasOutbox && stakes.losesMessages()) {
        lines.add(
            "A message that was delivered since then may be lost, as its sender no longer has it.");
      }
      if (!stakes.unpacking().isEmpty()) {
        lines.add(
            "Partitions %s are loading a whole copy, and stay closed. Run this again in a moment."
                .formatted(stakes.unpacking()));
      }
      List<Integer> lacking = new ArrayList<>(stakes.unusable());
      lacking.removeAll(Set.copyOf(stakes.unpacking()));
      if (!lacking.isEmpty()) {
        lines.add(
            "Partitions %s have no whole copy, and stay closed. Run this again if the source returns, or open them empty with `restore --give-up`."
                .formatted(lacking));
      }
      lines.add(
          "The source stops for good once this cluster reaches it. Until then, keep clients away from it.");
      return String.join("\n", lines);
    }
  }
}
