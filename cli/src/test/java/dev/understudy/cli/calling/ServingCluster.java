package dev.understudy.cli.calling;

import dev.understudy.cli.cluster.ClusterFile;
import dev.understudy.cli.cluster.ClusterLayout;
import dev.understudy.cli.cluster.FreePorts;
import dev.understudy.cli.cluster.Launch;
import dev.understudy.cli.cluster.LocalCluster;
import dev.understudy.cli.support.Operations;
import dev.understudy.client.ClientSettings;
import dev.understudy.env.Address;
import dev.understudy.gateway.Gateway;
import dev.understudy.remote.Cluster;
import dev.understudy.remote.Connection;
import dev.understudy.runtime.Security;
import dev.understudy.workload.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Three real nodes and a manager that host the inbox, with clients and a gateway in this JVM. */
public record ServingCluster(
    LocalCluster processes, Cluster client, List<Connection> clients, Gateway gateway)
    implements AutoCloseable {

  public static ServingCluster start(Path directory) throws IOException {
    ClusterLayout shape =
        new ClusterLayout(
            3, 3, 1, 1, 12, 3, 1, FreePorts.firstOf(4), 0, ClusterLayout.LOOPBACK, 0, 0);
    ClusterFile file = ClusterFile.describing(shape, Launch.of(Scenario.parse("").settings()), 3);
    LocalCluster processes = new LocalCluster(directory, true, () -> file);
    try (Operations operations = processes.operations()) {
      processes.await(
          operations,
          processes.start(processes.processes()),
          Operations::isWhole,
          Duration.ofSeconds(60));
    }
    List<Connection> clients = List.of(connect(file), connect(file));
    return new ServingCluster(
        processes,
        Cluster.connect(file.address()),
        clients,
        new Gateway(clients, new Address("127.0.0.1", 0), Security.LOOPBACK, 100));
  }

  private static Connection connect(ClusterFile file) {
    return Connection.connect(
        Address.parseAll(file.address()), Security.LOOPBACK, ClientSettings.DEFAULTS);
  }

  public String address() throws IOException {
    return ClusterFile.read(processes.root()).address();
  }

  @Override
  public void close() throws IOException {
    gateway.close();
    client.close();
    clients.forEach(Connection::close);
    processes.stopAll();
    processes.close();
  }
}
