package peers;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import peers.Client.Message;
import peers.Traffic.Request;

/**
 * Checks that a read reflects every write that was answered before it began, and none that was not
 * yet sent when it ended. Quorums promise that much, which is less than linearizability.
 */
final class Answers {
  private static final int SHOWN = 10;
  private static final int NEVER = 0;
  private static final int PERHAPS = Integer.MAX_VALUE;

  /** What was certain of an inbox when a call began. The time counts that inbox's answers. */
  record Before(int time, int newest, int readUpTo) {}

  final AtomicLong checkedReads = new AtomicLong();
  final AtomicLong wrongReads = new AtomicLong();
  private final Workload workload;
  private final Inbox[] inboxes;

  Answers(Workload workload) {
    this.workload = workload;
    inboxes = new Inbox[workload.users()];
    Arrays.setAll(inboxes, Inbox::new);
  }

  /** Also for each retry that a peer may apply again. */
  Before onSent(Request request) {
    return inboxes[request.user()].onSent(request);
  }

  void onAnswer(Request request, Before before, int number, List<Message> page) {
    inboxes[request.user()].onAnswer(request, before, number, page);
    if (request.method().isRead()) checkedReads.incrementAndGet();
  }

  private final class Inbox {
    private static final int APPENDED_AT = 0;
    private static final int DELETED_AT = 1;
    private static final int BODY_HASH = 2;
    private static final int FACTS = 3;

    private final int user;
    private int[] facts = {};
    private int time;
    private int newest = workload.preload();
    private int newestPossible = workload.preload();
    private int readUpTo;
    private int readUpToPossible;

    Inbox(int user) {
      this.user = user;
    }

    synchronized Before onSent(Request request) {
      int id = request.argument();
      switch (request.method()) {
        case APPEND -> newestPossible++;
        case MARK_READ -> readUpToPossible = Math.max(readUpToPossible, id);
        case DELETE -> {
          if (get(id, DELETED_AT) == NEVER) set(id, DELETED_AT, PERHAPS);
        }
        default -> {}
      }
      return new Before(time, newest, readUpTo);
    }

    synchronized void onAnswer(Request request, Before before, int number, List<Message> page) {
      time++;
      int id = request.argument();
      switch (request.method()) {
        case APPEND -> {
          newest = Math.max(newest, number);
          set(number, APPENDED_AT, time);
          checkHash(number, request.body().hashCode());
        }
        case MARK_READ -> readUpTo = Math.max(readUpTo, Math.min(id, before.newest));
        case DELETE -> {
          if (wasAppended(id, before)) set(id, DELETED_AT, Math.min(time, get(id, DELETED_AT)));
        }
        case LIST -> checkPage(before, page);
        case UNREAD -> checkUnread(before, number);
        case FILL -> {}
      }
    }

    private void checkPage(Before before, List<Message> page) {
      expect(page.size() <= Traffic.PAGE, "a page of", page.size());
      int above = newestPossible + 1;
      for (Message message : page) {
        int id = message.id();
        if (!expect(id > 0 && id < above, "unsent or misplaced message", id)) return;
        checkNoneHeld(id, above, before);
        expect(!wasDeleted(id, before), "deleted message", id);
        expect(
            message.read() ? id <= readUpToPossible : id > before.readUpTo,
            "wrong read flag on message",
            id);
        if (id > workload.preload()) checkHash(id, message.body().hashCode());
        else
          expect(
              message.body().equals(workload.bodies().preloaded(user, id)),
              "wrong body of message",
              id);
        above = id;
      }
      if (page.size() < Traffic.PAGE) checkNoneHeld(0, above, before);
    }

    private void checkNoneHeld(int after, int until, Before before) {
      for (int id = after + 1; id < until; id++)
        expect(!isSurelyHeld(id, before), "missing message", id);
    }

    /**
     * A list can show a message before its append is answered, so the first sight sets the hash.
     */
    private void checkHash(int id, int hash) {
      if (get(id, BODY_HASH) == NEVER) set(id, BODY_HASH, hash);
      expect(get(id, BODY_HASH) == hash, "wrong body of message", id);
    }

    /** Counts from a page's length up are all alike, since Cassandra's inbox counts no further. */
    private void checkUnread(Before before, int unread) {
      int least = 0;
      int most = 0;
      for (int id = newestPossible; id > before.readUpTo && least < Traffic.PAGE; id--) {
        if (id > readUpToPossible && isSurelyHeld(id, before)) least++;
        if (!wasDeleted(id, before)) most++;
      }
      int counted = Math.min(unread, Traffic.PAGE);
      expect(least <= counted && counted <= most, "the unread count cannot be", unread);
    }

    private boolean isSurelyHeld(int id, Before before) {
      return wasAppended(id, before)
          && get(id, DELETED_AT) == NEVER
          && id > newestPossible - workload.keep();
    }

    private boolean wasAppended(int id, Before before) {
      return id <= workload.preload() || precedes(get(id, APPENDED_AT), before);
    }

    private boolean wasDeleted(int id, Before before) {
      return precedes(get(id, DELETED_AT), before);
    }

    private static boolean precedes(int time, Before before) {
      return time != NEVER && time <= before.time;
    }

    private int get(int id, int fact) {
      int at = index(id, fact);
      return at >= 0 && at < facts.length ? facts[at] : NEVER;
    }

    private void set(int id, int fact, int value) {
      int at = index(id, fact);
      if (at >= facts.length) facts = Arrays.copyOf(facts, at * 3 / 2 + FACTS);
      facts[at] = value;
    }

    /** No call names a preloaded message older than the newest page. */
    private int index(int id, int fact) {
      return (id - workload.preload() + Traffic.PAGE) * FACTS + fact;
    }

    private boolean expect(boolean holds, String otherwise, int number) {
      if (!holds && wrongReads.incrementAndGet() <= SHOWN)
        System.err.println("wrong answer for user " + user + ": " + otherwise + " " + number);
      return holds;
    }
  }
}
