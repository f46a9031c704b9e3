package dev.understudy.state.saved;

import dev.understudy.state.work.Invocation;

/** Drops a call for what it has found in the rows. Another version of the code may read that. */
public final class UnreadableState extends Invocation.Breach {
  private static final long serialVersionUID = 1;

  private final Exception thrown;

  public UnreadableState(Exception thrown) {
    super("found a state that cannot be loaded: " + Invocation.textOf(thrown));
    this.thrown = thrown;
  }

  @Override
  public StackTraceElement[] getStackTrace() {
    return thrown.getStackTrace();
  }
}
