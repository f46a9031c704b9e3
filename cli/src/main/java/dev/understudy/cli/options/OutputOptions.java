package dev.understudy.cli.options;

import dev.understudy.workload.report.Report;
import picocli.CommandLine.Option;

/** The option that chooses between text and JSON. */
public final class OutputOptions {
  @Option(names = "--json", description = "Make the last line of standard output one JSON object.")
  private boolean json;

  public boolean json() {
    return json;
  }

  /** Prints a report and returns the exit code that it calls for. */
  public int print(Report report) {
    System.out.println(json ? report.toJson() : report.toText().stripTrailing());
    return report.ok() ? 0 : 1;
  }
}
