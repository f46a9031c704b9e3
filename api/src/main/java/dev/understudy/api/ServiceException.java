package dev.understudy.api;

/** What a service's method threw, as its caller sees it. The call did run. */
public final class ServiceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String type;
  private final String detail;

  public ServiceException(String type, String detail) {
    super(detail.isEmpty() ? type : type + ": " + detail);
    this.type = type;
    this.detail = detail;
  }

  /** The name of the exception's class. */
  public String type() {
    return type;
  }

  /** The exception's message, or empty. */
  public String detail() {
    return detail;
  }
}
