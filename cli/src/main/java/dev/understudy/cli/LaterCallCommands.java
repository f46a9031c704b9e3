package dev.understudy.cli;

import dev.understudy.cli.backup.CallLine;
import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.backup.StuckCalls;
import dev.understudy.cli.support.Failure;
import dev.understudy.process.support.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands for timers and messages that wait for an operator. */
final class LaterCallCommands {
  private LaterCallCommands() {}

  @Command(
      name = "failed",
      description = "Lists the timers and messages whose call has failed, as JSON Lines.")
  static final class Failed extends BackupCommands.OnPartitions {
    @Option(names = "--key", paramLabel = "KEY", description = "Only those that call this key.")
    private @Nullable String key;

    @Option(
        names = "--retry",
        description =
            "Have them run again, in their first order. A sender's messages to a key stop at the first that fails again.")
    private boolean retry;

    @Option(names = "--discard", description = "Remove them for good. They are printed first.")
    private boolean discard;

    @Option(
        names = "--put-off",
        description = "Take the calls that wait for a version, space or a partition instead.")
    private boolean putOff;

    @Option(names = "--first", description = "Only the first message from each sender to each key.")
    private boolean first;

    @Option(names = "--json", description = "End with a count, as JSON.")
    private boolean json;

    private record Count(long failed, long retried, long discarded) {}

    @Override
    public Integer call() {
      if (retry && discard) {
        throw new IllegalArgumentException("give either --retry or --discard");
      } else if (retry && putOff) {
        throw new IllegalArgumentException("calls that are put off are retried by themselves");
      } else if (first && putOff) {
        throw new IllegalArgumentException("--put-off takes only each sender's first anyway");
      }
      StuckCalls.Remedy remedy =
          retry
              ? StuckCalls.Remedy.RETRY
              : discard ? StuckCalls.Remedy.DISCARD : StuckCalls.Remedy.NONE;
      try (Partitions partitions = connect()) {
        StuckCalls stuck = new StuckCalls(partitions);
        long found =
            putOff
                ? stuck.treatPutOff(key, remedy, Failed::print)
                : first
                    ? stuck.treatFirstFailed(key, remedy, Failed::print)
                    : stuck.treatFailed(key, remedy, Failed::print);
        if (json) {
          System.out.println(Json.line(new Count(found, retry ? found : 0, discard ? found : 0)));
        }
        System.err.printf(
            "%,d %s calls were %s.%n",
            found,
            putOff ? "put-off" : "failed",
            retry ? "retried" : discard ? "discarded" : "found");
        return 0;
      }
    }

    /** A call must not be discarded unless it has been printed. */
    private static void print(CallLine line) {
      System.out.println(Json.line(line));
      if (System.out.checkError()) {
        throw new Failure("standard output cannot be written");
      }
    }
  }

  @Command(
      name = "resume-timers",
      description =
          "Lets the timers fire that `restore --at` or `promote --force` has paused. Overdue ones do at once.")
  static final class ResumeTimers extends BackupCommands.OnPartitions {
    @Override
    public Integer call() {
      try (Partitions partitions = connect()) {
        System.out.printf(
            "Resumed the timers of %d partitions.%n", new StuckCalls(partitions).resumeTimers());
        return 0;
      }
    }
  }
}
