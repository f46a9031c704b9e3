package dev.understudy.manager.work;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Penalties that double with each offence, and are forgotten after five quiet minutes. */
public final class Backoff {
  private static final long MEMORY_NANOS = 300_000_000_000L;
  private static final long FIRST_MENDING_NANOS = 30_000_000_000L;

  private final Agenda agenda;
  private final long firstNanos;
  private final long longestNanos;
  private final Map<Long, Penalty> penalties = new HashMap<>();

  private record Penalty(long lengthNanos, long untilNanos, long offendedNanos) {}

  public Backoff(Agenda agenda, long firstNanos, long longestNanos) {
    this.agenda = agenda;
    this.firstNanos = firstNanos;
    this.longestNanos = longestNanos;
    agenda.every(MEMORY_NANOS / 10, this::forget);
  }

  /** For a fault that takes an operator to mend, such as a firewall or a full disk. */
  public static Backoff untilMended(Agenda agenda) {
    return new Backoff(agenda, FIRST_MENDING_NANOS, 8 * FIRST_MENDING_NANOS);
  }

  /** A key for an ordered pair, such as a partition and a node. */
  public static long key(int first, int second) {
    // The multiplier keeps the halves from cancelling in the hash code.
    return ((long) first << 32 | second) * 0x9E3779B97F4A7C15L;
  }

  /** Starts the next penalty. */
  public void strike(long key) {
    Penalty last = penalties.get(key);
    long length = last == null ? firstNanos : Math.min(longestNanos, 2 * last.lengthNanos());
    penalties.put(key, new Penalty(length, agenda.now() + length, agenda.now()));
  }

  /** Notes that the offence goes on, which does not lengthen its penalty. */
  public void noteOffence(long key) {
    penalties.computeIfPresent(
        key, (unused, last) -> new Penalty(last.lengthNanos, last.untilNanos, agenda.now()));
  }

  /** Ends a penalty early. The next one is doubled all the same. */
  public void lift(long key) {
    penalties.computeIfPresent(
        key,
        (unused, last) ->
            new Penalty(
                last.lengthNanos, Math.min(last.untilNanos, agenda.now()), last.offendedNanos));
  }

  /** When the offence was last seen; 0 if none is remembered. */
  public long offendedNanos(long key) {
    Penalty penalty = find(key);
    return penalty == null ? 0 : penalty.offendedNanos();
  }

  /** When the last penalty ends or ended; 0 if none is remembered. */
  public long untilNanos(long key) {
    Penalty penalty = find(key);
    return penalty == null ? 0 : penalty.untilNanos();
  }

  public boolean isActive(long key) {
    Penalty penalty = find(key);
    return penalty != null && penalty.untilNanos() > agenda.now();
  }

  /** Whether a penalty is running, or ended less than that many of its own lengths ago. */
  public boolean isRecent(long key, int lengths) {
    Penalty penalty = find(key);
    return penalty != null && agenda.now() < penalty.untilNanos() + lengths * penalty.lengthNanos();
  }

  private @Nullable Penalty find(long key) {
    return penalties.isEmpty() ? null : penalties.get(key);
  }

  private void forget() {
    long now = agenda.now();
    penalties.values().removeIf(penalty -> now - penalty.untilNanos() > MEMORY_NANOS);
  }
}
