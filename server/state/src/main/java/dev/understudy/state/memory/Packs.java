package dev.understudy.state.memory;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The life of checkpoint files. One that is no longer needed is overwritten in place by a later
 * save: new, renamed and deleted files cost the file system commits, for which the log's syncs
 * wait.
 *
 * <p>Everything here runs in the bulk lane, so whatever removes a checkpoint is durable before any
 * that is saved afterwards.
 */
final class Packs {
  private static final int MAX_SPARES = 8;
  private static final long MAX_SPARE_BYTES = 256 << 20;
  private static final long SLACK_BYTES = 64 << 10;
  private static final int CLEARED_BYTES = 1 << 20;
  private static final long THRIFT_NANOS = 5_000_000_000L;

  /** Sparse packs may waste this much before their checkpoints are moved. */
  private static final long WASTE_BYTES = 16 << 20;

  private final Environment env;
  private final Consumer<Checkpoint> forget;
  private final Set<Pack> inUse = new LinkedHashSet<>();
  private final List<Pack> spares = new ArrayList<>(0);
  private List<Completion> awaitingSync = new ArrayList<>(0);
  private boolean syncing;
  private long nextNumber;
  private int purges;
  private long thriftyUntilNanos;

  /** The heads that still list a removed checkpoint, because rewriting them has failed. */
  private int staleHeads;

  /** The consumer hears of each superseded checkpoint that leaves the disk. */
  Packs(Environment env, Consumer<Checkpoint> forget) {
    this.env = env;
    this.forget = forget;
  }

  Pack found(String name, long fileBytes) {
    Pack pack = new Pack(name, fileBytes);
    inUse.add(pack);
    nextNumber = Math.max(nextNumber, Pack.numberOf(name) + 1);
    return pack;
  }

  /** An empty pack for about that many bytes. The caller must {@link #release} it. */
  Pack take(long bytes) {
    Pack pack =
        spares.stream()
            .filter(spare -> spare.fileBytes <= 2 * bytes + SLACK_BYTES)
            .min(Comparator.comparingLong(spare -> Math.abs(spare.fileBytes - bytes)))
            .orElse(null);
    if (pack == null) {
      pack = new Pack(Pack.nameOf(nextNumber++), 0);
      pack.isNew = true;
    } else {
      env.reached("checkpoint overwrites an old file");
      spares.remove(pack);
    }
    inUse.add(pack);
    pack.users++;
    return pack;
  }

  void release(Pack pack) {
    pack.users--;
    review(pack);
  }

  /** Makes a pack a spare if nothing in it is needed. */
  void review(Pack pack) {
    if (!inUse.contains(pack) || pack.isNeeded()) {
      return;
    }
    if (!pack.hasHead() || pack.unreadable || pack.isPurged) {
      delete(pack);
      return;
    }
    int purgesBefore = purges;
    retire(pack);
    writeHead(
        pack,
        failure -> {
          if (failure == null && purges == purgesBefore) {
            keepAsSpare(pack);
          } else {
            deleteFile(pack);
          }
        });
  }

  /** For a while it keeps no spare, and moves what is current out of any pack with much waste. */
  void beThrifty() {
    thriftyUntilNanos = env.nanos() + THRIFT_NANOS;
    trimSpares();
  }

  /**
   * Deletes the spares, and clears what earlier uses have left at the end of the other files. Those
   * with gaps are then the {@link #sparsest}.
   */
  void purge() {
    purges++;
    spares.forEach(this::deleteFile);
    spares.clear();
    for (Pack pack : inUse) {
      pack.isPurged = true;
      if (pack.hasHead() && pack.users == 0 && !pack.hasGaps()) {
        clearEnd(pack, Pack.HEAD_BYTES + pack.currentBytes);
      }
    }
  }

  /** Whether the files that the last purge has met hold only what is current. */
  boolean isPurgeDone() {
    return inUse.stream()
        .filter(pack -> pack.isPurged && pack.hasHead() && !pack.unreadable)
        .noneMatch(
            pack ->
                pack.hasGaps()
                    || Math.min(pack.fileBytes, pack.zerosFrom)
                        > Pack.HEAD_BYTES + pack.currentBytes);
  }

  /** It goes backwards, so that the next purge can go on after a failure. */
  private void clearEnd(Pack pack, long start) {
    long end = Math.min(pack.fileBytes, pack.zerosFrom);
    int length = (int) Math.min(CLEARED_BYTES, end - start);
    if (length > 0 && inUse.contains(pack)) {
      DiskFile file = env.disk().open(pack.name, Lane.BULK);
      file.writeAndSync(
          end - length,
          new byte[length],
          length,
          failure -> {
            if (failure == null) {
              pack.zerosFrom = end - length;
              clearEnd(pack, start);
            }
          });
      file.close();
    }
  }

