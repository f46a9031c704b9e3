package dev.understudy.simulation.inboxes;

import dev.understudy.api.HeapState;
import dev.understudy.api.KeyState;
import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.api.Timers;
import dev.understudy.inbox.Inbox;
import java.time.Clock;
import java.util.Map;

/**
 * An inbox in which each message sets one of its user's few timers, and marking one read cancels
 * that. A timer deletes the message or appends a reminder, so a wrong firing changes some answer.
 */
public abstract class TimedInbox<T extends Inbox> extends ForwardingInbox<T> {
  private static final int TIMERS = 5;
  private static final long[] DELAYS_MILLIS = {0, 2, 20, 150, 600, 1500, 4000};

  private final Timers<Inbox> timers;
  private final Clock clock;

  TimedInbox(T inbox, Timers<Inbox> timers, Clock clock) {
    super(inbox);
    this.timers = timers;
    this.clock = clock;
  }

  private static String timerOf(long id) {
    return "message " + id % TIMERS;
  }

  @Override
  public long append(String user, String body) {
    long id = inbox.append(user, body);
    timers.set(
        timerOf(id),
        clock.instant().plusMillis(DELAYS_MILLIS[(int) (id % DELAYS_MILLIS.length)]),
        id % 3 == 0 ? later -> later.append(user, "about " + id) : later -> later.delete(user, id));
    return id;
  }

  @Override
  public int markRead(String user, long upToId) {
    timers.cancel(timerOf(upToId));
    return inbox.markRead(user, upToId);
  }

  public static final class InTables extends TimedInbox<OwnInbox> {
    InTables(
        Store store,
        Timers<Inbox> timers,
        Clock clock,
        @Setting(name = "keep", orElse = "1000") int keep) {
      super(new OwnInbox(store, keep), timers, clock);
    }
  }

  public static final class ByKey extends TimedInbox<KeyInbox> implements KeyState<KeyInbox.State> {
    ByKey(Timers<Inbox> timers, Clock clock, @Setting(name = "keep", orElse = "1000") int keep) {
      super(new KeyInbox(keep), timers, clock);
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

  public static final class OnHeap extends TimedInbox<PartitionInbox>
      implements HeapState<Map<String, KeyInbox.State>> {
    OnHeap(Timers<Inbox> timers, Clock clock, @Setting(name = "keep", orElse = "1000") int keep) {
      super(new PartitionInbox(keep), timers, clock);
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
