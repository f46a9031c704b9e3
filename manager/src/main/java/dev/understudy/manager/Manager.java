package dev.understudy.manager;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.operations.OperatorMessage;
import org.jspecify.annotations.Nullable;

/** One manager process. */
public final class Manager {
  private Manager() {}

  /** Recovers from the disk, listens, and joins the other managers. */
  public static Manager start(Environment env, ManagerOptions options, Observer observer) {
    throw new UnsupportedOperationException();
  }

  public boolean isLeader() {
    throw new UnsupportedOperationException();
  }

  /** Whether it is in a cluster whose leader it knows. */
  public boolean isReady() {
    throw new UnsupportedOperationException();
  }

  /** A partition's configuration as applied here; null until the cluster is laid out. */
  public @Nullable Config config(int partition) {
    throw new UnsupportedOperationException();
  }

  /** The cluster as this manager sees it. Only the leader knows what serves. */
  public OperatorMessage.Status status() {
    throw new UnsupportedOperationException();
  }

  /** Hands over the leadership, if it has it, and calls back within two seconds. */
  public void leave(Runnable mayStop) {
    throw new UnsupportedOperationException();
  }
}
