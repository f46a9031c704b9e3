package dev.understudy.node.calls;

import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.wire.Channel;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;

/** Tells clients of a suspected node, so that they ask for its successors before there are any. */
final class Warnings {
  /** Each costs a system call, and the loop has a failover to see to. */
  private static final int CLIENTS_PER_TICK = 256;

  private final Set<Channel<CallMessage>> clients = new LinkedHashSet<>();
  private final ArrayDeque<Channel<CallMessage>> untold = new ArrayDeque<>(0);
  private final Set<Integer> suspects = new LinkedHashSet<>();

  void add(Channel<CallMessage> client) {
    clients.add(client);
  }

  void remove(Channel<CallMessage> client) {
    clients.remove(client);
  }

  void onSuspected(int node) {
    suspects.add(node);
    untold.clear();
    untold.addAll(clients);
    onTick();
  }

  void onTick() {
    for (int told = 0; told < CLIENTS_PER_TICK && !untold.isEmpty(); told++) {
      Channel<CallMessage> client = untold.remove();
      suspects.forEach(node -> client.send(new CallMessage.Suspected(node)));
    }
    if (untold.isEmpty()) {
      suspects.clear();
    }
  }
}
