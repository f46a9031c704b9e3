package dev.understudy.log;

import dev.understudy.env.Environment;

/** Keeps what it can of a partition's log when a read finds stored entries damaged. */
final class Salvage {
  private static final int MOST_ASKS_PAST_DAMAGE = 50;

  private final SharedLog log;

  Salvage(SharedLog log) {
    this.log = log;
  }

  /**
   * Asks for a checkpoint that covers damaged entries, if the running state has them. Cutting the
   * log instead would take that state with it. A state that cannot be saved is not waited for long.
   */
  boolean awaitsCheckpointPast(LoggedPartition partition, long damagedIndex) {
    boolean awaits =
        damagedIndex > partition.checkpointedIndex()
            && !partition.isShelved()
            && log.listener.hasApplied(partition.number, damagedIndex)
            && ++partition.asksPastDamage <= MOST_ASKS_PAST_DAMAGE;
    if (awaits) {
      log.env.reached("log: a checkpoint is to cover damage");
      log.listener.onCheckpointWanted(partition.number);
    } else {
      partition.asksPastDamage = 0;
    }
    return awaits;
  }

  /** Takes the last index and the address of a damaged section, which may have gone since. */
  void onDamage(LoggedPartition partition, long last, long address) {
    SectionIndex index = partition.sections();
    if (last > partition.baseIndex() && index.address(index.slotOf(last)) == address) {
      long first = index.firstIndex(index.slotOf(last));
      log.env.log(
          Environment.Level.ALARM,
          "entries %d to %d of partition %d are damaged on disk"
              .formatted(first, last, partition.number & ~LoggedPartition.SHELF));
      giveUp(partition, first, last);
    }
  }

  /** Only entries beyond the checkpoint are a loss. */
  private void giveUp(LoggedPartition partition, long first, long last) {
    long safe = partition.checkpointedIndex();
    if (first <= safe) {
      log.env.reached("log: damage below a checkpoint");
      partition.raiseBase(Math.min(last, safe));
      partition.reshape();
    }
    if (last > safe) {
      log.env.reached("log: a read found damage");
      partition.truncateAfter(Math.max(first - 1, safe));
      if (!partition.isShelved()) {
        partition.setDamaged(true);
        log.listener.onDamaged(partition.number);
      }
    }
  }
}
