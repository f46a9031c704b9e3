package dev.understudy.node.replica.due;

import dev.understudy.protocol.Entry;

/** What a primary does of its own accord in one term. It learns of its partition from the log. */
public interface SystemWork {
  long NEVER = Long.MAX_VALUE;

  /** An entry of the term has been completed, and is about to be logged. */
  void onRan(Entry entry);

  /**
   * A system command has run, or has been refused. It comes before {@link #onRan}.
   *
   * @param own has the index that the command was first given
   * @param index that of the entry which holds the outcome: its own, one that carries it, or a
   *     later one if it had to wait for the disk
   */
  void onSystemOutcome(Entry own, long index);

  /** All entries through that index are committed, and reads see them. */
  void onApplied(long index);

  /** Whether it needs {@link #onApplied} even if its partition logs nothing. */
  default boolean awaitsTheState() {
    return false;
  }

  /**
   * Until when it has nothing to do unless its partition is called, by the steady clock. It is 0
   * while it holds anything that a new one would not find again.
   */
  long idleUntilMillis();

  /**
   * It is idle and ends. A new one will go on in the same term: see {@link PrimaryTerm#hasRested}.
   */
  default void rest() {
    abandon();
  }

  /** The term has ended. */
  void abandon();
}
