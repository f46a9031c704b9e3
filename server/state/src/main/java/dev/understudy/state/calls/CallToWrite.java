package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.machine.PartitionMachine;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A write that runs on its own, and comes back as an entry with its effect. */
final class CallToWrite extends CallJob {
  private final Completed then;
  private final @Nullable Effect verdict;
  private @Nullable Entry ran;

  CallToWrite(
      StoreCalls calls, Runner by, Request request, @Nullable Effect verdict, Completed then) {
    super(calls, by, request, then.deadlineNanos());
    this.verdict = verdict;
    this.then = then;
  }

  @Override
  @Nullable Effect screen(PartitionMachine machine) {
    return verdict == null ? super.screen(machine) : by.afterDrop(machine, request, verdict);
  }

  @Override
  void onOutcome(Effect effect) {
    ran = by.keep(request, effect);
  }

  @Override
  public int warmOutcome() {
    Effect effect = ran == null ? null : ran.effect();
    return effect == null
        ? 0
        : effect.result().length
            + warmBytes(effect.bytes(), effect.offset(), effect.length())
            + warmBytes(request.bytes(), request.offset(), request.length())
            + request.write().length()
            + (int) Objects.requireNonNull(ran).index()
            + then.warm()
            + super.warmOutcome();
  }

  void reviewGrowth() {
    calls.setGrowth(then.growth());
  }

  @Override
  void deliver() {
    if (ran != null && !by.isAbandoned()) {
      tellTimes(then);
      then.accept(ran);
    }
    calls.onRan(this);
  }
}
