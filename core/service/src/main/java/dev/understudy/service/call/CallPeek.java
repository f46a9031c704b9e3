package dev.understudy.service.call;

import dev.understudy.api.ServiceException;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.schema.Signature;
import org.jspecify.annotations.Nullable;

/** Reads what a command or a result says of itself, without decoding its values. */
public final class CallPeek {
  private CallPeek() {}

  /** The {@link Signature#id} that a command names, or 0 if it names none. */
  public static int methodOf(byte[] command) {
    try {
      return isAboutEvents(command) ? EventQuery.METHOD_ID : CommandHeader.methodIdOf(command);
    } catch (MalformedException none) {
      return 0;
    }
  }

  /** Whether the framework answers it for a client, in place of the service. */
  public static boolean isAboutEvents(byte[] command) {
    return EventQuery.isIn(command) || GroupCommand.isIn(command);
  }

  /** What the method threw, or null if it returned. */
  public static @Nullable ServiceException thrownIn(byte[] result) {
    try {
      Results.open(result);
      return null;
    } catch (ServiceException thrown) {
      return thrown;
    }
  }
}
