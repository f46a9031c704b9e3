package dev.understudy.state.memory;

import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the heads of a directory's packs at start-up. It also syncs them and the directory, as a
 * killed process may have left a head or a name that a power loss would still undo.
 */
final class PackScan {
  private final Environment env;
  private final Packs packs;
  private final List<Pack> found = new ArrayList<>();
  private Consumer<List<Pack>> then = unused -> {};
  private int unreadHeads;
  private int syncs;

  /** The syncs under way, with that of the directory, which starts last. */
  private int unfinished = 1;

  PackScan(Environment env, Packs packs) {
    this.env = env;
    this.packs = packs;
  }

  void start(Consumer<List<Pack>> then) {
    this.then = then;
    env.disk().filesAtStart().forEach(this::visit);
    if (found.isEmpty()) {
      then.accept(found);
    } else if (unreadHeads == 0) {
      finish();
    }
  }

  private void finish() {
    // The lane completes this after all the deletions.
    env.disk().syncDirectory(Lane.BULK, this::onStepDone);
  }

  private void visit(String name, long bytes) {
    CheckpointName single = CheckpointName.parse(name);
    if (Pack.numberOf(name) >= 0) {
      readHead(add(name, bytes));
    } else if (single != null) {
      Checkpoint checkpoint = new Checkpoint(single.partition(), single.position());
      checkpoint.bytes = bytes;
      add(name, bytes).list(checkpoint);
    } else if (name.startsWith(CheckpointName.UNFINISHED)) {
      env.disk().delete(name, Lane.BULK, unused -> {});
    }
  }

  private Pack add(String name, long bytes) {
    Pack pack = packs.found(name, bytes);
    found.add(pack);
    return pack;
  }

  private void readHead(Pack pack) {
    unreadHeads++;
    read(
        pack,
        0,
        Pack.HEAD_BYTES,
        head -> onHead(pack, head),
        failure -> readEitherHalf(pack, failure));
  }

  /** A half that lists nothing may be a torn one, so the file is not deleted on its word. */
  private void readEitherHalf(Pack pack, IOException cause) {
    Consumer<IOException> halt =
        failure ->
            env.halt(
                "cannot read "
                    + pack.name
                    + ": "
                    + failure.getMessage()
                    + ". It was left as it is.");
    Consumer<byte[]> onHalf =
        half -> {
          if (Pack.decodeHead(half).isEmpty()) {
            halt.accept(cause);
          } else {
            onHead(pack, half);
          }
        };
    int bytes = Pack.HEAD_BYTES / 2;
    read(pack, 0, bytes, onHalf, failure -> read(pack, bytes, bytes, onHalf, halt));
  }

  private void read(
      Pack pack, int offset, int length, Consumer<byte[]> then, Consumer<IOException> failed) {
    DiskFile file = env.disk().open(pack.name, Lane.BULK);
    file.read(offset, length, then, failed);
    file.close();
  }

  private void onHead(Pack pack, byte[] head) {
    Pack.decodeHead(head).forEach(pack::list);
    pack.owner = Pack.decodeOwner(head);
    if (pack.listed.isEmpty() && pack.fileBytes > Pack.HEAD_BYTES && !Pack.isEmptyHead(head)) {
      // What it listed may be all that is left of those partitions.
      String name = "damaged-" + pack.name;
      env.log(
          Environment.Level.WARN, "A file of checkpoints has a bad head, and is kept as " + name);
      packs.setAside(pack, name);
    } else {
      settle(pack);
    }
    onHeadDone();
  }

  /** A killed process may have left a head unsynced. A spare is not worth a sync at this time. */
  private void settle(Pack pack) {
    if (pack.listed.isEmpty()) {
      packs.deleteUnsynced(pack);
    } else {
      // The log's lane is idle until the node has registered, and on a slow disk a partition may
      // be waiting for that.
      DiskFile file = env.disk().open(pack.name, syncs++ % 2 == 0 ? Lane.LOG : Lane.BULK);
      unfinished++;
      file.sync(this::onStepDone);
      file.close();
    }
  }

  private void onHeadDone() {
    if (--unreadHeads == 0) {
      finish();
    }
  }

  private void onStepDone(@Nullable IOException failure) {
    if (failure != null) {
      env.halt("The checkpoints cannot be synced: " + failure.getMessage());
    } else if (--unfinished == 0) {
      then.accept(found);
    }
  }
}
