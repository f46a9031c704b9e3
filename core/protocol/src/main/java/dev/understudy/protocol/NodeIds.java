package dev.understudy.protocol;

/**
 * A node is one loop with its own log, port and leases. A machine's process runs one or more, and a
 * node's id holds both numbers.
 */
public final class NodeIds {
  public static final int NONE = -1;
  public static final int MAX_LOOPS = 64;

  private NodeIds() {}

  public static int of(int machine, int loop) {
    return (loop << 24) | machine;
  }

  public static int machine(int node) {
    return node & 0xFFFFFF;
  }

  public static int loop(int node) {
    return node >>> 24;
  }

  /** The name of the process that runs a node, such as {@code node:7}. */
  public static String processName(int node) {
    return "node:" + machine(node);
  }
}
