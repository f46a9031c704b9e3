import dev.understudy.api.*;

/** Another team's service, which has events too. Nobody calls it. */
@GroupsAreKeys
public class Chimes implements Chime {
  public Chimes(Store store, Events<Long> events) {}

  public void strike(String user) {}
}

interface Chime {
  @Write void strike(@Key String user);
}
