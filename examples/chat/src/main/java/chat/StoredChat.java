package chat;

import static chat.Names.bytes;

import dev.understudy.api.Codec;
import dev.understudy.api.Events;
import dev.understudy.api.Outbox;
import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** A post goes from its author to the group, which numbers it, and from there to each member. */
public final class StoredChat implements Chat {
  private static final byte[] EMPTY = {};

  /** With this, a page of messages fits in a result. */
  private static final int MAX_TEXT_BYTES = 32 << 10;

  private final Store store;
  private final Outbox<Chat> users;
  private final Outbox<Groups> groups;
  private final Timers<Chat> timers;
  private final Events<News> events;
  private final Codec<Message> messageCodec;
  private final Codec<Receipt> receiptCodec;
  private final Clock clock;
  private final RandomGenerator random;

  public StoredChat(
      Store store,
      Outbox<Chat> users,
      Outbox<Groups> groups,
      Timers<Chat> timers,
      Events<News> events,
      Codec<Message> messageCodec,
      Codec<Receipt> receiptCodec,
      Clock clock,
      RandomGenerator random) {
    this.store = store;
    this.users = users;
    this.groups = groups;
    this.timers = timers;
    this.events = events;
    this.messageCodec = messageCodec;
    this.receiptCodec = receiptCodec;
    this.clock = clock;
    this.random = random;
  }

  @Override
  public void join(String user, String group) {
    requireAtMost(Names.MAX_BYTES, user, "a user's name");
    requireAtMost(Names.MAX_BYTES, group, "a group's name");
    store.own("groups").put(bytes(group), EMPTY);
    groups.send(it -> it.setMember(group, user, true));
  }

  /** It cannot overtake the user's join, which went the same way. */
  @Override
  public void post(String user, String group, String text, Optional<Long> seconds) {
    requireMember(group);
    requireAtMost(MAX_TEXT_BYTES, text, "a text");
    seconds.ifPresent(StoredChat::requireSensible);
    groups.send(it -> it.publish(group, user, text, seconds));
  }

  @Override
  public void deliver(String user, Message message) {
    String group = message.group();
    if (isMember(group)) {
      messagesOf(group).put(Rows.key(message.id()), messageCodec.encode(message));
      events.emit(new News(Optional.of(message), Optional.empty(), Optional.empty()));
      message
          .until()
          .ifPresent(
              until ->
                  timers.set(
                      group + " " + message.id(),
                      until,
                      it -> it.expire(user, group, message.id())));
      var receipt = new Receipt(group, message.id(), user, false);
      users.send(chat -> chat.acknowledge(message.author(), receipt));
    }
  }

  @Override
  public void markRead(String user, String group, long id) {
    byte[] row = messagesOf(group).get(Rows.key(id));
    if (row != null) {
      var receipt = new Receipt(group, id, user, true);
      events.emit(new News(Optional.empty(), Optional.empty(), Optional.of(receipt)));
      users.send(chat -> chat.acknowledge(messageCodec.decode(row).author(), receipt));
    }
  }

  /** A member's receipts come in order, so "got" never replaces "read". */
  @Override
  public void acknowledge(String author, Receipt receipt) {
    if (isMember(receipt.group())) {
      receiptsOf(receipt.group())
          .put(bytes(receipt.id() + " " + receipt.member()), receiptCodec.encode(receipt));
      events.emit(new News(Optional.empty(), Optional.empty(), Optional.of(receipt)));
    }
  }

  @Override
  public void expire(String user, String group, long id) {
    byte[] row = messagesOf(group).get(Rows.key(id));
    if (row != null) {
      messagesOf(group).delete(Rows.key(id));
      events.emit(
          new News(Optional.empty(), Optional.of(messageCodec.decode(row)), Optional.empty()));
    }
  }

  @Override
  public void schedule(String user, String group, String text, long inSeconds) {
    requireMember(group);
    requireAtMost(MAX_TEXT_BYTES, text, "a text");
    requireSensible(inSeconds);
    String timer = "post-" + random.nextLong();
    timers.set(
        timer,
        clock.instant().plusSeconds(inSeconds),
        chat -> chat.postScheduled(user, timer, group, text));
  }

  @Override
  public void postScheduled(String user, String timer, String group, String text) {
    requireMember(group);
    groups.send(it -> it.publish(group, user, text, Optional.empty()));
  }

  @Override
  public void deleteAccount(String user) {
    for (String group : Names.in(store.own("groups"), "", Integer.MAX_VALUE)) {
      groups.send(it -> it.setMember(group, user, false));
    }
    store.eraseKey();
  }

  @Override
  public List<Message> messages(String user, String group, long afterId) {
    List<Message> page = new ArrayList<>();
    messagesOf(group)
        .ascend(
            Rows.key(afterId + 1),
            Names.END,
            (id, row) -> page.add(messageCodec.decode(row)) && page.size() < 100);
    return page;
  }

  @Override
  public List<Receipt> receipts(String author, String group, long id) {
    List<Receipt> all = new ArrayList<>();
    receiptsOf(group)
        .ascend(bytes(id + " "), bytes(id + "!"), (key, row) -> all.add(receiptCodec.decode(row)));
    return all;
  }

  private Rows messagesOf(String group) {
    return store.own("messages " + group);
  }

  private Rows receiptsOf(String group) {
    return store.own("receipts " + group);
  }

  private boolean isMember(String group) {
    return store.own("groups").get(bytes(group)) != null;
  }

  private void requireMember(String group) {
    if (!isMember(group)) {
      throw new IllegalArgumentException("join " + group + " first");
    }
  }

  /** Here the caller hears of it. In a later call it would wait for an operator. */
  private static void requireSensible(long seconds) {
    if (seconds < 0 || seconds > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(seconds + " seconds are out of range");
    }
  }

  private static void requireAtMost(int limit, String text, String what) {
    if (bytes(text).length > limit) {
      throw new IllegalArgumentException(what + " may take at most " + limit + " bytes");
    }
  }
}
