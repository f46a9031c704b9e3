import dev.understudy.api.Events;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.inbox.Inbox;
import dev.understudy.inbox.Message;
import dev.understudy.inbox.StoredInbox;
import java.util.ArrayList;
import java.util.List;

/** Inboxes that each use one more feature, so that the inbox's workload checks their answers. */
public final class Features {
  private Features() {}

  /** Passes every call on. */
  public abstract static class Wrapper implements Inbox {
    private final StoredInbox inbox;

    Wrapper(Store store, int keep) {
      inbox = new StoredInbox(store, keep);
    }

    abstract void onAppended(String user, long id);

    @Override
    public long append(String user, String body) {
      long id = inbox.append(user, body);
      onAppended(user, id);
      return id;
    }

    @Override
    public int markRead(String user, long upToId) {
      return inbox.markRead(user, upToId);
    }

    @Override
    public boolean delete(String user, long id) {
      return inbox.delete(user, id);
    }

    @Override
    public List<Message> list(String user, int limit) {
      return inbox.list(user, limit);
    }

    @Override
    public int unread(String user) {
      return inbox.unread(user);
    }
  }

  /** Each append emits an event. */
  public static final class WithEvents extends Wrapper {
    private final Events<Appended> events;

    public record Appended(long id) {}

    public WithEvents(
        Store store, Events<Appended> events, @Setting(name = "keep", orElse = "1000") int keep) {
      super(store, keep);
      this.events = events;
    }

    @Override
    void onAppended(String user, long id) {
      events.emit(new Appended(id));
    }
  }

  /** Each append sends another key a write that changes nothing. */
  public static final class WithMessages extends Wrapper {
    private final Outbox<Inbox> outbox;

    public WithMessages(
        Store store, Outbox<Inbox> outbox, @Setting(name = "keep", orElse = "1000") int keep) {
      super(store, keep);
      this.outbox = outbox;
    }

    @Override
    void onAppended(String user, long id) {
      outbox.send(it -> it.markRead("friend of " + user, 0));
    }
  }

  /** One user's inbox in fields. */
  public static final class InFields implements Inbox, KeyState<InFields.State> {
    private final int keep;
    private List<Held> held = new ArrayList<>();
    private long newest;
    private long readUpTo;

    public record Held(long id, String body) {}

    public record State(List<Held> held, long newest, long readUpTo) {}

    public InFields(@Setting(name = "keep", orElse = "1000") int keep) {
      this.keep = keep;
    }

    @Override
    public long append(String user, String body) {
      if (held.size() == keep) {
        held.remove(0);
      }
      held.add(new Held(++newest, body));
      return newest;
    }

    @Override
    public int markRead(String user, long upToId) {
      readUpTo = Math.max(readUpTo, Math.min(upToId, newest));
      return unread(user);
    }

    @Override
    public boolean delete(String user, long id) {
      return held.removeIf(each -> each.id == id);
    }

    @Override
    public List<Message> list(String user, int limit) {
      List<Message> page = new ArrayList<>();
      for (int i = held.size() - 1; i >= 0 && page.size() < limit; i--) {
        page.add(new Message(held.get(i).id, held.get(i).body, held.get(i).id <= readUpTo));
      }
      return page;
    }

    @Override
    public int unread(String user) {
      return (int) held.stream().filter(each -> each.id > readUpTo).count();
    }

    @Override
    public State save() {
      return new State(held, newest, readUpTo);
    }

    @Override
    public void load(State state) {
      held = new ArrayList<>(state.held);
      newest = state.newest;
      readUpTo = state.readUpTo;
    }
  }
}
