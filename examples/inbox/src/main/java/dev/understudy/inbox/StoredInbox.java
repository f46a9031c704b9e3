package dev.understudy.inbox;

import dev.understudy.api.GroupsAreKeys;
import dev.understudy.api.Rows;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.api.Text;
import java.util.ArrayList;
import java.util.List;

/** The inbox on a {@link Store}: for each user a {@link Header}, and a row for each message. */
@GroupsAreKeys
public final class StoredInbox implements Inbox {
  private final Store store;
  private final int keep;

  public StoredInbox(Store store, @Setting(name = "keep", orElse = "1000") int keep) {
    if (keep < 1) {
      throw new IllegalArgumentException("keep must be at least 1, not " + keep);
    }
    this.store = store;
    this.keep = keep;
  }

  @Override
  public long append(String user, String body) {
    return append(user, Text.of(body));
  }

  /** The framework calls this one, which stores the body as it arrived. */
  public long append(String user, Text body) {
    Rows rows = store.rows(user);
    Header header = Header.of(rows);
    if (header.held == keep) {
      long oldest = oldest(rows, header);
      rows.delete(Rows.key(oldest));
      header.droppedUpTo = oldest;
      header.countRemovalOf(oldest);
    }
    header.newest++;
    header.held++;
    header.unread++;
    rows.put(Rows.key(header.newest), body);
    header.saveTo(rows);
    return header.newest;
  }

  private static long oldest(Rows rows, Header header) {
    long[] oldest = {header.droppedUpTo + 1};
    if (oldest[0] <= header.highestDeleted) {
      rows.ascend(
          Rows.key(oldest[0]),
          Rows.key(header.newest),
          (key, body) -> {
            oldest[0] = Rows.number(key);
            return false;
          });
    }
    return oldest[0];
  }

  @Override
  public int markRead(String user, long upToId) {
    Rows rows = store.rows(user);
    Header header = Header.of(rows);
    long upTo = Math.min(upToId, header.newest);
    if (upTo <= header.readUpTo) {
      return header.unread;
    }
    if (upTo >= header.highestDeleted) {
      header.unread = (int) (header.newest - Math.max(upTo, header.droppedUpTo));
    } else if (upTo > header.droppedUpTo) {
      // The mark only moves up, so no message is visited here twice.
      rows.ascend(
          Rows.key(Math.max(header.readUpTo, header.droppedUpTo) + 1),
          Rows.key(upTo),
          (key, body) -> {
            header.unread--;
            return true;
          });
    }
    header.readUpTo = upTo;
    header.saveTo(rows);
    return header.unread;
  }

  @Override
  public boolean delete(String user, long id) {
    Rows rows = store.rows(user);
    Header header = Header.of(rows);
    if (id <= header.droppedUpTo || id > header.newest || rows.get(Rows.key(id)) == null) {
      return false;
    }
    rows.delete(Rows.key(id));
    header.highestDeleted = Math.max(header.highestDeleted, id);
    header.countRemovalOf(id);
    header.saveTo(rows);
    return true;
  }

  @Override
  public List<Message> list(String user, int limit) {
    return list(Text.of(user), limit).stream().map(Stored::decoded).toList();
  }

  /** A {@link Message} whose body is still as it was stored. */
  public record Stored(long id, Text body, boolean read) {
    Message decoded() {
      return new Message(id, body.toString(), read);
    }
  }

  /** The framework calls this one, which sends the bodies without decoding them. */
  public List<Stored> list(Text user, int limit) {
    if (limit < 0) {
      throw new IllegalArgumentException("the limit must not be negative, but is " + limit);
    }
    Rows rows = store.rows(user.toString());
    Header header = Header.of(rows);
    int wanted = Math.min(limit, header.held);
    List<Stored> messages = new ArrayList<>(wanted);
    if (wanted > 0) {
      rows.descend(
          Rows.key(header.droppedUpTo + 1),
          Rows.key(header.newest),
          (key, body) -> {
            long id = Rows.number(key);
            messages.add(new Stored(id, Text.view(body, 0, body.length), id <= header.readUpTo));
            return messages.size() < wanted;
          });
    }
    return messages;
  }

  @Override
  public int unread(String user) {
    return Header.of(store.rows(user)).unread;
  }
}
