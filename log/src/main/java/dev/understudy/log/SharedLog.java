package dev.understudy.log;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Observer;
import java.util.function.Consumer;

/** The log of one node, on its disk. */
public final class SharedLog {
  private SharedLog() {}

  /** Recovers the log, or formats an empty directory. */
  public static void open(
      Environment env, int node, LogSettings settings, Observer observer, Consumer<NodeLog> ready) {
    env.halt("the log cannot be opened yet");
  }
}
