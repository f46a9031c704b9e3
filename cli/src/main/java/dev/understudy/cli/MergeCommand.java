package dev.understudy.cli;

import dev.understudy.cli.options.OutputOptions;
import dev.understudy.workload.load.Part;
import dev.understudy.workload.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Joins the reports of loads that ran side by side.")
final class MergeCommand implements Callable<Integer> {
  /** The name under which a load reports which part it ran. */
  static final String PART = "part";

  @Parameters(
      paramLabel = "REPORT",
      arity = "1..*",
      description = "The output of `load --part I/N --json`.")
  private List<Path> files = new ArrayList<>();

  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    List<Report> reports = new ArrayList<>();
    Map<Part, Path> parts = new LinkedHashMap<>();
    for (Path file : files) {
      try {
        Report report = read(file);
        reports.add(report);
        // A report that is itself merged names no part.
        String part = report.text(PART);
        if (part != null) {
          add(Part.parse(part), file, parts);
        }
      } catch (IllegalArgumentException bad) {
        throw new IllegalArgumentException(file + ": " + bad.getMessage(), bad);
      }
    }
    Report merged = Report.merge(reports);
    if (parts.size() == files.size() && parts.size() < countOf(parts)) {
      System.err.printf("Warning: these are only %d of %d parts%n", parts.size(), countOf(parts));
    }
    return output.print(merged);
  }

  /** The report is the file's last object, which a tool may have spread over several lines. */
  private static Report read(Path file) throws IOException {
    String text = Files.readString(file);
    return Report.fromJson(text.substring(text.lastIndexOf("\n{") + 1));
  }

  private static void add(Part part, Path file, Map<Part, Path> parts) {
    Path earlier = parts.putIfAbsent(part, file);
    if (earlier != null) {
      throw new IllegalArgumentException("part " + part + " is already in " + earlier);
    }
    if (part.count() != countOf(parts)) {
      throw new IllegalArgumentException(
          "part " + part + " does not belong to a load of " + countOf(parts) + " parts");
    }
  }

  private static int countOf(Map<Part, Path> parts) {
    return parts.keySet().iterator().next().count();
  }
}
