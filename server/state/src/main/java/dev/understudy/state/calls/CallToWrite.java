package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.service.erasure.Fences;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.PartitionState.Movable;
import dev.understudy.state.machine.PartitionMachine;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A write that runs on its own, and comes back as an entry with its effect. */
final class CallToWrite extends CallJob {
  private Completed then;
  private final @Nullable Effect verdict;
  private @Nullable Entry ran;

  /** See {@link Completed#holdAnswerUntil}. It is 0 for most writes. */
  private long heldUntilMillis;

  CallToWrite(
      StoreCalls calls, Runner by, Request request, @Nullable Effect verdict, Completed then) {
    super(calls, by, request, then.deadlineNanos());
    this.verdict = verdict;
    this.then = then;
  }

  @Override
  @Nullable Effect screen(PartitionMachine machine) {
    if (verdict != null) {
      return by.afterDrop(machine, request, verdict);
    }
    Effect outcome = super.screen(machine);
    if (outcome != null
        && outcome.kind() == Effect.Kind.REPEATED
        && request.handler() == null
        && calls.shared.host.service().usesStore()) {
      holdIfJustErased(machine);
    }
    return outcome;
  }

  /** A result does not say whether its write erased, so any retry on such a key waits. */
  private void holdIfJustErased(PartitionMachine machine) {
    Instance instance = by.instance(machine);
    SystemRows latest = group -> by.latestRows(machine, group);
    if (instance.fences(latest).areAnyRecent(request.entry().wallMillis())) {
      heldUntilMillis = instance.fenceOf(request, latest).settledMillis();
    }
  }

  @Override
  void onErased() {
    heldUntilMillis = request.entry().wallMillis() + Fences.ANSWER_MILLIS;
  }

  @Override
  void onOutcome(Effect effect) {
    ran = by.keep(request, effect);
  }

  @Override
  boolean mayBeParked() {
    return then.movable() != null;
  }

  private Movable movable() {
    return Objects.requireNonNull(then.movable());
  }

  @Override
  void onParked() {
    calls.shared.host.observer().onParked(calls.partition, request.entry().term());
    then = movable().onParked(request.entry().index());
    calls.onRan(this);
  }

  @Override
  void giveStandIn() {
    movable().acceptStandIn(request.entry().standIn());
  }

  @Override
  void queueStandIn() {
    Entry standIn = request.entry().standIn();
    calls.shared.queue.add(
        track(),
        () -> standIn,
        same -> {
          if (!by.isAbandoned()) {
            movable().acceptStandIn(same);
          }
        });
  }

  @Override
  boolean tryQueueAgain() {
    Entry draft = movable().renumber(request.write());
    if (draft != null) {
      calls
          .shared
          .host
          .observer()
          .onRenumbered(calls.partition, request.entry().index(), draft.index());
      request = request.at(draft);
      calls.queue(this);
    }
    return draft != null;
  }

  void reviewGrowth() {
    calls.setGrowth(then.growth());
  }

  @Override
  void deliver() {
    if (ran != null && !by.isAbandoned()) {
      tellTimes(then);
      if (heldUntilMillis > 0) {
        then.holdAnswerUntil(heldUntilMillis);
      }
      then.accept(ran);
    }
    calls.onRan(this);
  }
}
