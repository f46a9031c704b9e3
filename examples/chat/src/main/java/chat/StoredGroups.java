package chat;

import chat.Chat.Message;
import dev.understudy.api.Codec;
import dev.understudy.api.Events;
import dev.understudy.api.Outbox;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import java.time.Clock;
import java.util.List;
import java.util.Optional;

/** A group numbers each post, and sends it to its members. */
public final class StoredGroups implements Groups {
  private static final byte[] EMPTY = {};

  /** Half of what one write may send. */
  private static final int STEP_BYTES = 4 << 20;

  private final Store store;
  private final Outbox<Groups> groups;
  private final Outbox<Chat> users;
  private final Events<Membership> events;
  private final Codec<Message> messageCodec;
  private final Clock clock;

  public StoredGroups(
      Store store,
      Outbox<Groups> groups,
      Outbox<Chat> users,
      Events<Membership> events,
      Codec<Message> messageCodec,
      Clock clock) {
    this.store = store;
    this.groups = groups;
    this.users = users;
    this.events = events;
    this.messageCodec = messageCodec;
    this.clock = clock;
  }

  @Override
  public void setMember(String group, String user, boolean isMember) {
    if (isMember) {
      store.own("members").put(Names.bytes(user), EMPTY);
    } else {
      store.own("members").delete(Names.bytes(user));
    }
    events.emit(new Membership(user, isMember));
  }

  @Override
  public void publish(String group, String author, String text, Optional<Long> seconds) {
    long id = lastId(group) + 1;
    store.own("last id").put(EMPTY, Rows.key(id));
    var message = new Message(group, id, author, text, seconds.map(clock.instant()::plusSeconds));
    boolean isBehindAnother = unsent().get(Rows.key(id - 1)) != null;
    if (isBehindAnother || !reachesAll(message, "")) {
      unsent().put(Rows.key(id), messageCodec.encode(message));
    }
  }

  @Override
  public void spread(String group, long id, String firstMember) {
    byte[] row = unsent().get(Rows.key(id));
    if (row != null && reachesAll(messageCodec.decode(row), firstMember)) {
      unsent().delete(Rows.key(id));
      if (id < lastId(group)) {
        groups.send(it -> it.spread(group, id + 1, ""));
      }
    }
  }

  /** Sends it to as many members as one write can, and leaves any others to a further step. */
  private boolean reachesAll(Message message, String firstMember) {
    int step = STEP_BYTES / (messageCodec.encode(message).length + 2 * Names.MAX_BYTES);
    List<String> members = Names.in(store.own("members"), firstMember, step + 1);
    for (String member : members.subList(0, Math.min(step, members.size()))) {
      users.send(chat -> chat.deliver(member, message));
    }
    if (members.size() > step) {
      groups.send(it -> it.spread(message.group(), message.id(), members.get(step)));
    }
    return members.size() <= step;
  }

  @Override
  public long lastId(String group) {
    byte[] row = store.own("last id").get(EMPTY);
    return row == null ? 0 : Rows.number(row);
  }

  /** A group's posts that some members have yet to be sent. They go one after the other. */
  private Rows unsent() {
    return store.own("unsent");
  }
}
