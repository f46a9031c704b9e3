package dev.understudy.state.ids;

/** Whether a partition takes calls, and if not, why. */
public enum Mode {
  OPEN(false),
  RESTORING(true),
  /** It follows a partition of another cluster. */
  STANDBY(true),
  /** It is handing over to a standby, or has done so. */
  SEALED(true),
  /** It was promoted by force, and has yet to tell the partition that it followed. */
  SUCCEEDING(false);

  public final boolean isClosed;

  Mode(boolean isClosed) {
    this.isClosed = isClosed;
  }
}
