package peers;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Three Cassandra nodes on loopback addresses, set up by the files in cassandra/. */
final class CassandraCluster extends Cluster {
  private static final Path FILES = Flags.HOME.resolve("cassandra");
  private static final long THIRD_OF_RING = Long.divideUnsigned(-1, Replicas.SERVERS);

  private final Workload workload;
  private CqlSession session;

  CassandraCluster(Flags flags, Path dir, Workload workload) {
    super(flags, dir);
    this.workload = workload;
  }

  @Override
  Client start() throws IOException, InterruptedException {
    for (int s = 0; s < Replicas.SERVERS; s++)
      launch(
          jvmFlags(s),
          List.of("org.apache.cassandra.service.CassandraDaemon"),
          System.err::println);
    CqlSessionBuilder builder =
        CqlSession.builder()
            .withConfigLoader(DriverConfigLoader.fromPath(FILES.resolve("driver.conf")));
    for (int s = 0; s < Replicas.SERVERS; s++) {
      InetSocketAddress address = clientAddress(s);
      await(() -> listens(address));
      builder.addContactPoint(address);
    }
    session = builder.build();
    awaitWhole();
    for (String statement : Files.readString(FILES.resolve("schema.cql")).strip().split(";")) {
      // Or the driver would hedge it with a second one.
      session.execute(SimpleStatement.newInstance(statement).setIdempotent(false));
      await(session::checkSchemaAgreement);
    }
    return new CassandraClient(session, workload);
  }

  private InetSocketAddress clientAddress(int server) {
    return new InetSocketAddress("127.0.0." + (server + 1), flags.number("port") + 1);
  }

  private List<String> jvmFlags(int server) {
    InetSocketAddress address = clientAddress(server);
    String set = "-Dcassandra.settings.";
    return List.of(
        "@" + FILES.resolve("jvm.options"),
        "-cp",
        FILES.resolve("target/lib/*").toString(),
        "-javaagent:" + FILES.resolve("target/lib/jamm.jar"),
        "-Dlogback.configurationFile=" + FILES.resolve("logback.xml"),
        "-Dcassandra.config=" + FILES.resolve("cassandra.yaml").toUri(),
        "-Dcassandra.storagedir=" + dirOf(server),
        set + "listen_address=" + address.getHostString(),
        set + "rpc_address=" + address.getHostString(),
        set + "storage_port=" + flags.get("port"),
        set + "native_transport_port=" + address.getPort(),
        set + "initial_token=" + (server - 1) * THIRD_OF_RING,
        // Mapped pages are the quickest to read, but cannot be evicted.
        set + "disk_access_mode=" + (flags.is("cold") ? "mmap_index_only" : "mmap"),
        set + "file_cache_enabled=" + flags.is("cold"));
  }

  /** Waits until the client is connected to every node. */
  void awaitWhole() throws InterruptedException {
    await(
        () ->
            session.getMetadata().getNodes().values().stream()
                    .filter(node -> node.getOpenConnections() > 0)
                    .count()
                == Replicas.SERVERS);
  }

  private void await(BooleanSupplier condition) throws InterruptedException {
    long deadline = startDeadline();
    while (!condition.getAsBoolean()) {
      requireAliveAndBefore(deadline);
      Thread.sleep(200);
    }
  }

  private static boolean listens(InetSocketAddress address) {
    try (Socket socket = new Socket()) {
      socket.connect(address);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
