package dev.understudy.node.replica.divergence;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Disk;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.log.PartitionLog;
import dev.understudy.node.link.NodeParts;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.ReplicatedState;
import dev.understudy.state.Stop;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.snapshot.Frames;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes entries and states into files that no node reads or deletes. Partitions that wait together
 * share a file, and so its syncs.
 */
final class GivenUpFiles {
  private static final String PREFIX = "given-up-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{1,18})");
  private static final String DRAFT = "given-up.new";
  private static final int FORMAT = 1;
  private static final long FULL_BYTES = 64 << 20;

  /** A stand-in may wait for these steps, which would each queue behind bulk work. */
  private static final Lane LANE = Lane.MANIFEST;

  /** Each such piece is synced, so that no step holds the lane for long. */
  private static final int PIECE_BYTES = 4 << 20;

  /** A partition's entries after an index, and perhaps the state that they go on from. */
  record Part(int partition, long afterIndex, boolean withState, Runnable whenDurable) {}

  private enum Kind {
    ENTRIES,
    STATE,
    END
  }

  private final NodeParts parts;
  private final Environment env;
  private final Queue<Part> waiting = new ArrayDeque<>(0);
  private long lastNumber;
  private boolean isWriting;
  private boolean hasAlarmed;

  GivenUpFiles(NodeParts parts) {
    this.parts = parts;
    env = parts.env();
    for (String name : env.disk().filesAtStart().keySet()) {
      Matcher found = NAME.matcher(name);
      if (found.matches()) {
        lastNumber = Math.max(lastNumber, Long.parseLong(found.group(1)));
      }
    }
  }

  /** Tries until it works. Nothing may be cut from the partition's log meanwhile. */
  void save(Part part) {
    waiting.add(part);
    startIfIdle();
  }

  private void startIfIdle() {
    if (!isWriting && !waiting.isEmpty()) {
      isWriting = true;
      env.disk().delete(DRAFT, LANE, failure -> new Draft().start(failure));
    }
  }

  private void retry(Part part, String reason) {
    if (!hasAlarmed) {
      hasAlarmed = true;
      env.log(
          Environment.Level.ALARM,
          "partition %d cannot set aside what a recovery gave up, and stays as it is here: %s"
              .formatted(part.partition, reason));
    }
    env.schedule(Disk.RETRY_NANOS, () -> save(part));
  }

  /** One file, which gets its name once it is whole. */
  private final class Draft {
    private final Disk disk = env.disk();
    private final DiskFile file = disk.open(DRAFT, LANE);
    private final Encoder buffer = new Encoder(256);
    private final List<Part> taken = new ArrayList<>();
    private long offset;
    private Snapshots.@Nullable Export exported;

    /** Counts the exports that have been answered or given up. */
    private int endedExports;

    void start(@Nullable IOException failure) {
      if (failure == null) {
        Frames.append(buffer, 0, out -> out.putByte(FORMAT).putLong(parts.log().cluster()));
        takeNext();
      } else {
        taken.addAll(waiting);
        waiting.clear();
        onEnded(failure);
      }
    }

    private void takeNext() {
      Part part = offset < FULL_BYTES ? waiting.poll() : null;
      if (part == null) {
        finish();
        return;
      }
      taken.add(part);
      PartitionLog log = parts.log().partition(part.partition);
      PartitionLog shelf = parts.log().shelved(part.partition);
      // The state comes last, so that it covers whatever the log has dropped meanwhile.
      Runnable rest =
          () -> {
            if (part.withState || log.baseIndex() > part.afterIndex) {
              addState(part);
            } else {
              end(part);
            }
          };
      Runnable own = () -> addEntries(part, log, part.afterIndex, rest);
      if (shelf != null && part.withState) {
        addEntries(part, shelf, GivenUpGate.UNKNOWN, own);
      } else {
        own.run();
      }
    }

    private void addEntries(Part part, PartitionLog log, long afterIndex, Runnable then) {
      long from = Math.max(afterIndex, Math.max(log.baseIndex(), log.unreadIndex())) + 1;
      if (from > log.lastIndex()) {
        then.run();
        return;
      }
      log.readRuns(
          from,
          Snapshots.BLOCK_BYTES,
          null,
          runs -> {
            for (Entries run : runs) {
              add(Kind.ENTRIES, part, run.firstIndex(), run.term(), run.bytes());
            }
            if (runs.isEmpty()) {
              // The log has been trimmed or found damaged, and now says what is left.
              env.schedule(0, () -> addEntries(part, log, from, then));
            } else {
              spill(() -> addEntries(part, log, runs.get(runs.size() - 1).lastIndex(), then));
            }
          });
    }

    private void addState(Part part) {
      ReplicatedState state = parts.state().replicated(part.partition);
      if (state.recoverableEnd() == null) {
        end(part);
        return;
      }
      int turn = endedExports;
      state.exportRecoverable(export -> onExport(part, turn, export));
      watchForStop(part, state, turn);
    }

    /** A state that cannot be loaded gives no answer, and must not hold the others up. */
    private void watchForStop(Part part, ReplicatedState state, int turn) {
      if (Stop.isWhole(state.stop())) {
        onExport(part, turn, null);
      } else if (turn == endedExports) {
        env.schedule(Disk.RETRY_NANOS, () -> watchForStop(part, state, turn));
      }
    }

    private void onExport(Part part, int turn, Snapshots.@Nullable Export export) {
      if (turn != endedExports) {
        if (export != null) {
          export.close();
        }
        return;
      }
      endedExports++;
      if (export == null) {
        onUnreadable(part);
      } else if (parts.state().space().hasRoomToLearn(export.estimatedBytes())) {
        exported = export;
        addBlocks(part, export);
      } else {
        export.close();
        putOff(part, "the disk has no room for it");
      }
    }

    private void addBlocks(Part part, Snapshots.Export export) {
      export.next(
          block -> {
            if (block == null) {
              end(part);
            } else {
              add(Kind.STATE, part, export.index(), export.term(), block);
              spill(() -> addBlocks(part, export));
            }
          },
          () -> onUnreadable(part));
    }

    /** The store itself keeps the files of a damaged state when that is erased. */
    private void onUnreadable(Part part) {
      ReplicatedState state = parts.state().replicated(part.partition);
      Stop stop = state.stop();
      if (state.recoverableEnd() == null || (stop != null && stop.lasts() && !Stop.isWhole(stop))) {
        end(part);
      } else {
        putOff(part, stop == null ? "its state cannot be read" : stop.reason());
      }
    }

    private void end(Part part) {
      closeExport();
      add(Kind.END, part, 0, 0, new byte[0]);
      spill(this::takeNext);
    }

    private void putOff(Part part, String reason) {
      closeExport();
      taken.remove(taken.size() - 1);
      retry(part, reason);
      spill(this::takeNext);
    }

    private void closeExport() {
      if (exported != null) {
        exported.close();
        exported = null;
      }
    }

    private void add(Kind kind, Part part, long index, long term, byte[] bytes) {
      Frames.append(
          buffer,
          offset,
          out ->
              out.putByte(kind.ordinal())
                  .putVar(part.partition)
                  .putVar(index)
                  .putLong(term)
                  .putRaw(bytes, 0, bytes.length));
    }

    /** Goes on in a later step, so that no stack grows with the data. */
    private void spill(Runnable then) {
      if (buffer.length() < PIECE_BYTES) {
        env.schedule(0, then);
        return;
      }
      Runnable written =
          () -> {
            offset += buffer.length();
            buffer.clear();
            then.run();
          };
      file.writeAndSync(offset, buffer.array(), buffer.length(), orFail(written, this::onEnded));
    }

    private void finish() {
      if (taken.isEmpty()) {
        onEnded(null);
        return;
      }
      String name = PREFIX + ++lastNumber;
      Runnable syncName = () -> disk.syncDirectory(LANE, this::onEnded);
      Runnable rename = () -> disk.rename(DRAFT, name, LANE, orFail(syncName, this::onEnded));
      file.writeAndSync(offset, buffer.array(), buffer.length(), orFail(rename, this::onEnded));
    }

    private void onEnded(@Nullable IOException failure) {
      closeExport();
      file.close();
      if (failure != null || taken.isEmpty()) {
        disk.delete(DRAFT, LANE, unused -> {});
        taken.forEach(part -> retry(part, String.valueOf(failure)));
      } else {
        hasAlarmed = false;
        env.log(
            Environment.Level.WARN,
            "What a recovery may have given up of partitions %s is kept as %s%d. Delete it once you need it no more."
                .formatted(taken.stream().map(Part::partition).toList(), PREFIX, lastNumber));
        taken.forEach(part -> part.whenDurable.run());
      }
      isWriting = false;
      startIfIdle();
    }
  }
}
