package dev.understudy.cli;

import dev.understudy.cli.backup.BackupWriter;
import dev.understudy.cli.backup.Exporter;
import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.backup.Reopener;
import dev.understudy.cli.backup.Restorer;
import dev.understudy.cli.backup.StandbyOperations;
import dev.understudy.cli.backup.storage.LocalStorage;
import dev.understudy.cli.backup.storage.Storage;
import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.cli.support.Operations;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Ranges;
import dev.understudy.protocol.operations.OperatorMessage.NoteBackup;
import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.wire.Levels;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that get data out of a cluster and into one. */
final class BackupCommands {
  private BackupCommands() {}

  /** A command that talks to the partitions themselves. */
  abstract static class OnPartitions implements Callable<Integer> {
    @Mixin ClusterOptions options = new ClusterOptions();

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description =
            "Give up on a partition that stands still this long. Default: 60, and never for an endless archive.")
    private @Nullable Integer timeoutSeconds;

    Partitions connect() {
      return connect(Partitions.USUAL_PATIENCE);
    }

    Partitions connectTo(String address) {
      return connect(options.at(address), Partitions.USUAL_PATIENCE);
    }

    Partitions connect(Duration byDefault) {
      return connect(options, byDefault);
    }

    private Partitions connect(ClusterOptions cluster, Duration byDefault) {
      return new Partitions(
          cluster,
          timeoutSeconds == null
              ? byDefault
              : Duration.ofSeconds(Ranges.require("--timeout", timeoutSeconds, 1, 86_400)));
    }
  }

  abstract static class Transfer extends OnPartitions {
    @Option(
        names = "--parallel",
        paramLabel = "N",
        description =
            "How many partitions to move at once. Default: one for every three nodes, at most 3; 16 for a restore.")
    private @Nullable Integer parallel;

    int atOnce(int byDefault) {
      return Ranges.require("--parallel", Objects.requireNonNullElse(parallel, byDefault), 1, 256);
    }

    int copiesAtOnce(Partitions partitions) {
      return atOnce(partitions.usualCopiesAtOnce());
    }
  }

  @Command(
      name = "backup",
      description = {
        "Saves a serving cluster's data, with every write acknowledged before it began.",
        "Partitions that DIR already has unchanged are not fetched again."
      })
  static final class Backup extends Transfer {
    private static final Duration FOREVER = ChronoUnit.CENTURIES.getDuration();

    @Option(
        names = "--to",
        required = true,
        paramLabel = "DIR|s3://BUCKET/PREFIX",
        description =
            "An earlier backup of this cluster in it is replaced once the new one is whole.")
    private Storage storage = new LocalStorage(Path.of(""));

    @Option(
        names = "--part",
        paramLabel = "I/N",
        description =
            "Save one of N shares to an s3:// address. Run each on a machine; part 1 also archives.")
    private String part = "1/1";

    @Option(
        names = "--resume",
        description =
            "Finish an interrupted backup as of its own beginning, or go on with its archive.")
    private boolean resume;

    @Option(
        names = "--archive",
        paramLabel = "SECONDS|forever",
        description =
            "Also archive the log, from the start until this long after the last partition is saved.")
    private @Nullable String archive;

    @Option(names = "--json", description = "Print the outcome as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
      Duration archiving = archive == null ? null : durationOf(archive);
      Matcher share = Pattern.compile("([0-9]{1,4})/([0-9]{1,4})").matcher(part);
      if (!share.matches()) {
        throw new IllegalArgumentException("--part must look like 2/4");
      }
      int count = Ranges.require("the N of --part", Integer.parseInt(share.group(2)), 1, 1000);
      int own = Ranges.require("the I of --part", Integer.parseInt(share.group(1)), 1, count);
      try (Storage place = storage;
          Partitions partitions =
              own == 1 && FOREVER.equals(archiving) ? connect(FOREVER) : connect()) {
        BackupWriter backupWriter =
            new BackupWriter(partitions, place, copiesAtOnce(partitions), count);
        backupWriter.whenWhole(this::tellManagers);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(backupWriter)));
        print(own == 1 ? backupWriter.save(resume, archiving) : backupWriter.saveShare(own));
        return 0;
      }
    }

    /** The backup is whole even if they do not hear of it. */
    private void tellManagers(Instant began) {
      try (Operations managers = options.operations()) {
        if (managers.status().featureLevel() >= Levels.THIRD) {
          managers.ask(new NoteBackup(began.toEpochMilli()), Progress.class);
        }
      } catch (Failure unheard) {
        System.err.println("The dashboard will not show this backup: " + unheard.getMessage());
      }
    }

    private void stop(BackupWriter backupWriter) {
      try {
        print(backupWriter.stopArchiving());
      } catch (Failure lost) {
        System.err.println(lost.getMessage());
      }
    }

    private static Duration durationOf(String text) {
      if (!text.matches("forever|-?[0-9]{1,9}")) {
        throw new IllegalArgumentException("--archive takes a number of seconds, or forever");
      }
      return text.equals("forever")
          ? FOREVER
          : Duration.ofSeconds(Ranges.require("--archive", Integer.parseInt(text), 0, 31 * 86_400));
    }

    private void print(BackupWriter.@Nullable Report saved) {
      if (saved != null) {
        System.out.println(
            json
                ? Json.line(saved)
                : "Saved %d partitions (%d were there already), %,d bytes, with every write from before %s."
                    .formatted(saved.partitions(), saved.kept(), saved.bytes(), saved.through()));
      }
    }
  }

  @Command(
      name = "restore",
      description = {
        "Loads a backup into a new, empty cluster with as many partitions, or a multiple.",
        "The cluster refuses calls meanwhile. After an interruption, run it again."
      })
  static final class Restore extends Transfer {
    @Option(names = "--from", paramLabel = "DIR|s3://BUCKET/PREFIX", description = "The backup.")
    private @Nullable Storage directory;

    @Option(
        names = "--give-up",
        description =
            "Instead, empty and open the partitions that an unfinished restore has closed.")
    private boolean giveUp;

    @Option(
        names = "--at",
        paramLabel = "TIME",
        description =
            "Leave out the archive's writes after this time, such as 2027-01-06T14:30:00Z.")
    private @Nullable Instant time;

    @Option(
        names = "--forget-ids",
        description =
            "Leave out the request ids, to save heap. A retry of a saved write then expires.")
    private boolean forgetsIds;

    @Option(
        names = "--without-tried-versions",
        description =
            "Restore even if a version that only some nodes ran may have left rows that this one cannot read.")
    private boolean withoutTriedVersions;

    @Option(
        names = "--same-codecs",
        description =
            "The service's codecs are those that made this backup of 6434e623, which names none.")
    private boolean sameCodecs;

    @Option(names = "--json", description = "Print the outcome as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
      if (giveUp ? directory != null || time != null : directory == null) {
        throw new IllegalArgumentException("give either --from, or --give-up without --at");
      }
      return directory == null ? giveUp() : restore(directory);
    }

    private int giveUp() throws IOException {
      try (Partitions partitions = connect()) {
        new StandbyOperations(partitions).stopFollowing();
        Reopener.Report opened =
            new Reopener(partitions, atOnce(16)).giveUp(scratch(), copiesAtOnce(partitions));
        String text =
            opened.finished() > 0
                ? "The restore had loaded everything, so its last %d partitions were opened with their rows."
                    .formatted(opened.finished())
                : "Emptied and opened %d partitions that were closed.".formatted(opened.emptied());
        System.out.println(json ? Json.line(opened) : text);
        return 0;
      }
    }

    private int restore(Storage from) throws IOException {
      try (Partitions partitions = connect();
          var source = new dev.understudy.cli.backup.SavedBackup(from)) {
        Restorer restorer = new Restorer(partitions, source, time, forgetsIds, atOnce(16));
        if (withoutTriedVersions) {
          restorer.doWithoutTriedVersions();
        }
        if (sameCodecs) {
          restorer.trustCodecs();
        }
        Restorer.Report restored = restorer.restore();
        if (time != null && Instant.parse(restored.through()).plusSeconds(1).isBefore(time)) {
          System.err.println(
              "Clocks disagreed, so writes from "
                  + restored.through()
                  + " until --at may be missing.");
        }
        if (restorer.pausesTimers()) {
          System.err.println("No timer fires until you run `resume-timers`.");
        }
        System.out.println(
            json
                ? Json.line(restored)
                : "Restored %d partitions, %,d bytes, with every write from before %s."
                    .formatted(restored.partitions(), restored.bytes(), restored.through()));
        return 0;
      }
    }
  }

  @Command(
      name = "export",
      description = "Writes every row as a line of JSON, with its key and value in Base64.")
  static final class Export extends Transfer {
    @Option(names = "--key", paramLabel = "K", description = "Only what this key owns.")
    private @Nullable String key;

    @Override
    public Integer call() throws IOException {
      Exporter.loadAhead();
      // System.out would hide a full disk or a closed pipe.
      OutputStream out =
          new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
      try (Partitions partitions = connect()) {
        Exporter exporter = new Exporter(partitions, out);
        long rows =
            key != null
                ? exporter.exportKey(key)
                : exporter.export(scratch(), copiesAtOnce(partitions));
        System.err.printf("Exported %,d rows.%n", rows);
        return 0;
      }
    }
  }

  /** For partitions in transit. It goes when the process ends. */
  static Path scratch() throws IOException {
    Path scratch = Files.createTempDirectory("understudy-transit-");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> delete(scratch.toFile())));
    return scratch;
  }

  private static void delete(File directory) {
    for (File file : Objects.requireNonNullElse(directory.listFiles(), new File[0])) {
      file.delete();
    }
    directory.delete();
  }
}
