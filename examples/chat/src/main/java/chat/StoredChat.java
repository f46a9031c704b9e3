package chat;

import static java.nio.charset.StandardCharsets.UTF_8;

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

  /** No text in UTF-8 sorts after it, and no id. */
  private static final byte[] END = {-1};

  /** With these, a page of messages fits in a result. */
  private static final int MAX_NAME_BYTES = 256;

  private static final int MAX_TEXT_BYTES = 32 << 10;

  /** Half of what one write may send. */
  private static final int STEP_BYTES = 4 << 20;

  private final Store store;
  private final Outbox<Chat> outbox;
  private final Timers<Chat> timers;
  private final Events<News> events;
  private final Codec<Message> messageCodec;
  private final Codec<Receipt> receiptCodec;
  private final Clock clock;
  private final RandomGenerator random;

  public StoredChat(
      Store store,
      Outbox<Chat> outbox,
      Timers<Chat> timers,
      Events<News> events,
      Codec<Message> messageCodec,
      Codec<Receipt> receiptCodec,
      Clock clock,
      RandomGenerator random) {
    this.store = store;
    this.outbox = outbox;
    this.timers = timers;
    this.events = events;
    this.messageCodec = messageCodec;
    this.receiptCodec = receiptCodec;
    this.clock = clock;
    this.random = random;
  }

  @Override
  public void join(String user, String group) {
    requireAtMost(MAX_NAME_BYTES, user, "a user's name");
    requireAtMost(MAX_NAME_BYTES, group, "a group's name");
    store.own("groups").put(bytes(group), EMPTY);
    outbox.send(chat -> chat.setMember(group, user, true));
  }

  @Override
  public void setMember(String group, String user, boolean isMember) {
    if (isMember) {
      store.own("members").put(bytes(user), EMPTY);
    } else {
      store.own("members").delete(bytes(user));
    }
  }

  /** It cannot overtake the user's join, which went the same way. */
  @Override
  public void post(String user, String group, String text, Optional<Long> seconds) {
    requireMember(group);
    requireAtMost(MAX_TEXT_BYTES, text, "a text");
    seconds.ifPresent(StoredChat::requireSensible);
    outbox.send(chat -> chat.publish(group, user, text, seconds));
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
        outbox.send(chat -> chat.spread(group, id + 1, ""));
      }
    }
  }

  /** Sends it to as many members as one write can, and leaves any others to a further step. */
  private boolean reachesAll(Message message, String firstMember) {
    int step = STEP_BYTES / (messageCodec.encode(message).length + 2 * MAX_NAME_BYTES);
    List<String> members = namesIn("members", firstMember, step + 1);
    for (String member : members.subList(0, Math.min(step, members.size()))) {
      outbox.send(chat -> chat.deliver(member, message));
    }
    if (members.size() > step) {
      outbox.send(chat -> chat.spread(message.group(), message.id(), members.get(step)));
    }
    return members.size() <= step;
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
      outbox.send(chat -> chat.acknowledge(message.author(), receipt));
    }
  }

  @Override
  public void markRead(String user, String group, long id) {
    byte[] row = messagesOf(group).get(Rows.key(id));
    if (row != null) {
      var receipt = new Receipt(group, id, user, true);
      events.emit(new News(Optional.empty(), Optional.empty(), Optional.of(receipt)));
      outbox.send(chat -> chat.acknowledge(messageCodec.decode(row).author(), receipt));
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
    outbox.send(chat -> chat.publish(group, user, text, Optional.empty()));
  }

  @Override
  public void deleteAccount(String user) {
    for (String group : namesIn("groups")) {
      outbox.send(chat -> chat.setMember(group, user, false));
    }
    store.eraseKey();
  }

  @Override
  public List<Message> messages(String user, String group, long afterId) {
    List<Message> page = new ArrayList<>();
    messagesOf(group)
        .ascend(
            Rows.key(afterId + 1),
            END,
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

  @Override
  public long lastId(String group) {
    byte[] row = store.own("last id").get(EMPTY);
    return row == null ? 0 : Rows.number(row);
  }

  /** A group's posts that some members have yet to be sent. They go one after the other. */
  private Rows unsent() {
    return store.own("unsent");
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

  private List<String> namesIn(String table) {
    return namesIn(table, "", Integer.MAX_VALUE);
  }

  private List<String> namesIn(String table, String first, int limit) {
    List<String> names = new ArrayList<>();
    store
        .own(table)
        .ascend(
            bytes(first),
            END,
            (name, row) -> names.add(new String(name, UTF_8)) && names.size() < limit);
    return names;
  }

  private static byte[] bytes(String name) {
    return name.getBytes(UTF_8);
  }
}
