package dev.understudy.runtime.faults;

import dev.understudy.env.Environment;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One direction of one connection: what it carries comes out in order, but perhaps late. */
final class Pipe {
  /** Linux's least retransmission time-out, which doubles with each further loss. */
  private static final long RETRANSMIT_NANOS = 200_000_000;

  private static final int MAX_RETRANSMITS = 6;

  private final Environment env;
  private final BandwidthShaper shaper;
  private final Set<Pipe> holding;
  private final Supplier<Conditions> conditions;
  private final BooleanSupplier cut;
  private final ArrayDeque<Parcel> parcels = new ArrayDeque<>();
  private long heldBytes;
  private long paidBytes;

  /** Whether a timer or the shaper will come back to this pipe. */
  private boolean waiting;

  private record Parcel(long dueNanos, int bytes, Runnable deliver) {}

  /** The pipe is in {@code holding} while it has parcels, so that a heal can find it. */
  Pipe(
      Environment env,
      BandwidthShaper shaper,
      Set<Pipe> holding,
      Supplier<Conditions> conditions,
      BooleanSupplier cut) {
    this.env = env;
    this.shaper = shaper;
    this.holding = holding;
    this.conditions = conditions;
    this.cut = cut;
  }

  /** Whether a frame may skip the pipe. */
  boolean isClear() {
    Conditions now = conditions.get();
    return parcels.isEmpty()
        && now.loss() == 0
        && now.delayNanos() == 0
        && now.linkMbit() == 0
        && !cut.getAsBoolean();
  }

  long heldBytes() {
    return heldBytes;
  }

  void add(int bytes, Runnable deliver) {
    Conditions now = conditions.get();
    long dueNanos = env.nanos() + now.delayNanos();
    for (int lost = 0;
        now.loss() < 1 && lost < MAX_RETRANSMITS && env.random().nextDouble() < now.loss();
        lost++) {
      dueNanos += RETRANSMIT_NANOS << lost;
    }
    parcels.add(new Parcel(dueNanos, Math.max(1, bytes), deliver));
    heldBytes += Math.max(1, bytes);
    holding.add(this);
    advance();
  }

  /** Delivers what is due and paid for. */
  void advance() {
    while (!waiting && !parcels.isEmpty() && conditions.get().loss() < 1 && !cut.getAsBoolean()) {
      Parcel first = parcels.element();
      long earlyNanos = first.dueNanos() - env.nanos();
      if (earlyNanos > 0) {
        waiting = true;
        env.schedule(earlyNanos, () -> resume(0));
        return;
      }
      long owedBytes = first.bytes() - paidBytes;
      if (owedBytes > 0 && !shaper.tryPay(owedBytes)) {
        waiting = true;
        shaper.await(this);
        return;
      }
      paidBytes = Math.max(0, -owedBytes);
      heldBytes -= parcels.remove().bytes();
      if (parcels.isEmpty()) {
        holding.remove(this);
      }
      first.deliver().run();
    }
  }

  long unpaidBytes() {
    return heldBytes - paidBytes;
  }

  void resume(long grantedBytes) {
    paidBytes += grantedBytes;
    waiting = false;
    advance();
  }
}
