package dev.understudy.cli;

import dev.understudy.cli.backup.ForEach;
import dev.understudy.cli.backup.Partitions;
import dev.understudy.process.support.Json;
import dev.understudy.process.support.Ranges;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "for-each",
    description = {
      "Runs a write once for every key that has rows.",
      "After an interruption, the same command goes on where it was, if it lacks --start-over."
    })
final class ForEachCommand extends BackupCommands.Transfer {
  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "At most so many calls a second. Default: ${DEFAULT-VALUE}.")
  private int rate = 5000;

  @Option(
      names = "--start-over",
      description = "Begin with the first keys, though an earlier command has passed them.")
  private boolean startsOver;

  @Option(names = "--json", description = "Print the outcome as JSON.")
  private boolean json;

  @Parameters(index = "0", paramLabel = "METHOD", description = "A write of the hosted service.")
  private String method = "";

  @Parameters(
      index = "1..*",
      paramLabel = "ARG",
      description = "Its arguments as for `call`, without the key.")
  private List<String> arguments = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Ranges.require("--rate", rate, 1, 100_000_000);
    try (Partitions partitions = connect()) {
      ForEach.Report done =
          new ForEach(partitions, BackupCommands.scratch(), method, arguments)
              .run(copiesAtOnce(partitions), rate, startsOver);
      System.out.println(
          json
              ? Json.line(done)
              : "Ran %s for %,d keys (%,d before an interruption). %,d calls failed."
                  .formatted(method, done.keys(), done.earlier(), done.failed()));
      return done.failed() == 0 ? 0 : 1;
    }
  }
}
