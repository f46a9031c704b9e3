package dev.understudy.log;

/** How much of one partition's log the {@link Seal} covers. */
final class SealedPart {
  private final SharedLog log;
  private final LoggedPartition partition;
  private long sealedIndex;
  private int cutsWhenSealed;
  private boolean sealing;

  SealedPart(SharedLog log, LoggedPartition partition) {
    this.log = log;
    this.partition = partition;
  }

  /** As {@link PartitionLog#sealedIndex}. */
  long index() {
    long durable = partition.durableIndex();
    int cuts = partition.cuts;
    long sealed = Math.min(durable, cuts == cutsWhenSealed ? sealedIndex : 0);
    if (sealed < durable && !sealing) {
      sealing = true;
      log.sealer.afterSeal(
          () -> {
            sealing = false;
            sealedIndex = durable;
            cutsWhenSealed = cuts;
            log.listener.onDurable(partition.number);
          });
    }
    return sealed;
  }
}
