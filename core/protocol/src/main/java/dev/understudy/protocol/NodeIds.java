package dev.understudy.protocol;

/**
 * A node is one loop with its own log, port and leases. A machine's process runs one or more, and a
 * node's id holds both numbers. A manager's log keeper has such an id too, on a machine of its own.
 */
public final class NodeIds {
  public static final int NONE = -1;
  public static final int MAX_LOOPS = 64;

  public static final int MAX_MACHINE = 0xFFFFFF;

  private static final int LOG_KEEPER = 1 << 30;

  private NodeIds() {}

  /** The id under which that manager's machine keeps logs (rule 1). */
  public static int logKeeperOf(int manager) {
    return LOG_KEEPER | manager;
  }

  public static boolean isLogKeeper(int node) {
    return node >= LOG_KEEPER;
  }

  /** The manager that runs a log keeper. */
  public static int managerOf(int logKeeper) {
    return logKeeper & MAX_MACHINE;
  }

  public static int of(int machine, int loop) {
    return (loop << 24) | machine;
  }

  public static int machine(int node) {
    return node & (MAX_MACHINE | (node < 0 ? 0 : LOG_KEEPER));
  }

  public static int loop(int node) {
    return (node & ~LOG_KEEPER) >>> 24;
  }

  /** The name of the process that runs a node, such as {@code node:7}. */
  public static String processName(int node) {
    return isLogKeeper(node) ? "manager:" + managerOf(node) : "node:" + machine(node);
  }
}
