package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Place;
import dev.understudy.protocol.Write;
import dev.understudy.state.calls.SharedSaves.Waiting;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.rows.Changes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes of a heap service that share one save. The last one's entry carries them all, so they
 * commit together or not at all. If anything fails, none is completed, and they run again in
 * smaller groups. Only the first to run in a group is ever blamed for its call.
 */
final class WriteGroup extends HeapJob {
  private static final byte[] NOTHING = {};

  /** Ending at the first late write would leave an overloaded partition a save for each call. */
  private static final long MOST_LATE_NANOS = 100_000_000;

  private final SharedSaves saves;
  private final List<Waiting> writes;
  private final List<Plan> plans = new ArrayList<>();
  private final List<Waiting> running = new ArrayList<>();
  private final List<Entry> completed = new ArrayList<>();
  private int nextSize;
  private @Nullable String warning;

  /**
   * How a write gets its outcome.
   *
   * @param known null if it has the result of that run
   */
  private record Plan(@Nullable Effect known, int run, boolean repeats) {}

  private record Id(long client, long sequence) {}

  WriteGroup(StoreCalls calls, Runner by, SharedSaves saves, List<Waiting> writes) {
    super(calls, by);
    this.saves = saves;
    this.writes = writes;
  }

  @Override
  public boolean isLater() {
    return running.stream().anyMatch(each -> each.request().isLater());
  }

  @Override
  @Nullable List<Request> prepare(PartitionMachine machine) {
    plans.clear();
    running.clear();
    Map<Id, Integer> runs = new HashMap<>();
    Chains chains = new Chains();
    long now = by.shared.host.env().workerNanos();
    for (Waiting each : writes) {
      Request request = each.request();
      Write write = request.write();
      Place place = write.place();
      Effect known =
          now > each.deadlineNanos
                  || (each.verdict != null && each.verdict.kind() != Effect.Kind.RAN)
              ? Runner.NO_ROOM
              : by.screen(machine, request, place != null && chains.isNext(0, 0, place));
      Id id = new Id(write.client(), write.sequence());
      boolean hasId = request.handler() == null;
      Integer first = hasId ? runs.get(id) : null;
      if (known == null && first == null) {
        long wallMillis = request.entry().wallMillis();
        known = Conditions.objectionTo(write, other -> known(machine, runs, other, wallMillis));
      }
      if (known != null && known.kind() != Effect.Kind.RAN) {
        plans.add(new Plan(known, 0, false));
      } else if (first != null) {
        plans.add(new Plan(plans.get(first).known, plans.get(first).run, true));
      } else {
        if (hasId) {
          runs.put(id, plans.size());
        }
        Effect dropped = each.verdict != null ? each.verdict : known;
        plans.add(new Plan(dropped, running.size(), false));
        if (dropped == null) {
          running.add(each);
        }
      }
      if (place != null && (known == null || Conditions.letsChainGoOn(place, known))) {
        chains.onTaken(0, 0, place);
      }
    }
    if (running.isEmpty()) {
      complete(List.of(), new Changes());
      return null;
    }
    return running.stream().map(Waiting::request).toList();
  }

  /** As {@link Runner#known}, and a write that is planned in this group counts as having run. */
  private @Nullable Effect known(
      PartitionMachine machine, Map<Id, Integer> runs, Write write, long wallMillis) {
    Integer planned = runs.get(new Id(write.client(), write.sequence()));
    return planned == null
        ? by.known(machine, write, wallMillis)
        : Objects.requireNonNullElse(
            plans.get(planned).known, new Effect(Effect.Kind.RAN, NOTHING));
  }

  @Override
  boolean endsBefore(int position) {
    return position < running.size()
        && by.shared.host.env().workerNanos() - MOST_LATE_NANOS
            > running.get(position).deadlineNanos;
  }

  @Override
  void onReturned(HeapCall ended) {
    complete(ended.results(), ended.changes());
  }

  /** Completes the writes up to the first that has yet to run. */
  private void complete(List<byte[]> results, Changes changes) {
    List<Entry> carried = new ArrayList<>();
    for (Plan plan : plans) {
      if (plan.known == null && plan.run >= results.size()) {
        break;
      }
      Effect effect =
          plan.known != null ? plan.known : new Effect(Effect.Kind.RAN, results.get(plan.run));
      Request request = writes.get(carried.size()).request();
      carried.add(
          by.keepCarried(
              request, plan.repeats ? new Effect(Effect.Kind.REPEATED, effect.result()) : effect));
      completed.add(request.entry().standIn());
    }
    Effect shared = changes.toEffect(NOTHING);
    Entry carrier = completed.remove(completed.size() - 1).carrying(carried, shared);
    if (Runner.leavesTrace(carrier, shared)) {
      by.keepChanges(carrier, shared);
    }
    completed.add(carrier);
  }

  @Override
  void onFailed(HeapCall ended, Throwable failure) {
    int part = ended.part();
    if (part > 0) {
      // It has run on changes that are now undone, and may never be kept.
      nextSize = writes.indexOf(running.get(part));
    } else if (part == 0 || running.size() == 1) {
      Waiting culprit = running.get(0);
      drop(culprit, ended, failure);
      nextSize = writes.indexOf(culprit) + 1;
    } else if (ended.isLoading()) {
      running.forEach(each -> drop(each, ended, failure));
      nextSize = writes.size();
    } else {
      nextSize = writes.size() / 2;
    }
  }

  private void drop(Waiting write, HeapCall ended, Throwable failure) {
    Request request = write.request();
    write.verdict =
        ended.isLoading() && request.handler() != null
            ? Runner.BLAMELESS
            : by.verdictOn(request, failure);
    warning = Runner.isSentBack(failure) ? null : by.warningOf(request, failure);
  }

  @Override
  void report() {
    if (warning != null) {
      by.shared.warn(warning);
    }
    if (nextSize > 0) {
      saves.onUndone(nextSize);
    } else {
      writes.subList(0, completed.size()).forEach(each -> tellTimes(each.then));
      saves.onCompleted(completed, stateBytes);
    }
  }
}
