package dev.understudy.state.rows;

import dev.understudy.service.RunAgain;

/**
 * Ends a call whose rows are on the disk, so that the worker need not wait for them. The call runs
 * again once they have been fetched. It is an error, so that services do not catch it by chance.
 */
public abstract class Miss extends RunAgain {
  private static final long serialVersionUID = 1;

  protected Miss() {
    super("needs rows from the disk, and will run again");
  }

  /** Has the read also bring that row of its partition. It is for the worker. */
  public void expect(byte[] group, byte[] key) {}

  /** Has the read also bring the highest rows of the group in which a get has missed. */
  public void expectDescent() {}

  /** The memory that it keeps for its call's next run, with that of the call's earlier misses. */
  public int heldBytes() {
    return 0;
  }

  /** How much the fetch may bring beyond a few small blocks. It never changes. */
  public int largeBytes() {
    return 0;
  }

  /** Whether the fetch has met a block that it could not read. Another would most likely too. */
  public boolean hasFailed() {
    return false;
  }

  /** Starts the read, and calls back in a later turn however it ends. Both happen on the loop. */
  public abstract void fetch(Runnable done);
}
