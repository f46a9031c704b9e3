package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Proposal;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Gathers the proposals for which no write waits. After a restart or a drop there is one for each
 * partition, and they would reach the leader while it is still appointing.
 */
final class Verifications {
  private static final long LONGEST_DELAY_NANOS = 2_000_000_000L;

  private final Environment env;
  private final ManagerGroup group;
  private final Consumer<Proposal> propose;
  private final Map<Integer, Proposal> gathered = new TreeMap<>();
  private boolean scheduled;

  Verifications(Environment env, ManagerGroup group, Consumer<Proposal> propose) {
    this.env = env;
    this.group = group;
    this.propose = propose;
  }

  void add(Proposal proposal) {
    gathered.put(proposal.partition(), proposal);
    if (!scheduled) {
      scheduled = true;
      env.schedule(Math.min(LONGEST_DELAY_NANOS, group.spreadNanos()), this::release);
    }
  }

  void withdraw(int partition) {
    gathered.remove(partition);
  }

  private void release() {
    scheduled = false;
    gathered.values().forEach(propose);
    gathered.clear();
  }
}
