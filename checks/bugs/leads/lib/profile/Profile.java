import dev.understudy.api.*;

public interface Profile {
  @Write void rename(@Key String user, String name);

  @Read String name(@Key String user);
}
