package dev.understudy.cli.server;

import dev.understudy.cli.web.Metrics;

/** What runs on one loop: a node or a manager. Every method is called on that loop. */
public interface Role {
  boolean isReady();

  /** Hands over what it leads, and calls back. */
  void leave(Runnable mayStop);

  void measure(Metrics metrics);
}
