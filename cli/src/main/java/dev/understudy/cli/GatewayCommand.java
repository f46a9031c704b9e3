package dev.understudy.cli;

import dev.understudy.cli.options.ClusterOptions;
import dev.understudy.cli.support.Failure;
import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import dev.understudy.gateway.Gateway;
import dev.understudy.gateway.pipeline.WriteDefaults;
import dev.understudy.process.options.ServiceOptions;
import dev.understudy.process.support.Ranges;
import dev.understudy.process.support.Termination;
import dev.understudy.remote.CallFailedException;
import dev.understudy.remote.Connection;
import dev.understudy.runtime.LogPipe;
import dev.understudy.runtime.Security;
import dev.understudy.runtime.net.Ports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "gateway",
    description = {
      "Serves the hosted service over the Redis protocol: INBOX.APPEND alice hi ID id AFTER NONE.",
      "SIGTERM makes it answer the commands that have begun first.",
      "The cluster describes its service, so --service is optional. With --tls it needs gateway keys."
    })
final class GatewayCommand implements Callable<Integer> {
  /** A call ends within 30 s, and its reply must then be read. */
  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(35);

  @Mixin private ClusterOptions options = new ClusterOptions();
  @Mixin private ServiceOptions service = new ServiceOptions();

  @Option(names = "--port", required = true, paramLabel = "P", description = "0 picks a free one.")
  private int port;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "Where to listen. Default: ${DEFAULT-VALUE}.")
  private String host = "127.0.0.1";

  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description = "Further connections are refused. Default: ${DEFAULT-VALUE}.")
  private int maxConnections = Gateway.DEFAULT_MAX_CONNECTIONS;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Threads that serve connections. Default: one for every 2 cores, up to 4.")
  private int loops = Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));

  /** Spares programs the ids. Off, since most libraries resend: see journal/gateway-settles.md. */
  @Option(
      names = "--allow-writes-without-id",
      description =
          "Takes every write without an id as if it had ID NONE. Only if no client resends"
              + " commands, as ioredis, Lettuce and redis-py do: a write could apply twice.")
  private boolean allowWritesWithoutId;

  /** Spares programs two words. Off, since it hides swaps: see journal/stated-order.md. */
  @Option(
      names = "--allow-unordered-writes",
      description =
          "Takes every write with an id and without AFTER as if it had AFTER NONE. Only if no client"
              + " needs an order among writes that it has open together: libraries resend out of order.")
  private boolean allowUnorderedWrites;

  @Override
  public Integer call() {
    Ranges.require("--max-connections", maxConnections, 1, Integer.MAX_VALUE);
    Ranges.require("--loops", loops, 1, 64);
    Address address = Address.parse(host + ":" + port);
    Security security = options.security(Rights.GATEWAY);
    Ports.requireFree(security.bindable(address));
    LogPipe.install();
    List<Connection> clients = new ArrayList<>();
    try {
      while (clients.size() < loops) {
        clients.add(Connection.connect(options.managers(), security, options.clientSettings()));
      }
      return serve(clients, address, security);
    } catch (CallFailedException failed) {
      throw new Failure(failed.reason());
    } finally {
      clients.forEach(Connection::close);
    }
  }

  /** Ends only if a client fails. */
  private int serve(List<Connection> clients, Address address, Security security) {
    if (!service.isInbox()) {
      service.bind().contracts().forEach(each -> clients.get(0).service(each.type()));
    }
    WriteDefaults defaults = new WriteDefaults(allowWritesWithoutId, allowUnorderedWrites);
    try (Gateway gateway =
        new Gateway(clients, address, security, Gateway.Limits.of(maxConnections, defaults))) {
      Termination.before(() -> drain(gateway));
      System.out.printf(
          "Serving %s at %s:%s%n", clients.get(0).schema().names(), host, gateway.port());
      CompletableFuture<?>[] ends =
          clients.stream().map(Connection::stopped).toArray(CompletableFuture<?>[]::new);
      String reason = CompletableFuture.anyOf(ends).join().toString();
      Termination.before(() -> {});
      throw new Failure(reason);
    }
  }

  private static void drain(Gateway gateway) {
    boolean whole = gateway.drain(DRAIN_LIMIT);
    System.err.println(
        "The gateway has stopped" + (whole ? "" : " before every client had its replies"));
  }
}
