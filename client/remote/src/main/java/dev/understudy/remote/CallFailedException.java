package dev.understudy.remote;

import dev.understudy.client.Outcome;

/** A call that got no answer from the service. */
public final class CallFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Outcome outcome;
  private final String reason;

  CallFailedException(Outcome outcome, String reason) {
    this(outcome, reason, true);
  }

  /**
   * The stack of the client's own thread tells a caller nothing, and is most of a refusal's cost.
   */
  CallFailedException(Outcome outcome, String reason, boolean withStack) {
    super(
        (outcome == Outcome.REFUSED ? "refused: " : "outcome unknown: ") + reason,
        null,
        true,
        withStack);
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
