package dev.understudy.node.calls;

import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Tells clients what a failed node cannot: that it is suspected, so that they ask for its
 * successors before there are any, and which streams this node has taken from a late one.
 */
final class Warnings {
  /** Each costs a system call, and the loop has a failover to see to. */
  private static final int CLIENTS_PER_TICK = 256;

  private final Locator locator;
  private final Set<Locator.Asker> clients = new LinkedHashSet<>();
  private final ArrayDeque<Locator.Asker> untold = new ArrayDeque<>(0);
  private final Set<Integer> suspects = new LinkedHashSet<>();

  /** One partition of each stream. */
  private final Set<Integer> takenOver = new LinkedHashSet<>();

  Warnings(Locator locator) {
    this.locator = locator;
  }

  void add(Locator.Asker client) {
    clients.add(client);
  }

  void remove(Locator.Asker client) {
    clients.remove(client);
  }

  void onSuspected(int node) {
    suspects.add(node);
    tellAll();
  }

  void onTakenOver(Config stream) {
    takenOver.add(stream.partitions().first());
    tellAll();
  }

  private void tellAll() {
    untold.clear();
    untold.addAll(clients);
    onTick();
  }

  void onTick() {
    for (int told = 0; told < CLIENTS_PER_TICK && !untold.isEmpty(); told++) {
      Locator.Asker client = untold.remove();
      suspects.forEach(node -> client.sender.accept(new CallMessage.Suspected(node)));
      if (client.knowsStreams) {
        takenOver.forEach(partition -> locator.tellIfNew(partition, client));
      }
    }
    if (untold.isEmpty()) {
      suspects.clear();
      takenOver.clear();
    }
  }
}
