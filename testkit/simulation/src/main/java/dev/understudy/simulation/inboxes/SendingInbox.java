package dev.understudy.simulation.inboxes;

import dev.understudy.api.HeapState;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.inbox.Inbox;
import java.util.Map;

/**
 * An inbox that passes some messages on to a few of the first users, who may pass them on once
 * more. Each copy takes an id there, so a lost, doubled or overtaken one changes some answer.
 */
public abstract class SendingInbox<T extends Inbox> extends ForwardingInbox<T> {
  private static final int USERS = 8;
  private static final String COPY = "copy of ";
  private static final String LAST_COPY = "last " + COPY;

  private final Outbox<Inbox> outbox;

  SendingInbox(T inbox, Outbox<Inbox> outbox) {
    super(inbox);
    this.outbox = outbox;
  }

  @Override
  public long append(String user, String body) {
    long id = inbox.append(user, body);
    if (id % 3 == 1 && !body.startsWith(LAST_COPY)) {
      String copy = (body.startsWith(COPY) ? LAST_COPY : COPY) + user + " " + id;
      String first = userFor(user, id);
      outbox.send(other -> other.append(first, copy));
      outbox.send(other -> other.append(userFor(user, id + 1), copy));
      outbox.send(other -> other.markRead(first, id));
    }
    return id;
  }

  private static String userFor(String sender, long id) {
    return "u" + Math.floorMod(sender.hashCode() + id % 2, USERS);
  }

  public static final class InTables extends SendingInbox<OwnInbox> {
    InTables(Store store, Outbox<Inbox> outbox, @Setting(name = "keep", orElse = "1000") int keep) {
      super(new OwnInbox(store, keep), outbox);
    }
  }

  public static final class ByKey extends SendingInbox<KeyInbox>
      implements KeyState<KeyInbox.State> {
    ByKey(Outbox<Inbox> outbox, @Setting(name = "keep", orElse = "1000") int keep) {
      super(new KeyInbox(keep), outbox);
    }

    @Override
    public KeyInbox.State save() {
      return inbox.save();
    }

    @Override
    public void load(KeyInbox.State state) {
      inbox.load(state);
    }
  }

  public static final class OnHeap extends SendingInbox<PartitionInbox>
      implements HeapState<Map<String, KeyInbox.State>> {
    OnHeap(Outbox<Inbox> outbox, @Setting(name = "keep", orElse = "1000") int keep) {
      super(new PartitionInbox(keep), outbox);
    }

    @Override
    public Map<String, KeyInbox.State> save() {
      return inbox.save();
    }

    @Override
    public void load(Map<String, KeyInbox.State> state) {
      inbox.load(state);
    }
  }
}
