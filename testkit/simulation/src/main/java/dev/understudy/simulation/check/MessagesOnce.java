package dev.understudy.simulation.check;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.mail.Backlog;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** M1, by a {@link MessageLedger}, and the rules of a full backlog. */
public final class MessagesOnce {
  public static final String RULE = "messages";

  public final MessageLedger ledger;

  private final List<Backlogs> partitions;
  private final long fullBytes;
  private final Verdicts verdicts;

  private static final class Backlogs {
    final Set<Integer> full = new HashSet<>();

    /** When a client's write was refused while one was full. */
    final List<Long> refusalNanos = new ArrayList<>();
  }

  MessagesOnce(
      int partitions, long fullBytes, Function<byte[], String> describe, Verdicts verdicts) {
    this.partitions = Stream.generate(Backlogs::new).limit(partitions).toList();
    this.fullBytes = fullBytes;
    this.verdicts = verdicts;
    ledger = new MessageLedger(partitions, describe);
  }

  void onForked(int partition, List<Entry> left, List<Entry> givenUp) {
    givenUp.forEach(entry -> ledger.giveUp(partition, entry));
    Backlogs backlogs = partitions.get(partition);
    backlogs.full.clear();
    left.stream().filter(entry -> entry.effect() != null).forEach(entry -> follow(entry, backlogs));
  }

  /** Says whether the entry has added to a backlog that was full before it. */
  private boolean follow(Entry entry, Backlogs backlogs) {
    Set<Integer> fullBefore = new HashSet<>(backlogs.full);
    Set<Integer> addedTo = new HashSet<>();
    OutboxTable.watch(
        entry,
        new OutboxTable.Watcher() {
          @Override
          public void onAdded(int target, Parcel parcel) {
            addedTo.add(target);
          }

          @Override
          public void onBacklog(int target, @Nullable Backlog backlog) {
            if (backlog != null && backlog.bytes() >= fullBytes) {
              backlogs.full.add(target);
            } else {
              backlogs.full.remove(target);
            }
          }
        });
    return !Collections.disjoint(fullBefore, addedTo);
  }

  void onFirstApplied(int partition, Entry entry, long nanos) {
    if (entry.effect() == null) {
      return;
    }
    ledger.addSent(partition, entry);
    ledger.addRan(partition, entry);
    Backlogs backlogs = partitions.get(partition);
    List<Effect> ofClients =
        entry.writes().stream()
            .filter(each -> !SystemCommand.isIn(Objects.requireNonNull(each.write())))
            .map(each -> Objects.requireNonNull(each.effect()))
            .toList();
    if (follow(entry, backlogs) && ofClients.size() == entry.writes().size()) {
      object(partition, entry, "has added to a full backlog");
    }
    boolean isFull = !backlogs.full.isEmpty();
    if (!isFull
        && ofClients.stream()
            .anyMatch(
                each ->
                    DroppedResults.isForBacklog(each.result()) && each.kind() == Effect.Kind.RAN)) {
      object(partition, entry, "blames a backlog, and none is full");
    } else if (isFull && ofClients.stream().anyMatch(each -> each.kind() == Effect.Kind.REFUSED)) {
      backlogs.refusalNanos.add(nanos);
    }
  }

  private void object(int partition, Entry entry, String text) {
    verdicts.broken(RULE, partition, "entry " + entry.index() + " " + text);
  }

  /** The times at which a partition may have refused a write for a full backlog. */
  public List<Long> refusalNanos(int partition) {
    return partitions.get(partition).refusalNanos;
  }
}
