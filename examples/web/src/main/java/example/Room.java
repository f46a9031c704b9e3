package example;

import dev.understudy.api.Events;
import dev.understudy.api.KeyState;

/** One room. This runs in the cluster's nodes. */
public class Room implements Rooms, KeyState<Long> {
  private final Events<Posted> events;
  private long posts;

  public Room(Events<Posted> events) {
    this.events = events;
  }

  @Override
  public long post(String room, String text) {
    events.emit(new Posted(++posts, text));
    return posts;
  }

  @Override
  public Long save() {
    return posts;
  }

  @Override
  public void load(Long saved) {
    posts = saved;
  }
}
