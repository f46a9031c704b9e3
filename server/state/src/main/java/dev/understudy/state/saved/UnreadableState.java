package dev.understudy.state.saved;

import dev.understudy.state.work.Invocation;
import org.jspecify.annotations.Nullable;

/** Drops a call for what it has found in the rows. Another version of the code may read that. */
public final class UnreadableState extends Invocation.Breach {
  private static final long serialVersionUID = 1;

  private final @Nullable Exception thrown;

  public UnreadableState(Exception thrown) {
    super("found a state that cannot be loaded: " + Invocation.textOf(thrown));
    this.thrown = thrown;
  }

  UnreadableState(String loss) {
    super("found a state that it may not replace, as " + loss);
    thrown = null;
  }

  @Override
  public StackTraceElement[] getStackTrace() {
    return thrown == null ? super.getStackTrace() : thrown.getStackTrace();
  }
}
