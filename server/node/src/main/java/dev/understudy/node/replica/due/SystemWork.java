package dev.understudy.node.replica.due;

import dev.understudy.protocol.Entry;

/** What a primary does of its own accord in one term. It learns of its partition from the log. */
public interface SystemWork {
  /** An entry of the term has been completed, and is about to be logged. */
  void onRan(Entry entry);

  /**
   * A system command has run, or has been refused. It comes before {@link #onRan}.
   *
   * @param index that of the entry which holds the outcome: its own, or one that carries it
   */
  void onSystemOutcome(Entry own, long index);

  /** All entries through that index are committed, and reads see them. */
  void onApplied(long index);

  /** The term has ended. */
  void abandon();
}
