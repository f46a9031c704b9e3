package dev.understudy.node.replica;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.state.PartitionState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An entry that no caller has asked for: an opening, or a system command. */
final class OwnEntry extends RunningEntry {
  /** What its work knows it by once it has waited for the disk. Until then 0, and it is shared. */
  private final long firstIndex;

  OwnEntry(Writes writes, long firstIndex) {
    super(writes);
    this.firstIndex = firstIndex;
  }

  @Override
  public PartitionState.Completed onParked(long index) {
    if (firstIndex != 0) {
      return this;
    }
    writes.parkedSystemWrites++;
    return new OwnEntry(writes, index);
  }

  @Override
  public @Nullable Entry renumber(Write write) {
    return writes.canRun() ? writes.draftOf(write) : null;
  }

  @Override
  public void accept(Entry entry) {
    if (firstIndex == 0) {
      writes.onCompleted(entry);
      return;
    }
    writes.parkedSystemWrites--;
    Entry asFirst = new Entry(entry.term(), firstIndex, entry.wallMillis(), 0, entry.write());
    writes.onSystemOutcome(
        asFirst.withEffect(Objects.requireNonNull(entry.effect())), entry.index());
    writes.onRan(entry);
    writes.led.watch();
  }
}
