package dev.understudy.state;

import dev.understudy.service.Versions;
import dev.understudy.state.heap.Stop;

/**
 * Where a store service's state has stopped: before a call that the first release logged, and that
 * other code than this node's must run. It takes no entry until it has another replica's state.
 *
 * @param version of the code that the cluster was upgraded with
 */
record ForeignCall(long index, long version) implements Rerun {
  @Override
  public Stop stop() {
    return new Stop.Differs(
        ("entry %d is a call from before Understudy was upgraded, which only version %s of the"
                + " service may run. If every replica has stopped, `resume` does not help: restart"
                + " one with the jars that the cluster had at that upgrade")
            .formatted(index, Versions.name(version)));
  }

  /** No later entry can end this stop. */
  @Override
  public long finishedIndex() {
    return Long.MAX_VALUE;
  }

  @Override
  public void releaseWaiting() {}
}
