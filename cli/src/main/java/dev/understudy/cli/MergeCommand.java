package dev.understudy.cli;

import dev.understudy.cli.options.OutputOptions;
import dev.understudy.workload.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Joins the reports of loads that ran side by side.")
final class MergeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "REPORT",
      arity = "1..*",
      description = "The output of `load --part I/N --json`.")
  private List<Path> files = new ArrayList<>();

  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    List<Report> reports = new ArrayList<>();
    for (Path file : files) {
      List<String> lines = Files.readAllLines(file);
      try {
        reports.add(
            Report.fromJson(
                lines.stream()
                    .filter(line -> !line.isBlank())
                    .reduce("", (earlier, last) -> last)));
      } catch (IllegalArgumentException bad) {
        throw new IllegalArgumentException(file + ": " + bad.getMessage(), bad);
      }
    }
    return output.print(Report.merge(reports));
  }
}
