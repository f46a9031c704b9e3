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

  /** The total may be off by an eighth, so that most writes take no lock. */
  public void set(long weightBytes) {
    if (Math.abs(weightBytes - bytes) > bytes / 8) {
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
