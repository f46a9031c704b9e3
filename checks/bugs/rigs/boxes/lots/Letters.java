import dev.understudy.api.*;

/** Letters between users. Each is filed under a random UUID when it arrives. */
public interface Letters {
  @Write void send(@Key String from, String to, String text);

  @Internal void deliver(@Key String user, String text);

  /** How many have arrived. */
  @Read long arrived(@Key String user);

  /** How many are on file whose text starts so. */
  @Read long filed(@Key String user, String start);
}
