package dev.understudy.manager.decide;

import dev.understudy.manager.ClusterPlan;
import dev.understudy.manager.health.NodeView;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.RoleChange;
import dev.understudy.service.schema.UpgradeRules;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Puts what an operator asks for into the {@link Planner}'s next batch. */
public final class OperatorOrders {
  static final String REMOVED =
      "an operator removed it; to add it again, start it on an empty directory";

  private final PartitionFacts facts;
  private final PartitionHolds holds;
  private final Registrar registrar;
  private final Consumer<Consumer<Round>> errands;

  /**
   * A new start of a partition from one node's copy.
   *
   * @param version at which the partition must still be
   * @param unnamed whether the source kept its copy although the partition did not name it
   * @param logSource the source, or a stand-in whose log goes on from it
   * @param kept null if a new stream is to begin, from what the source holds under earlier ones
   * @param others the lives that have told what they hold, and so give it up
   * @param by who has decided it
   */
  public record Restart(
      int partition,
      long version,
      Member source,
      boolean unnamed,
      Member logSource,
      @Nullable EntryId kept,
      List<Member> others,
      String by) {}

  OperatorOrders(
      PartitionFacts facts,
      PartitionHolds holds,
      Registrar registrar,
      Consumer<Consumer<Round>> errands) {
    this.facts = facts;
    this.holds = holds;
    this.registrar = registrar;
    this.errands = errands;
  }

  public void create(ClusterPlan plan) {
    errands.accept(round -> round.batch.plan = facts.state.hasPlan() ? null : plan);
  }

  /** Declares these nodes' disks lost, and calls back once that is committed. */
  public void writeOff(List<NodeView> views, Runnable then) {
    errands.accept(
        round -> {
          views.forEach(view -> Overrides.writeOff(view, round, holds, facts.agenda));
          round.afterCommit.add(then);
        });
  }

  /** Takes over the lineage of a backup, and calls back once that is committed. */
  public void inherit(byte[] savedSchema, Runnable then) {
    errands.accept(
        round -> {
          registrar.inherit(savedSchema, round);
          round.afterCommit.add(then);
        });
  }

  public void noteBackup(long wallMillis, Runnable then) {
    errands.accept(
        round -> {
          round.batch.backupMillis = Math.max(round.batch.backupMillis, wallMillis);
          round.afterCommit.add(then);
        });
  }

  /** Calls back after a commit, which only a true leader can make. */
  public void changeRole(RoleChange change, Runnable then) {
    errands.accept(round -> changeRoleIf(change::isDueIn, change, round));
    afterFreshCommit(then);
  }

  /** Takes what a node has seen, if that is for a node to say. */
  public void onRoleNews(RoleChange seen) {
    errands.accept(round -> changeRoleIf(seen::isNewsTo, seen, round));
  }

  private void changeRoleIf(Predicate<Role> isDue, RoleChange change, Round round) {
    Role before = facts.state.role().orIfLater(round.batch.role);
    if (isDue.test(before)) {
      round.batch.role =
          change.applyTo(before, Math.max(before.version(), facts.state.version()) + 1);
    }
  }

  /** Enables the level that is due when the next batch is decided, and then calls back. */
  public void enableLevel(IntSupplier due, Runnable then) {
    errands.accept(
        round -> {
          registrar.enableLevel(due.getAsInt(), round);
          round.afterCommit.add(then);
        });
  }

  /** Why a running node would be refused if it restarted with that schema, or null. */
  public @Nullable String objectionTo(byte[] schema) {
    return registrar.objectionTo(
        UpgradeRules.besideRunningVersion(schema, facts.state.enabledSchema()),
        new Round(facts.state));
  }

  /**
   * Leaves the partitions without a primary until {@link #release}, and calls back once they are.
   */
  public void still(List<Integer> partitions, Runnable then) {
    errands.accept(
        round -> {
          partitions.stream()
              .filter(facts.state::hasConfig)
              .forEach(partition -> holds.still(partition, round));
          round.afterCommit.add(then);
        });
  }

  public void release(List<Integer> partitions) {
    partitions.forEach(holds::release);
  }

  public void force(Restart restart) {
    errands.accept(round -> Overrides.force(round, restart, facts));
  }

  /** Has one of two lives with a forgotten history set it aside and stand in. */
  public void free(int partition, Member freed, Member kept) {
    errands.accept(
        round -> {
          if (facts.state.hasConfig(partition)
              && !holds.isHeld(partition)
              && isCurrent(freed)
              && isCurrent(kept)) {
            round.draft(partition).free(freed, kept.node());
          }
        });
  }

  private boolean isCurrent(Member life) {
    NodeView view = facts.fleet.find(life.node());
    return view != null && view.life().equals(life);
  }

  /** Forgets those of the nodes that drain and that nothing names, then calls back. */
  public void remove(List<NodeView> views, Runnable then) {
    errands.accept(
        round -> {
          for (NodeView view : views) {
            Overrides.remove(view, round, facts.fleet, facts.agenda);
          }
          round.afterCommit.add(registrar::reconsiderSchemaSoon);
          round.afterCommit.add(then);
        });
  }

  /** Calls back once everything believed now is committed. */
  public void afterCommit(Runnable then) {
    errands.accept(round -> round.afterCommit.add(then));
  }

  /** Calls back after a commit that starts from now on, which only a true leader can make. */
  public void afterFreshCommit(Runnable then) {
    errands.accept(
        round -> {
          round.mustCommit = true;
          round.afterCommit.add(then);
        });
  }
}
