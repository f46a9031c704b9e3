package dev.understudy.service.rows;

import dev.understudy.api.Rows;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One key's timers and {@link KeptMessage}s, kept in step with the {@link DueIndex} and the {@link
 * OverdueCounts}.
 */
public final class TimerTable {
  private static final int MOST_FAILURE_CHARS = 1000;
  private static final String BEHIND_A_FAILURE =
      "was not tried again, since an earlier message of its sender has failed";

  private final SystemRows store;
  private final byte[] group;
  private final Rows rows;
  private final DueIndex due;

  private record Queued(long number, TimerRow timer) {}

  /** That of the running call's key. */
  public TimerTable(KeyedStore store) {
    this(store, groupOf(store.key()));
  }

  public TimerTable(SystemRows store, byte[] group) {
    this.store = store;
    this.group = group;
    rows = store.system(group);
    due = new DueIndex(store.system(DueIndex.group()));
  }

  /** Takes the key in UTF-8. */
  public static byte[] groupOf(byte[] key) {
    return SystemGroups.ofKey(key, SystemGroups.Space.TIMERS);
  }

  public void set(byte[] name, TimerRow timer) {
    replace(name, get(name), timer);
  }

  public void cancel(byte[] name) {
    replace(name, get(name), null);
  }

  /**
   * Removes a timer that is about to fire. Returns false if it is not set just so, or is a message
   * that must wait for an earlier one.
   */
  public boolean take(byte[] name, long atMillis, byte[] call) {
    TimerRow timer = ifSet(name, atMillis, call);
    boolean mayFire = timer != null && !staysBehind(name, timer);
    if (mayFire) {
      replace(name, timer, null);
    }
    return mayFire;
  }

  private boolean staysBehind(byte[] name, TimerRow timer) {
    KeptMessage message = KeptMessage.of(name);
    Queued earlier = message == null ? null : lastBefore(message);
    if (earlier != null && earlier.timer.hasFailed()) {
      replace(name, timer, timer.failedWith(BEHIND_A_FAILURE));
    } else if (earlier != null && earlier.timer.dueMillis() > timer.dueMillis()) {
      replace(name, timer, timer.dueAt(earlier.timer.dueMillis()));
    }
    return earlier != null;
  }

  /**
   * Notes that a timer's call has not run, if the timer is still set just so.
   *
   * @param failure empty if the call is not to blame, and is tried again at that time
   */
  public void setBack(byte[] name, long atMillis, byte[] call, String failure, long retryMillis) {
    TimerRow timer = ifSet(name, atMillis, call);
    if (timer != null && !staysBehind(name, timer)) {
      move(name, timer, setBack(timer, failure, retryMillis));
    }
  }

  /** The same for a message that has just arrived. */
  public void keep(byte[] from, byte[] call, String failure, long nowMillis, long retryMillis) {
    if (!queueBehind(from, call)) {
      append(from, setBack(new TimerRow(nowMillis, call), failure, retryMillis));
    }
  }

  private static TimerRow setBack(TimerRow timer, String failure, long retryMillis) {
    return failure.isEmpty()
        ? timer.dueAt(retryMillis)
        : timer.failedWith(failure.substring(0, Math.min(failure.length(), MOST_FAILURE_CHARS)));
  }

  /** Keeps a message that has just arrived, if an earlier one from that key has been put off. */
  public boolean queueBehind(byte[] from, byte[] call) {
    Queued last = lastBefore(new KeptMessage(false, from, Long.MAX_VALUE));
    if (last != null) {
      append(from, new TimerRow(last.timer.atMillis(), call).dueAt(last.timer.dueMillis()));
    }
    return last != null;
  }

  /**
   * Makes a call that has failed just so due again, or removes it. It also removes one that has
   * been put off, however often that has been tried since.
   */
  public void resolve(byte[] name, TimerRow failed, boolean retries) {
    if (failed.isPutOff() && !retries) {
      replace(name, ifSet(name, failed.atMillis(), failed.call()), null);
    } else if (failed.hasFailed() && Arrays.equals(rows.get(name), failed.encode())) {
      if (!retries) {
        replace(name, failed, null);
      } else {
        // So the index has such calls in their first order, and each counts as put off.
        replace(name, failed, failed.dueAt(failed.atMillis() + 1));
      }
    }
  }

  /** A message gets a new name only at its first failure. */
  private void move(byte[] name, TimerRow old, TimerRow next) {
    KeptMessage message = KeptMessage.of(name);
    if (message == null || message.hasEverFailed() || !next.hasFailed()) {
      replace(name, old, next);
    } else {
      replace(name, old, null);
      append(message.from(), next);
    }
  }

  private void append(byte[] from, TimerRow timer) {
    KeptMessage end = new KeptMessage(timer.hasFailed(), from, Long.MAX_VALUE);
    Queued last = lastBefore(end);
    replace(end.nameWith(last == null ? 1 : last.number + 1), null, timer);
  }

  private @Nullable Queued lastBefore(KeptMessage message) {
    @Nullable Queued[] last = new Queued[1];
    rows.descend(
        message.nameWith(0),
        message.nameWith(message.number() - 1),
        (name, value) -> {
          long number = Objects.requireNonNull(KeptMessage.of(name)).number();
          last[0] = new Queued(number, TimerRow.decode(value));
          return false;
        });
    return last[0];
  }

  private void replace(byte[] name, @Nullable TimerRow old, @Nullable TimerRow next) {
    if (next != null) {
      // This has the longest key, so a name that is too long changes nothing.
      due.add(itemOf(name, next));
    }
    if (old != null && (next == null || old.dueMillis() != next.dueMillis())) {
      due.remove(itemOf(name, old));
    }
    if (next != null) {
      rows.put(name, next.encode());
    } else if (old != null) {
      rows.delete(name);
    }
    OverdueCounts.onReplaced(store, old, next);
  }

  private @Nullable TimerRow ifSet(byte[] name, long atMillis, byte[] call) {
    TimerRow timer = get(name);
    return timer != null
            && !timer.hasFailed()
            && timer.atMillis() == atMillis
            && Arrays.equals(timer.call(), call)
        ? timer
        : null;
  }

  /** That call, if it has been put off and does not just wait behind an earlier message. */
  public @Nullable TimerRow ifPutOff(byte[] name) {
    TimerRow timer = get(name);
    KeptMessage message = KeptMessage.of(name);
    return timer != null && timer.isPutOff() && (message == null || lastBefore(message) == null)
        ? timer
        : null;
  }

  public @Nullable TimerRow get(byte[] name) {
    byte[] value = rows.get(name);
    return value == null ? null : TimerRow.decode(value);
  }

  private DueIndex.Item itemOf(byte[] name, TimerRow timer) {
    return new DueIndex.Item(timer.dueMillis(), group, name);
  }
}
