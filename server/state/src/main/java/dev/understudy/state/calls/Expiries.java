package dev.understudy.state.calls;

import dev.understudy.protocol.Condition;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Place;
import dev.understudy.protocol.Write;
import dev.understudy.state.ids.Closing;
import dev.understudy.state.machine.PartitionMachine;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what was sent behind an expired write from taking effect, on one primary. The sender is
 * told of that failure, and the rest of its pipeline may then come at any time, through any
 * gateway. So the partition closes the key to the ids that have been made so far. From the second
 * feature level on, that holds only for writes that may be resent, so it shuts no other client out.
 */
final class Expiries {
  /** By how much the clock that dates a sender's ids may be ahead. */
  private static final long CLOCK_ERROR_MILLIS = 1000;

  /** By key, the latest that may not have been applied yet, in the order of their entries. */
  private final Map<Long, Logged> unapplied = new LinkedHashMap<>();

  /** Spares most writes a look at that. */
  private boolean hasLogged;

  private record Logged(long index, long throughMillis) {}

  /** Takes what the ids say of a write, and heeds and makes closings. */
  @Nullable Effect review(PartitionMachine machine, Request request, @Nullable Effect known) {
    Write write = request.write();
    long wallMillis = request.entry().wallMillis();
    Place place = write.place();
    boolean hasGivenId = write.confirmedBelow() == 0;
    if (place == null
        || (place.condition() != null && place.reads())
        || !hasGivenId
        || (known != null && known.kind() != Effect.Kind.EXPIRED)) {
      return known;
    }
    long through = closedThroughMillis(machine, place.key());
    if (known == null && write.issuedMillis() > through) {
      return null;
    }
    Condition condition = place.condition();
    if (known == null && condition != null) {
      return condition.mayBeResent() ? Conditions.late() : null;
    } else if (condition != null && !condition.closesKey()) {
      return known;
    }
    // A margin would keep out every client that connects anew for each write.
    long latestMade = wallMillis + (condition == null ? CLOCK_ERROR_MILLIS : 0);
    // After the clocks were put back, this has the client date new ids beyond the closing.
    long horizon = through > wallMillis + CLOCK_ERROR_MILLIS ? through : 0;
    // Were a refused write to close the key again, a steady sender would never get through.
    if (known != null) {
      through = Math.max(through, latestMade);
      horizon = Math.max(horizon, ByteBuffer.wrap(known.result()).getLong());
    }
    hasLogged = true;
    unapplied.remove(place.key());
    unapplied.put(place.key(), new Logged(request.entry().index(), through));
    return new Closing(place.key(), through).toEffect(horizon);
  }

  private long closedThroughMillis(PartitionMachine machine, long key) {
    long applied = machine.closedThroughMillis(key);

    Logged logged = unapplied.get(key);
    return logged == null ? applied : Math.max(applied, logged.throughMillis());
  }

  /** The outcomes of all writes through that index have been applied. */
  void onApplied(long index) {
    if (hasLogged) {
      Iterator<Logged> oldestFirst = unapplied.values().iterator();
      while (oldestFirst.hasNext() && oldestFirst.next().index() <= index) {
        oldestFirst.remove();
      }
    }
  }
}
