package dev.understudy.inbox;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import java.util.List;

/** Each user's newest messages. Ids count from 1 for each user and are never reused. */
public interface Inbox {
  /** Adds an unread message and returns its id. A full inbox drops its oldest message. */
  @Write
  long append(@Key String user, String body);

  /** Marks the messages held now with ids up to that one, and returns the unread count. */
  @Write
  int markRead(@Key String user, long upToId);

  /** Returns whether the message was there. */
  @Write
  boolean delete(@Key String user, long id);

  /** Up to that many messages, newest first. */
  @Read
  List<Message> list(@Key String user, int limit);

  /** How many held messages are unread. */
  @Read
  int unread(@Key String user);
}
