package dev.understudy.state.ids;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** One state's part of the weight of all request ids on a node. Any thread may close it. */
public final class IdAccount {
  private final LongConsumer total;
  private final BooleanSupplier isOverdrawn;
  private volatile long bytes;
  private boolean closed;

  /** The total hears of every change. */
  public IdAccount(LongConsumer total) {
    this(total, () -> false);
  }

  /** The same on a node, which says whether the total is over its share of the heap. */
  public IdAccount(LongConsumer total, BooleanSupplier isOverdrawn) {
    this.total = total;
    this.isOverdrawn = isOverdrawn;
  }

  public boolean isOverdrawn() {
    return isOverdrawn.getAsBoolean();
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
