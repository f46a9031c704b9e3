package dev.understudy.node.replica.due;

import dev.understudy.api.Rows;
import dev.understudy.node.link.NodeClock;
import dev.understudy.node.replica.LedPartition;
import dev.understudy.node.replica.protocol.Primary;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.service.rows.DueIndex;
import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.ListDue;
import dev.understudy.state.machine.ListDueMessages;
import dev.understudy.state.machine.PutOff;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.rows.Changes;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Does what a partition's {@link DueIndex} calls for, in one term. It lists a few commands, logs
 * them, and looks again once they have run. All that it keeps is when to look next.
 */
public final class DueWork implements SystemWork {
  private static final byte[] INDEX = DueIndex.group();
  private static final byte[] SETBACKS = OverdueCounts.group();
  private static final long LONGEST_PAUSE_MILLIS = 100;

  /** With more entries than this that are not committed, the next round waits. */
  private static final int MOST_AHEAD = 128;

  private final LedPartition led;
  private final Primary primary;
  private final PrimaryTerm primaryTerm;
  private final DueQueue queue;
  private final NodeClock clock;
  private final DueRoom.Part room;

  /** The size of a listing that found no room, or 0. It is not read again until there is. */
  private int wantedBytes;

  /**
   * No item of the index needs a look before then. A new primary knows of none, and looks at once.
   */
  private long dueMillis;

  /** The index has nothing earlier, unless a listing that is under way says so. */
  private long floorMillis;

  /** Null unless timers are paused. As {@link ListDueMessages#held}, but for the new items. */
  private byte @Nullable [] held;

  /** Of the items that have come since such a listing last began. */
  private long earliestNewMillis = DueIndex.NEVER;

  /** The round's commands come after this entry. */
  private long roundStart;

  /** The round's last entry. The term's opening counts as a round. */
  private long roundIndex;

  private boolean hasRoundRun = true;

  /** Whether the last round left work that was due. */
  private boolean isBehind;

  private long pauseMillis;

  private boolean isInRound = true;
  private boolean wasRefused;

  /** The node reports them for as long as this lives. */
  private boolean hasSetbacks;

  public DueWork(LedPartition led, DueQueue queue) {
    this.led = led;
    primary = led.primary;
    this.queue = queue;
    primaryTerm = new PrimaryTerm(led);
    room = queue.room.new Part(primary::canCommit);
    clock = led.node.parts.clock();
    dueMillis = led.knownIdleUntilMillis;
  }

  long dueMillis() {
    return dueMillis;
  }

  int partition() {
    return led.number;
  }

  boolean isBehind() {
    return isBehind;
  }

  void start(int mostCommands) {
    isInRound = true;
    hasRoundRun = false;
    isBehind = false;
    roundStart = Long.MAX_VALUE;
    roundIndex = Long.MAX_VALUE;
    primaryTerm.inTurn(() -> list(mostCommands));
  }

  private void list(int mostCommands) {
    dueMillis = DueIndex.NEVER;
    if (canRun() && room.tryHoldListing(wantedBytes)) {
      ListDue asked = new ListDue(floorMillis, clock.steadyMillis(), mostCommands);
      floorMillis = DueIndex.NEVER;
      primaryTerm.read(
          held == null ? asked : forMessages(asked, held),
          (status, result) -> onRead(asked, status, result));
    } else {
      onRefused();
    }
  }

  private ListDueMessages forMessages(ListDue limits, byte[] passed) {
    byte[] after = earliestNewMillis <= Rows.number(passed) ? Rows.key(earliestNewMillis) : passed;
    held = after;
    earliestNewMillis = DueIndex.NEVER;
    return new ListDueMessages(limits, after);
  }

  private ListDue.Found take(byte[] listing) {
    ListDueMessages.Found found =
        held == null
            ? new ListDueMessages.Found(ListDue.Found.CODEC.fromBytes(listing), Rows.key(0))
            : ListDueMessages.Found.CODEC.fromBytes(listing);
    if (found.due().isPaused() == (held == null)) {
      // It was the wrong kind of listing.
      lower(0);
    }
    held = found.due().isPaused() ? found.held() : null;
    return found.due();
  }

  private boolean canRun() {
    return primaryTerm.canRun()
        && (clock.cluster.hasHeardAPeer() || primary.replica.config().members().size() == 1);
  }

