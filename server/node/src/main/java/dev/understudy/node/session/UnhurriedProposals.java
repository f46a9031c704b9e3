package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Proposal;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Gathers the proposals for which no write waits. After a restart or a drop there is one for each
 * partition, and they would reach the leader while it is still appointing. Each brings a
 * configuration to every member, so many go at a pace, and behind those that are here already.
 */
final class UnhurriedProposals {
  private static final long LONGEST_DELAY_NANOS = 2_000_000_000L;
  private static final int PER_STEP = 32;
  private static final long STEP_NANOS = 20_000_000L;

  private final Environment env;
  private final ManagerGroup group;
  private final BooleanSupplier calm;
  private final Consumer<Proposal> propose;
  private final NavigableMap<Integer, Proposal> gathered = new TreeMap<>();
  private boolean scheduled;

  UnhurriedProposals(
      Environment env, ManagerGroup group, BooleanSupplier calm, Consumer<Proposal> propose) {
    this.env = env;
    this.group = group;
    this.calm = calm;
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
    scheduled = !gathered.isEmpty();
    if (scheduled) {
      env.schedule(STEP_NANOS, this::release);
    }
    for (int i = 0; i < PER_STEP && !gathered.isEmpty() && calm.getAsBoolean(); i++) {
      propose.accept(gathered.pollFirstEntry().getValue());
    }
  }
}
