package dev.understudy.raft;

/** What shows that a new leader's log holds every decision. */
public enum Footing {
  /** Sure voters were a majority. */
  SURE,
  /** They were, with those that last stopped cleanly; or an operator has vouched for the disks. */
  VOUCHED,
  /** Nothing: all voted, but they may all have been restored from images. */
  DOUBTED
}
