package dev.understudy.simulation.check;

import dev.understudy.emulator.Machine;
import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.Write;
import dev.understudy.service.call.DroppedResults;
import dev.understudy.simulation.check.AppliedEntry.Execution;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Digests what one process does on its machine's thread, and has it judged after the window. */
final class ProcessFeed implements Observer {
  private final Checkers all;
  private final Streams streams;
  private final int node;
  private final Machine machine;
  private final CRC32C checksum = new CRC32C();
  private boolean hasHadRole;

  ProcessFeed(Checkers all, int node, Machine machine) {
    this.all = all;
    streams = all.streams;
    this.node = node;
    this.machine = machine;
  }

  @Override
  public void onConfigured(Config config) {
    if (!streams.learn(config)) {
      machine.tell(
          () -> all.regroupings.broken(config, "its number has been another stream's: " + config));
    }
    machine.tell(() -> all.owners.onConfigured(streams.inSlot(config)));
  }

  @Override
  public void onOpened(Member life) {
    machine.tell(() -> all.disks.onOpened(life));
  }

  @Override
  public void onStopped() {
    machine.tell(() -> all.disks.onStopped(node));
  }

  @Override
  public void onLogged(int number, long index, long term) {
    int partition = streams.slotOf(number);
    EntryId end = new EntryId(term, index);
    stock(
        partition,
        hasHadRole
            ? recoverableHistory -> recoverableHistory.onLogged(node, end)
            : recoverableHistory -> recoverableHistory.onFound(node, end));
    boolean isStarting = !hasHadRole;
    machine.tell(
        lane(partition),
        () -> {
          Copies.Copy copy = all.copies.of(partition, node);
          if (isStarting && all.disks.isDamaged(node)) {
            copy.onFoundBesideDamage(end);
          }
          copy.onLogged(index, term, all.disks.harms(node));
        });
  }

  @Override
  public void onRole(int partition, long term, Activity role) {
    hasHadRole = true;
  }

  @Override
  public void onReset(int number, long baseIndex, long baseTerm) {
    int partition = streams.slotOf(number);
    stock(partition, recoverableHistory -> recoverableHistory.onReset(node, baseIndex));
    if (!hasHadRole) {
      // A starting node moves a log up to the state that it has found.
      machine.tell(lane(partition), () -> all.copies.of(partition, node).onApplied(baseIndex));
      return;
    }
    judge(partition, () -> all.retention.onReset(partition, node));
    machine.tell(
        lane(partition),
        () ->
            all.copies
                .of(partition, node)
                .onReset(new EntryId(baseTerm, baseIndex), all.disks.harms(node)));
  }

  @Override
  public void onCopied(int number, long bytes) {
    int partition = streams.slotOf(number);
    judge(
        partition,
        () -> {
          all.retention.onCopied(partition, node);
          all.copies.of(partition, node).onCopied(all.primaries.lastCommit(partition).index());
        });
  }

  @Override
  public void onRemoved(int number) {
    int partition = streams.slotOf(number);
    stock(partition, recoverableHistory -> recoverableHistory.onReset(node, 0));
    judge(
        partition,
        () -> {
          all.retention.onRemoved(partition, node);
          all.copies.of(partition, node).onRemoved();
        });
  }

  @Override
  public void onCommitted(Config used, long index, long entryTerm) {
    Config config = streams.inSlot(used);
    long nanos = machine.trueNanos();
    judge(config.partition(), () -> all.onCommitted(node, config, index, entryTerm, nanos));
  }

  @Override
  public void onRead(int partition, long term, long index, boolean leased) {
    if (leased) {
      judgePartition(
          partition, () -> all.primaries.onLeasedRead(node, streams.ownerOf(partition), term));
    }
    if (!all.accepted.isEmpty()) {
      judgePartition(partition, () -> all.accepted.get(partition).onRead(term, index));
    }
  }

  @Override
  public void onApplied(int partition, Entry entry, CallMessage.Status status, byte[] result) {
    long stamp = SeededRandom.mix(entry.term(), entry.wallMillis());
    int results = 0;
    List<Execution> executed = new ArrayList<>(1);
    for (Entry each : entry.writes()) {
      Write write = SystemWrites.named(partition, each);
      Effect logged = entry.write() == null ? each.effect() : null;
      CallMessage.Status itsStatus = logged == null ? status : logged.status();
      byte[] itsResult = logged == null ? result : logged.result();
      int resultDigest = digest(itsResult) + itsStatus.ordinal();
      stamp = SeededRandom.mix(stamp, AppliedEntry.idDigestOf(write)) ^ digest(write.command());
      results = 31 * results + resultDigest;
      if (itsStatus == CallMessage.Status.OK) {
        executed.add(
            new Execution(
                write,
                DroppedResults.is(itsResult),
                DroppedResults.isForSpace(itsResult),
                resultDigest));
      }
    }
    if (!all.accepted.isEmpty()) {
      machine.tell(
          laneOf(partition),
          () -> {
            int lone = streams.loneSlotIn(entry.term(), partition);
            if (lone >= 0) {
              all.salvageOf(lone).onApplied(node, entry.index());
            }
          });
    }
    AppliedEntry applied =
        new AppliedEntry(entry, executed, (int) stamp, results, machine.trueNanos());
    judgePartition(partition, () -> all.onApplied(node, partition, applied));
  }

  @Override
  public void onStreamApplied(int stream, Entry entry) {
    int head = streams.slotOf(stream);
    int digest = digest(Entries.of(entry).bytes());
    AppliedEntry applied = new AppliedEntry(entry, List.of(), digest, 0, machine.trueNanos());
    stock(head, recoverableHistory -> recoverableHistory.onApplied(node, entry.index()));
    judge(head, () -> all.onStreamApplied(node, head, applied));
  }

  private void stock(int slot, Consumer<RecoverableHistory> note) {
    if (!all.accepted.isEmpty()) {
      machine.tell(lane(slot), () -> note.accept(all.salvageOf(slot)));
    }
  }

  private void judge(int slot, Runnable check) {
    machine.tell(lane(slot), () -> runUnlessLost(slot, check));
  }

  private void judgePartition(int partition, Runnable check) {
    machine.tell(laneOf(partition), () -> runUnlessLost(streams.ownerOf(partition), check));
  }

  private void runUnlessLost(int slot, Runnable check) {
    if (!all.losses.hasLost(slot)) {
      check.run();
    }
  }

  private int lane(int slot) {
    return all.mayRegroup ? 0 : slot;
  }

  private int laneOf(int partition) {
    return lane(streams.ownerOf(partition));
  }

  private int digest(byte[] bytes) {
    checksum.reset();
    checksum.update(bytes, 0, bytes.length);
    return (int) checksum.getValue();
  }
}
