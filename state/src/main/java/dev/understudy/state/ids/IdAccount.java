package dev.understudy.state.ids;

import java.util.function.LongConsumer;

/** One state's part of the weight of all request ids on a node. Any thread may close it. */
public final class IdAccount {
  private final LongConsumer total;
  private volatile long bytes;
  private boolean closed;

  /** The total hears of every change. */
  public IdAccount(LongConsumer total) {
    this.total = total;
  }

  /** A steady client's ids keep their weight, and so take no lock. */
  public void set(long weightBytes) {
    if (weightBytes != bytes) {
      change(weightBytes);
    }
  }

  public synchronized void close() {
    change(0);
    closed = true;
  }

  private synchronized void change(long weightBytes) {
    if (!closed) {
      total.accept(weightBytes - bytes);
      bytes = weightBytes;
    }
  }
}
