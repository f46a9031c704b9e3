package dev.understudy.node.readers;

import dev.understudy.node.link.NodeParts;

/**
 * Notes standbys and archives that could not take what this build logs at its own level. They run
 * an older build, or their own cluster has yet to enable that level.
 */
public final class OlderReaders {
  /** A reader is silent for a while after a failover in either cluster. */
  private static final long REMEMBERED_NANOS = 20_000_000_000L;

  private final NodeParts parts;
  private int level;
  private long heardNanos;

  OlderReaders(NodeParts parts) {
    this.parts = parts;
  }

  void onHeard(int taken) {
    int before = level();
    if (taken < parts.env().buildLevel() && (before == 0 || taken <= before)) {
      level = taken;
      heardNanos = parts.env().nanos();
      if (taken != before) {
        parts.managers().reportSoon();
      }
    }
  }

  /** The lowest level that they take, or 0 if none has been heard lately. */
  public int level() {
    return level != 0 && parts.env().nanos() - heardNanos < REMEMBERED_NANOS ? level : 0;
  }
}
