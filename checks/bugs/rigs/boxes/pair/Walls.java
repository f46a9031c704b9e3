import dev.understudy.api.*;

@GroupsAreKeys
public class Walls implements Wall {
  private final Store store;
  private final Events<Posted> events;

  public Walls(Store store, Events<Posted> events) {
    this.store = store;
    this.events = events;
  }

  public void post(String user, String text) {
    store.own("posts").put(Text.of(text).toBytes(), new byte[0]);
    events.emit(new Posted(text));
  }

  public void deleteAccount(String user) {
    store.eraseKey();
  }
}
