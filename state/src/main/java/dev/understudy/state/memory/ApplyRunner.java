package dev.understudy.state.memory;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.WorkQueue;
import dev.understudy.state.machine.Machine;
import dev.understudy.state.rows.GroupTable;
import java.util.List;

/**
 * Does the memory engine's work: a little on the loop, and much on the worker, whose core then
 * keeps the state in its cache while the loop's keeps the protocol.
 *
 * <p>A write is mostly a chain of cache misses, each of which waits for the last. So each link is
 * first read for a few dozen writes in one short loop, where the misses overlap. That changes
 * nothing, and only wastes time if a service does not name its groups after its keys.
 */
final class ApplyRunner implements WorkQueue.Runner {
  /** About what takes as long as handing it over. */
  private static final int LIGHT_BYTES = Integer.getInteger("light", 8) << 10;

  private static final int TOGETHER = 64;
  private static final int WORTH_WARMING = 4;
  private static final int LINE_BYTES = 64;

  /** The processor finds longer streams by itself. */
  private static final int MAX_WARMED_BYTES = 4096;

  private final Host host;

  /** The sum of what was read ahead. Unless it is kept, the compiler drops the reads. */
  @SuppressWarnings("UnusedVariable")
  private int warmth;

  ApplyRunner(Host host) {
    this.host = host;
  }

  /** A heap service lends itself to another thread to be saved, which only the loop can time. */
  @Override
  public boolean staysOnLoop(long weightBytes) {
    return !host.service().usesStore()
        || (weightBytes <= LIGHT_BYTES && !host.env().rarely("light work goes to the worker"));
  }

  @Override
  public Runnable run(List<WorkQueue.Task> batch, long nowNanos) {
    if (batch.size() == 1 && batch.get(0) instanceof Applying only && only.count < WORTH_WARMING) {
      only.run();
      return () -> {};
    }
    warmRuns(batch);
    Group group = new Group();
    for (WorkQueue.Task task : batch) {
      if (task instanceof Applying applying) {
        Decoder in = applying.entries();
        for (int left = applying.count; left > 0; left--) {
          group.add(applying, Entry.view(in));
          group = group.count == TOGETHER ? apply(group) : group;
        }
      } else {
        group = apply(group);
        task.run();
      }
    }
    apply(group);
    return () -> {};
  }

  /** Made anew each time: storing a reference in an old object costs a memory fence in G1. */
  private static final class Group {
    final Applying[] owners = new Applying[TOGETHER];
    final Entry[] entries = new Entry[TOGETHER];
    int count;

    void add(Applying owner, Entry entry) {
      owners[count] = owner;
      entries[count++] = entry;
    }
  }

  /** Returns an empty group. */
  private Group apply(Group group) {
    if (group.count >= WORTH_WARMING && host.service().usesStore()) {
      warm(group);
    }
    for (int i = 0; i < group.count; i++) {
      group.owners[i].apply(group.entries[i]);
    }
    return group.count == 0 ? group : new Group();
  }

  /** Decoding finds each entry from the one before, so it could not overlap these misses. */
  private void warmRuns(List<WorkQueue.Task> batch) {
    int sum = 0;
    for (WorkQueue.Task task : batch) {
      if (task instanceof Applying applying) {
        byte[] bytes = applying.run.bytes();
        for (int at = Math.min(bytes.length, MAX_WARMED_BYTES) - 1; at >= 0; at -= LINE_BYTES) {
          sum += bytes[at];
        }
      }
    }
    warmth += sum;
  }

  private void warm(Group group) {
    Write[] writes = new Write[group.count];
    Machine[] machines = new Machine[group.count];
    GroupTable[] tables = new GroupTable[group.count];
    int count = 0;
    for (int i = 0; i < group.count; i++) {
      Write write = group.entries[i].write();
      if (write != null) {
        writes[count] = write;
        machines[count] = group.owners[i].contents.machine;
        tables[count++] = group.owners[i].contents.get();
      }
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += machines[i].warm(writes[i].client());
    }
    for (int i = 0; i < count; i++) {
      sum += machines[i].warmResults(writes[i].client());
    }
    byte[][] names = new byte[count][];
    for (int i = 0; i < count; i++) {
      Write write = writes[i];
      names[i] = host.service().likelyGroup(write.bytes(), write.offset(), write.length());
    }
    warmth += sum + GroupTable.warm(tables, names, count);
  }
}
