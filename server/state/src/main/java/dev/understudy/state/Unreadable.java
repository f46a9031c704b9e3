package dev.understudy.state;

import dev.understudy.state.heap.Stop;

/**
 * Where a state has stopped because the disk does not give what it needs. That may pass, so nothing
 * is given up until another replica's state has arrived.
 */
public record Unreadable(String what) implements Rerun {
  @Override
  public Stop stop() {
    return new Stop.Unloadable(
        what + ". If every replica has stopped, `resume` does not help: mend one's disk");
  }

  /** No later entry can end this stop. */
  @Override
  public long finishedIndex() {
    return Long.MAX_VALUE;
  }

  @Override
  public void releaseWaiting() {}
}
