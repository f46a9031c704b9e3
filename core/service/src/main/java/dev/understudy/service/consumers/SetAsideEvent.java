package dev.understudy.service.consumers;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.events.StoredEvent;
import java.util.List;

/**
 * An event that kept failing in a group.
 *
 * @param isRetried whether an operator has had it delivered again, and that has yet to end
 */
public record SetAsideEvent(StoredEvent event, String failure, boolean isRetried) {
  private static final int MOST_FAILURE_CHARS = 500;

  /** Of one group in one partition. Further events that fail stay in line, and are tried again. */
  public static final int MOST_IN_A_PARTITION = 1000;

  public static final Codec<List<SetAsideEvent>> LIST =
      Records.listOf(Records.growing(SetAsideEvent.class));

  /** What is kept of a failure's text. */
  public static String shorten(String failure) {
    return failure.substring(0, Math.min(failure.length(), MOST_FAILURE_CHARS));
  }
}