  private boolean isThrifty() {
    return thriftyUntilNanos != 0 && env.nanos() < thriftyUntilNanos;
  }

  private void keepAsSpare(Pack pack) {
    spares.add(pack);
    trimSpares();
  }

  private void trimSpares() {
    while (spares.size() > (isThrifty() ? 0 : MAX_SPARES)
        || spares.stream().mapToLong(spare -> spare.fileBytes).sum() > MAX_SPARE_BYTES) {
      deleteFile(spares.remove(0));
    }
  }

  /** Makes sure that no later start finds a checkpoint. */
  void unlist(Pack pack, Checkpoint checkpoint) {
    pack.listed.remove(checkpoint);
    if (pack.listed.isEmpty() || !pack.isNeeded()) {
      delete(pack);
    } else {
      rewriteHead(pack);
    }
  }

  /** Completes once no start can find a checkpoint that has been removed so far. */
  void syncRemovals(Completion done) {
    awaitingSync.add(done);
    if (!syncing) {
      syncing = true;
      env.atEndOfTurn(this::syncForAll);
    }
  }

  /** Many partitions ask at once, and one sync serves them all. */
  private void syncForAll() {
    List<Completion> served = awaitingSync;
    awaitingSync = new ArrayList<>(0);
    syncing = !served.isEmpty();
    if (syncing) {
      env.disk()
          .syncDirectory(
              Lane.BULK,
              failure -> {
                IOException outcome =
                    staleHeads > 0
                        ? new IOException("a file of checkpoints cannot be changed")
                        : failure;
                served.forEach(done -> done.onComplete(outcome));
                syncForAll();
              });
    }
  }

  private void rewriteHead(Pack pack) {
    if (inUse.contains(pack)) {
      pack.users++;
      writeHead(
          pack,
          failure -> {
            if (failure == null) {
              release(pack);
            } else {
              staleHeads++;
              env.schedule(
                  Disk.RETRY_NANOS,
                  () -> {
                    staleHeads--;
                    rewriteHead(pack);
                    release(pack);
                  });
            }
          });
    }
  }

  private void writeHead(Pack pack, Completion done) {
    DiskFile file = env.disk().open(pack.name, Lane.BULK);
    file.writeAndSync(0, pack.encodeHead(), Pack.HEAD_BYTES, done);
    file.close();
  }

  void delete(Pack pack) {
    if (retire(pack)) {
      deleteFile(pack);
    }
  }

  /** The same, if the caller syncs the directory. */
  void deleteUnsynced(Pack pack) {
    retire(pack);
    env.disk().delete(pack.name, Lane.BULK, unused -> {});
  }

  /** Gives the file to the operator, under another name. */
  void setAside(Pack pack, String name) {
    if (retire(pack)) {
      env.disk().rename(pack.name, name, Lane.BULK, unused -> {});
      env.disk().syncDirectory(Lane.BULK, unused -> {});
    }
  }

  private boolean retire(Pack pack) {
    pack.listed.forEach(forget);
    pack.listed.clear();
    return inUse.remove(pack);
  }

  /** A file that stays behind is only waste, and is found again at the next start. */
  private void deleteFile(Pack pack) {
    env.disk().delete(pack.name, Lane.BULK, unused -> {});
    env.disk().syncDirectory(Lane.BULK, unused -> {});
  }

  /**
   * The pack whose few current checkpoints should move, if any. Otherwise each idle partition could
   * hold on to a whole file.
   */
  @Nullable Pack sparsest(long maxCurrentBytes) {
    boolean early = env.rarely("checkpoints are moved early");
    boolean thrifty = isThrifty();
    Pack sparsest = null;
    long most = 0;
    long total = 0;
    for (Pack pack : inUse) {
      if (pack.isPurged
          && pack.hasHead()
          && pack.users == 0
          && !pack.unreadable
          && pack.hasGaps()) {
        return pack;
      }
      long current = pack.currentBytes;
      long mostBytes =
          thrifty ? current + current / 4 + 2 * Pack.HEAD_BYTES : 4 * current + SLACK_BYTES;
      boolean sparse = early ? pack.currents < pack.listed.size() : pack.fileBytes > mostBytes;
      if (sparse && current <= maxCurrentBytes && pack.users == 0 && !pack.unreadable) {
        long waste = pack.fileBytes - current;
        total += waste;
        if (waste > most) {
          most = waste;
          sparsest = pack;
        }
      }
    }
    return early || thrifty || total > WASTE_BYTES ? sparsest : null;
  }
}
