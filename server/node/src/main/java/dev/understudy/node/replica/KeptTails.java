package dev.understudy.node.replica;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Encoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Saves, for an operator, the tails that a partition went on without after this node was written
 * off. After an ordinary blackout nobody was promised them, so the node must not stay out for them.
 */
final class KeptTails {
  private static final int FORMAT = 1;
  private static final int READ_BYTES = 1 << 20;

  private final Replicas node;
  private final Map<Integer, EntryId> savedEnds = new HashMap<>();
  private final Set<Integer> saving = new HashSet<>();

  KeptTails(Replicas node) {
    this.node = node;
  }

  /** Whether the entries after that index may go. If not they are being saved, so ask again. */
  boolean mayDrop(int partition, long afterIndex) {
    PartitionLog log = node.parts.log().partition(partition);
    long first = Math.max(afterIndex, log.baseIndex()) + 1;
    EntryId end = new EntryId(log.termAt(log.lastIndex()), log.lastIndex());
    if (first > end.index() || end.equals(savedEnds.get(partition))) {
      return true;
    } else if (saving.add(partition)) {
      gather(partition, first, end, new Encoder(256).putInt(0).putByte(FORMAT));
    }
    return false;
  }

  private void gather(int partition, long next, EntryId end, Encoder out) {
    node.parts
        .log()
        .partition(partition)
        .read(
            next,
            READ_BYTES,
            (List<Entry> entries) -> {
              entries.forEach(entry -> entry.encode(out));
              if (entries.isEmpty() || next + entries.size() > end.index()) {
                write(partition, end, out);
              } else {
                gather(partition, next + entries.size(), end, out);
              }
            });
  }

  private void write(int partition, EntryId end, Encoder out) {
    String name = "kept-entries-" + partition + "-" + end.index() + "-" + end.term();
    out.setInt(0, Checksums.of(out.array(), Integer.BYTES, out.length() - Integer.BYTES));
    Completion done =
        failure -> {
          saving.remove(partition);
          if (failure == null) {
            savedEnds.put(partition, end);
            node.alarm(
                partition,
                "went on without the last entries of this node, which was written off. They may have"
                    + " been acknowledged only if a disk was restored from an image, and are kept in "
                    + name);
          }
        };
    Disk disk = node.parts.env().disk();
    DiskFile file = disk.open(name, Disk.Lane.BULK);
    file.writeAndSync(
        0, out.array(), out.length(), orFail(() -> disk.syncDirectory(Disk.Lane.BULK, done), done));
    file.close();
  }
}
