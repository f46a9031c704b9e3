package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A gateway in front of a {@link StubCluster}. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class GatewayFixture {
  static final long BUDGET_BYTES = 16 << 20;

  final StubCluster cluster;
  final Gateway gateway;
  private final List<RespClient> clients = new ArrayList<>();

  GatewayFixture(StubCluster cluster) {
    this.cluster = cluster;
    gateway = cluster.startGateway(BUDGET_BYTES);
  }

  RespClient connect() throws IOException {
    return connect(gateway);
  }

  RespClient connect(Gateway to) throws IOException {
    clients.add(new RespClient(to));
    return clients.get(clients.size() - 1);
  }

  /** Every call returns its arguments. */
  void echo() {
    cluster.script = call -> call.returns(call.arguments.toString());
  }

  static void assertStarts(String start, @Nullable String reply) {
    assertTrue(String.valueOf(reply).startsWith(start), reply);
  }

  @AfterEach
  void close() throws IOException {
    for (RespClient client : clients) {
      client.close();
    }
    cluster.close();
  }
}
