package dev.understudy.node.replica.admission;

import dev.understudy.node.link.NodeClock;
import dev.understudy.protocol.CallMessage.Request;
import dev.understudy.protocol.CallMessage.WriteRequest;

/** Tells from the dates of a sample of writes whether most have waited in their clients. */
public final class ClientBacklogs {
  private static final long WAITED_MILLIS = 100;
  private static final int SAMPLE_ONE_IN = 32;
  private static final int MOST_LEAD = 64;

  private int calls;

  /** By how many the recent samples that had waited outnumber the others. */
  private int lead;

  public void onCall(Request request, NodeClock clock) {
    if (++calls >= SAMPLE_ONE_IN && request instanceof WriteRequest sent) {
      calls = 0;
      boolean waited = clock.wallMillis() - sent.write().issuedMillis() > WAITED_MILLIS;
      lead = Math.max(0, Math.min(MOST_LEAD, lead + (waited ? 1 : -1)));
    }
  }

  public boolean areLong() {
    return lead > MOST_LEAD / 2;
  }
}
