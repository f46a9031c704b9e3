package example;

import dev.understudy.api.Key;
import dev.understudy.api.Write;

/** Chat rooms, which tell their readers of each post. */
public interface Rooms {
  record Posted(long number, String text) {}

  /** Returns the post's number in its room, from 1. */
  @Write
  long post(@Key String room, String text);
}
