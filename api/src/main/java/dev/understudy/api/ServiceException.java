package dev.understudy.api;

/**
 * What a service's method threw, as its caller sees it. The call did run, unless it {@linkplain
 * #wasDropped was dropped}.
 */
public final class ServiceException extends RuntimeException {
  /** The {@link #type} of a call that the framework ended. */
  public static final String DROPPED = "CallDropped";

  /**
   * The same if the write was not to blame: it would have added to a full backlog of messages. Make
   * it again later, as a new request.
   */
  public static final String DROPPED_FOR_BACKLOG = DROPPED + "ForBacklog";

  private static final long serialVersionUID = 1;

  private final String type;
  private final String detail;

  /** Stands for an exception of that class and message, which the service threw. */
  public ServiceException(String type, String detail) {
    super(detail.isEmpty() ? type : type + ": " + detail);
    this.type = type;
    this.detail = detail;
  }

  /** The name of the exception's class. */
  public String type() {
    return type;
  }

  /**
   * Whether the call broke a limit or threw an {@link Error}, so that none of its changes were
   * kept. The {@link #detail} says which. After any other exception, they were.
   */
  public boolean wasDropped() {
    return type.equals(DROPPED) || type.equals(DROPPED_FOR_BACKLOG);
  }

  /** The exception's message, or empty. */
  public String detail() {
    return detail;
  }
}
