package chat;

import dev.understudy.api.Internal;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The service whose keys are users. They talk in {@link Groups}. A name may take 256 bytes, and a
 * text 32 KiB.
 */
public interface Chat {
  /** Ids count from 1 in each group, so all members see one order. */
  record Message(String group, long id, String author, String text, Optional<Instant> until) {}

  /** A member has got, or read, a group's message. */
  record Receipt(String group, long id, String member, boolean isRead) {}

  /** What each of a user's devices is told. One of the three is present. */
  record News(Optional<Message> arrived, Optional<Message> gone, Optional<Receipt> receipt) {}

  @Write
  void join(@Key String user, String group);

  /** The message disappears after so many seconds, if they are given. */
  @Write
  void post(@Key String user, String group, String text, Optional<Long> seconds);

  @Write
  void schedule(@Key String user, String group, String text, long inSeconds);

  @Write
  void markRead(@Key String user, String group, long id);

  /**
   * Leaves all groups and erases all that the user holds, with her events and timers. Others keep
   * their copies.
   */
  @Write
  void deleteAccount(@Key String user);

  /** Up to 100 of a group's messages after an id, oldest first. */
  @Read
  List<Message> messages(@Key String user, String group, long afterId);

  @Read
  List<Receipt> receipts(@Key String author, String group, long id);

  @Internal
  void deliver(@Key String user, Message message);

  @Internal
  void acknowledge(@Key String author, Receipt receipt);

  @Internal
  void postScheduled(@Key String user, String timer, String group, String text);

  @Internal
  void expire(@Key String user, String group, long id);
}
