package dev.understudy.log;

import java.util.function.Consumer;

/**
 * Decides for a log whose end cannot be read. To go on is to forget writes that it has
 * acknowledged, and the error may pass, or be shared by every replica.
 */
public interface UnreadableEnd {
  UnreadableEnd NEVER_GIVEN_UP = (cluster, answer) -> answer.accept(false);

  /** Answers once, whether others have all that this disk of that cluster may have had. */
  void askIfSpare(long cluster, Consumer<Boolean> answer);
}
