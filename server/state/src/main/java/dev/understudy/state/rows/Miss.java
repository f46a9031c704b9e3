package dev.understudy.state.rows;

import java.util.List;

/**
 * Ends a call whose rows are on the disk, so that the worker need not wait for them. The call runs
 * again once they have been fetched. It is an error, so that services do not catch it by chance.
 */
public abstract class Miss extends Error {
  private static final long serialVersionUID = 1;

  protected Miss() {
    super("needs rows from the disk, and will run again", null, false, false);
  }

  /** Has the read also bring that row of its partition. */
  public abstract void expect(byte[] group, byte[] key);

  /**
   * What {@link #fetch} does, for other threads. Each acts once, however often it is run. With
   * none, only {@link #fetch} will do.
   */
  public abstract List<? extends Runnable> reads();

  /** Starts the read, and calls back however it ends. Both happen on the loop. */
  public abstract void fetch(Runnable done);
}
