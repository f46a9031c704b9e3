package dev.understudy.node.readers;

import dev.understudy.node.link.NodeParts;

/**
 * Notes standbys and archives that run an older build, and could not read what this one logs at its
 * own level.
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

  void onHeard(int built) {
    int before = level();
    if (built < parts.env().buildLevel() && (before == 0 || built <= before)) {
      level = built;
      heardNanos = parts.env().nanos();
      if (built != before) {
        parts.managers().reportSoon();
      }
    }
  }

  /** The lowest level of their builds, or 0 if none has been heard lately. */
  public int level() {
    return level != 0 && parts.env().nanos() - heardNanos < REMEMBERED_NANOS ? level : 0;
  }
}
