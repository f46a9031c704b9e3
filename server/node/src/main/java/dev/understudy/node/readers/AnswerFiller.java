package dev.understudy.node.readers;

import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.machine.Position;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Fills an answer. One read may give a single entry, and each answer costs a round trip. */
final class AnswerFiller {
  /** Each may wait for the disk, and the asker's patience is limited. */
  private static final int MOST_READS = 8;

  private final PartitionLog log;
  private final Position after;
  private final Position end;
  private final Consumer<List<Entries>> then;
  private final List<Entries> runs = new ArrayList<>();
  private long nextIndex;
  private int roomBytes;
  private int reads;

  AnswerFiller(
      PartitionLog log,
      Position after,
      long endIndex,
      int roomBytes,
      Consumer<List<Entries>> then) {
    this.log = log;
    this.after = after;
    this.roomBytes = roomBytes;
    this.then = then;
    end = new Position(endIndex, log.termAt(endIndex));
    nextIndex = after.index() + 1;
  }

  void goOn() {
    while (nextIndex <= end.index() && roomBytes > 0) {
      Entries cached = log.cached(nextIndex);
      if (cached != null) {
        add(cached.from(nextIndex));
      } else if (++reads > MOST_READS) {
        break;
      } else {
        log.read(nextIndex, roomBytes, this::onRead);
        return;
      }
    }
    then.accept(joined());
  }

  private void onRead(List<Entry> read) {
    // The log may have been cut back meanwhile, and filled by another history.
    if (read.isEmpty() || !after.isIn(log) || !end.isIn(log)) {
      then.accept(joined());
    } else {
      Entries.of(read).forEach(this::add);
      goOn();
    }
  }

  private void add(Entries run) {
    if (run.firstIndex() <= end.index()) {
      Entries committed = run.through(Math.min(run.lastIndex(), end.index()));
      runs.add(committed);
      nextIndex = committed.lastIndex() + 1;
      roomBytes -= committed.weightBytes();
    }
  }

  /** Most runs have one entry, and readers pay for each. */
  private List<Entries> joined() {
    List<Entries> joined = new ArrayList<>();
    for (int start = 0, next = 0; start < runs.size(); start = next) {
      Entries first = runs.get(start);
      int bytes = 0;
      int count = 0;
      for (;
          next < runs.size() && runs.get(next).term() == first.term() && bytes < Entries.FULL_BYTES;
          next++) {
        bytes += runs.get(next).bytes().length;
        count += runs.get(next).count();
      }
      ByteBuffer all = ByteBuffer.allocate(bytes);
      runs.subList(start, next).forEach(run -> all.put(run.bytes()));
      joined.add(new Entries(first.term(), first.firstIndex(), count, all.array()));
    }
    return joined;
  }
}
