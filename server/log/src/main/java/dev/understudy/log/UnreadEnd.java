package dev.understudy.log;

/**
 * Decides for a log whose end cannot be read. To go on is to give up all that it has acknowledged,
 * and the error may pass, or be shared by every replica.
 */
public interface UnreadEnd {
  /**
   * It is asked every few seconds, until the place can be read. The cluster may be unknown, as 0.
   */
  boolean mayBeGivenUp(long cluster);
}
