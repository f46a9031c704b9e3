package dev.understudy.cli.options;

import dev.understudy.cli.load.LoadRun;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.workload.load.Workload;
import dev.understudy.workload.load.Workloads;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that chooses the requests for a service, and the rules for its answers. */
public final class WorkloadOptions {
  @Option(
      names = "--workload",
      paramLabel = "CLASS",
      description =
          "A Workload on --classpath. Default: the inbox's, or random calls of each method.")
  private @Nullable String className;

  public Workload workload(ServiceOptions options) {
    return className == null
        ? Workloads.of(options.bind())
        : Workloads.named(className, options.load(className).getClassLoader());
  }

  public LoadRun.Source source(ServiceOptions options) {

    return new LoadRun.Source(options.implementations(), options.settings(), workload(options));
  }
}
