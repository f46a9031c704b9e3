package dev.understudy.cli;

import dev.understudy.process.support.Ranges;
import dev.understudy.runtime.tls.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "keys",
    description =
        "Makes an authority, and certificates for nodes, managers, gateways, operators and clients.")
final class KeysCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A new directory for the keys.")
  private Path directory = Path.of("");

  @Option(
      names = "--hosts",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "HOST",
      description = "Names by which browsers and scrapers reach the servers, besides loopback.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "How long they are valid. Default: ${DEFAULT-VALUE}.")
  private int days = 3650;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Make a pair for each node whose id is below N. Default: ${DEFAULT-VALUE}.")
  private int nodes = 32;

  @Option(
      names = "--managers",
      paramLabel = "N",
      description = "The same for managers. Default: ${DEFAULT-VALUE}.")
  private int managers = 8;

  @Override
  public Integer call() throws IOException {
    Ranges.require("--days", days, 1, 36_500);
    Ranges.require("--nodes", nodes, 0, 100_000);
    Ranges.require("--managers", managers, 0, 1001);
    List<String> names =
        Stream.concat(Stream.of("localhost", "127.0.0.1"), hosts.stream()).distinct().toList();
    Keys.generate(directory, names, Duration.ofDays(days), nodes, managers);
    System.out.println(
        "Made keys in "
            + directory
            + ". Give each machine ca.pem and only its own pair: node-ID.*, manager-ID.*, gateway.*,"
            + " operator.* or client.*. server.* passes for any node or manager.");
    return 0;
  }
}
