package dev.understudy.simulation.check;

import dev.understudy.emulator.Clock;
import java.util.HashSet;
import java.util.Set;

/**
 * Judges times by the world's own clock, since a cluster that goes by a wrong one agrees with
 * itself. The cluster's time is promised against the jumps of any one server's clock.
 */
public final class TrueTime {
  /** The cluster follows a step of up to so much. */
  private static final long STEP_MILLIS = 1000;

  private final Set<String> jumped = new HashSet<>();
  private long stepsMillis;
  private long driftPpm;

  /** The fault's end is a step too. */
  public void onJump(String server, long byMillis) {
    if (Math.abs(byMillis) > STEP_MILLIS) {
      jumped.add(server);
    } else {
      stepsMillis += 2 * Math.abs(byMillis);
    }
  }

  /** A node that hears nobody goes on by its drifting clock. */
  public void onDrift(long ppm) {
    driftPpm = Math.max(driftPpm, Math.abs(ppm));
  }

  /** By how much a time had not yet come at that moment, beyond what is allowed. */
  long earlyByMillis(long dueMillis, long nanos) {
    return beyondAllowed(dueMillis - Clock.EPOCH_MILLIS - nanos / 1_000_000, nanos);
  }

  /** Whether a write's time is from before the world began, so that what it sets comes early. */
  boolean isBackdated(long wallMillis, long nanos) {
    return beyondAllowed(Clock.EPOCH_MILLIS - wallMillis, nanos) > 0;
  }

  private long beyondAllowed(long errorMillis, long nanos) {
    long driftMillis = (long) Math.ceil(nanos / 1e12 * driftPpm);
    return jumped.size() > 1 ? 0 : Math.max(0, errorMillis - stepsMillis - driftMillis);
  }
}
