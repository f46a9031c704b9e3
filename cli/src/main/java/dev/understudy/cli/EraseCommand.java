package dev.understudy.cli;

import dev.understudy.cli.backup.OwnedRows;
import dev.understudy.cli.backup.Partitions;
import dev.understudy.process.support.Json;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "erase",
    description = {
      "Erases all that some keys own: rows, saved state, timers, events and failed messages.",
      "Without --yes it only says what would go."
    })
final class EraseCommand extends BackupCommands.OnPartitions {
  @Option(names = "--yes", description = "Erase them. That cannot be undone.")
  private boolean isConfirmed;

  @Option(names = "--json", description = "Print the outcome as JSON.")
  private boolean json;

  @Parameters(arity = "1..*", paramLabel = "KEY", description = "The keys, as for `call`.")
  private List<String> keys = new ArrayList<>();

  private record Report(boolean erased, List<OwnedRows.Tally> keys) {}

  @Override
  public Integer call() {
    try (Partitions partitions = connect()) {
      OwnedRows owned = new OwnedRows(partitions);
      List<OwnedRows.Tally> found = owned.count(keys);
      if (isConfirmed) {
        owned.erase(found);
      }
      if (json) {
        System.out.println(Json.line(new Report(isConfirmed, found)));
        return 0;
      }
      for (OwnedRows.Tally each : found) {
        System.out.printf(
            "%s %s: %,d rows, %,d saved states, %,d timers, %,d waiting messages and %,d events, in %,d bytes.%n",
            isConfirmed ? "Erased" : "Would erase",
            Json.line(each.key),
            each.rows,
            each.states,
            each.timers,
            each.messages,
            each.events,
            each.bytes);
      }
      if (!isConfirmed) {
        System.out.println("Nothing has changed. Add --yes to erase.");
      }
      return 0;
    }
  }
}
