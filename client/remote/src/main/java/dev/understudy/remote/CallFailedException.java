package dev.understudy.remote;

import dev.understudy.client.Outcome;

/** A call that got no answer from the service. */
public final class CallFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Outcome outcome;
  private final String reason;

  CallFailedException(Outcome outcome, String reason) {
    super((outcome == Outcome.REFUSED ? "refused: " : "outcome unknown: ") + reason);
    this.outcome = outcome;
    this.reason = reason;
  }

  /** {@code REFUSED} if the call had no effect, or {@code UNKNOWN} if it may have had one. */
  public Outcome outcome() {
    return outcome;
  }

  /** Why no answer came, for a person to read. */
  public String reason() {
    return reason;
  }
}
