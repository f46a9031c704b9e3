package dev.understudy.node.replica;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Encoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Saves, for an operator, the tails that a partition went on without after this node was written
 * off. After an ordinary blackout nobody was promised them, so the node must not stay out for them.
 */
final class KeptTails {
  private static final int FORMAT = 1;
  private static final int READ_BYTES = 1 << 20;

  private final Replicas node;
  private final Map<Integer, Tail> saved = new HashMap<>();
  private final Set<Integer> saving = new HashSet<>();
  private final Set<Tail> warnedOf = new HashSet<>();

  private record Tail(int partition, long first, EntryId end) {
    /** One name always has the same bytes, so a later boot may write over the file. */
    String fileName() {
      return "kept-entries-" + partition + "-" + first + "-" + end.index() + "-" + end.term();
    }

    boolean isPartOf(@Nullable Tail other) {
      return other != null && other.first <= first && other.end.equals(end);
    }
  }

  KeptTails(Replicas node) {
    this.node = node;
  }

  /** Whether the entries after that index may go. If not they are being saved, so ask again. */
  boolean mayDrop(int partition, long afterIndex) {
    PartitionLog log = node.parts.log().partition(partition);
    Tail tail = new Tail(partition, Math.max(afterIndex, log.baseIndex()) + 1, endOf(log));
    if (tail.first > tail.end.index() || tail.isPartOf(saved.get(partition))) {
      return true;
    } else if (saving.add(partition)) {
      gather(tail, tail.first, new Encoder(256).putInt(0).putByte(FORMAT));
    }
    return false;
  }

  private static EntryId endOf(PartitionLog log) {
    return new EntryId(log.termAt(log.lastIndex()), log.lastIndex());
  }

  private void gather(Tail tail, long next, Encoder out) {
    PartitionLog log = node.parts.log().partition(tail.partition);
    log.read(
        next,
        READ_BYTES,
        entries -> {
          entries.forEach(entry -> entry.encode(out));
          if (!endOf(log).equals(tail.end)) {
            saving.remove(tail.partition);
          } else if (entries.isEmpty()) {
            onFailed(tail, "entry " + next + " cannot be read");
          } else if (next + entries.size() > tail.end.index()) {
            write(tail, out);
          } else {
            gather(tail, next + entries.size(), out);
          }
        });
  }

  private void write(Tail tail, Encoder out) {
    out.setInt(0, Checksums.of(out.array(), Integer.BYTES, out.length() - Integer.BYTES));
    Completion done =
        failure -> {
          if (failure == null) {
            onSaved(tail);
          } else {
            onFailed(tail, String.valueOf(failure.getMessage()));
          }
        };
    Disk disk = node.parts.env().disk();
    DiskFile file = disk.open(tail.fileName(), Disk.Lane.BULK);
    file.writeAndSync(
        0, out.array(), out.length(), orFail(() -> disk.syncDirectory(Disk.Lane.BULK, done), done));
    file.close();
  }

  private void onSaved(Tail tail) {
    saving.remove(tail.partition);
    saved.put(tail.partition, tail);
    node.alarm(
        tail.partition,
        "went on without the last entries of this node, which was written off. They may have been"
            + " acknowledged only if a disk was restored from an image, and are kept in "
            + tail.fileName());
  }

  private void onFailed(Tail tail, String reason) {
    saving.remove(tail.partition);
    if (warnedOf.add(tail)) {
      node.parts
          .env()
          .log(
              Environment.Level.WARN,
              "cannot save %s: %s. This node's copy of partition %d stays as it is until it can."
                  .formatted(tail.fileName(), reason, tail.partition));
    }
  }
}
