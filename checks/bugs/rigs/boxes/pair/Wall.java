import dev.understudy.api.*;

/** A user's posts, which she can delete with her account. */
public interface Wall {
  record Posted(String text) {}

  @Write void post(@Key String user, String text);

  @Write void deleteAccount(@Key String user);
}