  /** Until now the worker has counted the listing among its open results. */
  private void onRead(ListDue asked, Status status, byte[] result) {
    room.dropListing();
    if (status != Status.OK) {
      forget(asked);
    } else if (room.tryHoldListing(result.length)) {
      wantedBytes = 0;
      primaryTerm.resumeTurn(() -> onListed(asked, result));
    } else {
      wantedBytes = result.length;
      forget(asked);
    }
  }

  private void forget(ListDue asked) {
    floorMillis = Math.min(floorMillis, asked.fromMillis());
    onRefused();
  }

  private void onListed(ListDue asked, byte[] result) {
    if (!canRun()) {
      forget(asked);
      return;
    }
    ListDue.Found found = take(result);
    floorMillis = Math.min(floorMillis, found.firstMillis());
    queue.onListed(led.number, found.setbacks(), found.isPaused());
    hasSetbacks = found.isPaused() || !found.setbacks().equals(OverdueCounts.NONE);
    int logged = 0;
    while (logged < found.commands().size() && primaryTerm.mayLogAfter(logged)) {
      led.node.parts.env().reached("due work is logged");
      roundIndex = primaryTerm.log(found.commands().get(logged++));
    }
    roundStart = roundIndex - logged;
    long nextMillis = logged < found.commands().size() ? asked.throughMillis() : found.nextMillis();
    lower(nextMillis);
    isBehind = nextMillis <= asked.throughMillis();
    if (logged == 0) {
      endRound();
    } else {
      room.onLogged(roundIndex);
    }
  }

  private void onRefused() {
    wasRefused = true;
    endRound();
  }

  @Override
  public void onRan(Entry entry) {
    if (entry.effect() != null) {
      Changes.forEachRow(
          entry,
          (group, key, value) -> {
            if (value != null && Arrays.equals(group, INDEX)) {
              onItem(DueIndex.Item.of(key).atMillis());
            } else if (Arrays.equals(group, SETBACKS)) {
              // A listing brings the new counts, and any work that a pause has held.
              lower(0);
            }
          });
    }
    onApplied(primaryTerm.commitIndex());
  }

  private void onItem(long atMillis) {
    floorMillis = Math.min(floorMillis, atMillis);
    earliestNewMillis = Math.min(earliestNewMillis, atMillis);
    lower(atMillis);
  }

  @Override
  public void onSystemOutcome(Entry entry, long index) {
    hasRoundRun |= entry.index() == roundIndex;
    Effect effect = Objects.requireNonNull(entry.effect());
    if (effect.kind() == Effect.Kind.REFUSED) {
      wasRefused |= isInRound && entry.index() > roundStart && entry.index() <= roundIndex;
    } else if (DroppedResults.is(effect.result())) {
      queue.onDropped(led.number);
    } else if (effect.result().length == 0 && effect.length() > 0) {
      SystemCommand command = SystemCommand.in(Objects.requireNonNull(entry.write()));
      if (command instanceof Fire || command instanceof PutOff) {
        queue.onPutOff(led.number, led.writes.mayGrow());
      }
    }
  }

  @Override
  public void onApplied(long index) {
    room.releaseThrough(index);
    if (isInRound && hasRoundRun && index >= roundIndex - MOST_AHEAD) {
      endRound();
    }
  }

  /** A partition with a backlog goes behind the others that are due, however old that is. */
  private void endRound() {
    room.dropListing();
    if (primary.isServing()) {
      long nowMillis = clock.steadyMillis();
      // Most refusals are over at once, as when two clocks differ by a millisecond.
      pauseMillis = wasRefused ? Math.min(2 * pauseMillis + 1, LONGEST_PAUSE_MILLIS) : 0;
      long nextMillis = wasRefused ? nowMillis + pauseMillis : Math.max(nowMillis, dueMillis);
      isInRound = false;
      wasRefused = false;
      dueMillis = DueIndex.NEVER;
      lower(nextMillis);
    }
  }

  private void lower(long atMillis) {
    if (isInRound) {
      dueMillis = Math.min(dueMillis, atMillis);
    } else if (atMillis < dueMillis) {
      queue.remove(this);
      dueMillis = atMillis;
      queue.add(this);
    }
  }

  @Override
  public long idleUntilMillis() {
    return isInRound || hasSetbacks ? 0 : dueMillis;
  }

  @Override
  public void abandon() {
    room.dropListing();
    room.releaseThrough(Long.MAX_VALUE);
    queue.onListed(led.number, OverdueCounts.NONE, false);
    queue.remove(this);
    isInRound = true;
    hasRoundRun = false;
  }
}
