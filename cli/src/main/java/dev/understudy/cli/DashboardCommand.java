package dev.understudy.cli;

import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Operations;
import dev.understudy.cli.web.Dashboard;
import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.process.support.Ranges;
import dev.understudy.process.support.Waiting;
import dev.understudy.process.web.WebServer;
import dev.understudy.runtime.LogPipe;
import dev.understudy.runtime.Security;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "dashboard",
    description =
        "Serves a read-only status page. With --tls it needs the gateway's and the operator's keys.")
final class DashboardCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** A node shows its longest commit for this long. */
  private static final long SAMPLE_MILLIS = 2000;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--port", required = true, paramLabel = "P", description = "Where to listen.")
  private int port;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "The interface to listen on. Default: ${DEFAULT-VALUE}.")
  private String host = "127.0.0.1";

  @Override
  public Integer call() {
    Address address = new Address(host, Ranges.require("--port", port, 1, 65_535));
    Security security = cluster.security(Rights.GATEWAY);
    Operations operations = cluster.operations();
    LogPipe.install();
    Dashboard dashboard = new Dashboard(request -> operations.send(request, PATIENCE));
    WebServer.start(address, security, dashboard);
    System.out.println((security.tls() == null ? "http://" : "https://") + address + "/");
    while (true) {
      dashboard.sample(System.currentTimeMillis());
      Waiting.millis(SAMPLE_MILLIS);
    }
  }
}
