package dev.understudy.node.replica;

/** Switches for comparing the paces of a return. */
final class Trial {
  static final boolean NO_SKIP = Boolean.getBoolean("x.noskip");
  static final boolean NO_REST = Boolean.getBoolean("x.norest");
  static final boolean NO_TURNS = Boolean.getBoolean("x.noturns");
  static final boolean NO_ADDS = Boolean.getBoolean("x.noadds");
  static final int SLOWER = Integer.getInteger("x.slower", 4);

  private Trial() {}
}
