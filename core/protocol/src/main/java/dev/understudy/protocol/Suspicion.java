package dev.understudy.protocol;

import org.jspecify.annotations.Nullable;

/** One node's complaint about another, with the life that it last heard, if any. */
public record Suspicion(int suspect, Reason reason, @Nullable Member life) {
  /** What the complaining node saw. */
  public enum Reason {
    /** Nothing listens at its address. */
    DEAD,
    /** Nothing has come from it. */
    SILENT,
    /** It speaks, but renews no lease or acknowledges no write. */
    STALLED,
    /** It says that its own disk has stopped. */
    DISK_STOPPED,
    /** Not even its kernel acknowledges anything, though it is too soon to call it silent. */
    UNREACHABLE,
    /** Its link works, but it takes no new connections. That is no cause to do without it. */
    CLOSED
  }

  /** Whether the fault may lie in the network, and so on the complaining node's side of it. */
  public boolean mayBeACut() {
    return reason != Reason.DEAD && reason != Reason.DISK_STOPPED;
  }

  /** Whether a few lost packets would explain it, so that it counts only among many. */
  public boolean isEarly() {
    return reason == Reason.UNREACHABLE;
  }
}
