package dev.understudy.raft;

/**
 * Evidence of how much a manager had synced, which exposes a disk that was rolled back.
 *
 * @param boot the random id of the run that said so
 * @param sequence counts the synced changes to its promises and entries, across runs
 */
record DiskMark(long disk, long boot, long sequence) {}
