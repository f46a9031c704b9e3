package dev.understudy.cli;

import dev.understudy.cli.options.OutputOptions;
import dev.understudy.cli.options.WorkloadOptions;
import dev.understudy.cli.support.ProgressLine;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.workload.check.Checker;
import dev.understudy.workload.check.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description = "Checks recorded histories, each alone, against the promises.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HISTORY", arity = "1..*", description = "Files from --history.")
  private List<Path> files = new ArrayList<>();

  @Mixin private OutputOptions output = new OutputOptions();
  @Mixin private ServiceOptions service = new ServiceOptions();
  @Mixin private WorkloadOptions workload = new WorkloadOptions();

  @Override
  public Integer call() throws IOException {
    Verdict all = new Verdict(0, List.of());
    ProgressLine line = new ProgressLine();
    for (Path file : files) {
      Verdict verdict =
          Checker.checkFile(
              file, service.implementations(), service.settings(), workload.workload(service));
      if (verdict.requests() == 0) {
        // A load that was killed leaves such a file, and it must not pass for a checked one.
        throw new IllegalArgumentException(file + ": it has no requests; did its run end?");
      }
      all = all.plus(verdict);
      line.show("checked " + file);
    }
    System.out.println(output.json() ? all.toJson() : all.toText().stripTrailing());
    return all.ok() ? 0 : 1;
  }
}
