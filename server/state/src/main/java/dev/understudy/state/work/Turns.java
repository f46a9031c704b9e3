package dev.understudy.state.work;

import java.util.ArrayDeque;

/** Lets a few jobs run at once, and the rest wait in order. Each partition asks at most twice. */
public final class Turns {
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>(0);
  private int free;
  private boolean starting;

  public Turns(int atOnce) {
    free = atOnce;
  }

  /** Runs a job in its turn. The job calls {@link #release} when it has ended. */
  public void take(Runnable job) {
    waiting.add(job);
    startNext();
  }

  public void release() {
    free++;
    startNext();
  }

  private void startNext() {
    if (!starting) {
      starting = true;
      while (free > 0 && !waiting.isEmpty()) {
        free--;
        waiting.remove().run();
      }
      starting = false;
    }
  }
}
