package dev.understudy.protocol.report;

/** Whether a supervisor must wait for a node, as the leading manager sees it. */
public enum Debt {
  /** A partition lacks a copy, and the node is to make up for it. */
  COPIES,
  /** It owes nothing at present, but its partitions wait for nodes that have yet to start. */
  DEFERRED,
  NONE
}
