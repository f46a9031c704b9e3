package dev.understudy.cli;

import dev.understudy.cli.backup.Partitions;
import dev.understudy.cli.imports.Import;
import dev.understudy.process.support.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Runs the writes in JSON Lines files, each once and in order for each key.",
      "After an interruption, or once bad lines are mended, the same command runs what is left."
    })
final class ImportCommand extends BackupCommands.OnPartitions {
  @Option(names = "--check", description = "Only read the files and name their bad lines.")
  private boolean onlyChecks;

  @Option(
      names = "--start-over",
      description = "Run every line, though an earlier command has imported it.")
  private boolean startsOver;

  @Option(
      names = "--as-new",
      description = "Take lines for new writes, though another file had the same.")
  private boolean areNew;

  @Option(
      names = "--other-than",
      split = ",",
      paramLabel = "IMPORT",
      description = "The files have no lines of these imports, whose notes were lost.")
  private List<String> otherThan = new ArrayList<>();

  @Option(
      names = "--retry-failed",
      description = "Run the calls that have failed again, though nothing was mended.")
  private boolean retries;

  @Option(names = "--json", description = "Print the outcome as JSON.")
  private boolean json;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "Plain or gzipped, with lines such as {\"method\": \"append\", \"args\": [\"alice\", \"hi\"]}.")
  private List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    try (Partitions partitions = connect()) {
      Import.Wishes wishes = new Import.Wishes(startsOver, areNew, retries, otherThan);
      Import writes = new Import(partitions, files, wishes);
      if (!onlyChecks) {
        while (!writes.tryBegin()) {
          System.err.println("Another import has begun meanwhile. The files are read again.");
          writes = new Import(partitions, files, wishes);
        }
        if (startsOver) {
          System.err.println(
              "A new run has begun. If this is interrupted, go on without --start-over.");
        }
        writes.run();
      }
      Import.Report done = writes.report();
      System.out.println(json ? Json.line(done) : describe(done));
      if (done.failed() > 0 && !onlyChecks) {
        System.err.println(
            "Mend those lines in place, or the service, and run the command again."
                + " They then come after their keys' other lines.");
      }
      return done.failed() == 0 ? 0 : 1;
    }
  }

  private String describe(Import.Report done) {
    return onlyChecks
        ? "%,d of %,d lines are bad. Nothing was written.".formatted(done.failed(), done.lines())
        : "Applied %,d of %,d lines (%,d were found done). %,d failed."
            .formatted(done.applied(), done.lines(), done.earlier(), done.failed());
  }
}
