package dev.understudy.cli.replay;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;

/** What a call came to in a replay, and how that stands to what production logged. */
public record ReplayedCall(Status status, byte[] result, Verdict verdict) {
  /** How far the log bears an outcome out. */
  public sealed interface Verdict {}

  public record Same() implements Verdict {}

  public record Unchecked(String reason) implements Verdict {}

  /** The replay ends here. */
  public record Differs(String how, Effect logged) implements Verdict {}
}
