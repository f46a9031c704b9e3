package dev.understudy.protocol.report;

/** How far a node has come, which decides what it {@link Debt owes}. */
public enum Stage {
  /** Its directory has never been ready. It may stand for any disk that is gone. */
  NEW,
  /** Its partitions have not all been seen to serve since it started. */
  STARTING,
  RUNNING
}
