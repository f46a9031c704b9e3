package dev.understudy.state;

import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.state.memory.CheckpointName;
import dev.understudy.state.memory.Pack;
import java.util.Set;

/**
 * Keeps a directory with one kind of store. The other kind would find no state in it, and replace
 * what may be a partition's last copy.
 */
public final class StoreChoice {
  private static final String DISK = "uses-disk-store";

  private StoreChoice() {}

  /** Whether a directory with these files keeps its state in a disk store. */
  public static boolean isDisk(Set<String> files) {
    return files.contains(DISK);
  }

  /** Goes on if the directory fits the choice, and otherwise stops the process. */
  static void confirm(Environment env, boolean disk, Runnable then) {
    Set<String> files = env.disk().filesAtStart().keySet();
    if (disk == isDisk(files)) {
      then.run();
    } else if (!disk) {
      refuse(env, "in the disk store", "disk");
    } else if (files.stream()
        .anyMatch(file -> Pack.numberOf(file) >= 0 || CheckpointName.parse(file) != null)) {
      refuse(env, "as checkpoints of the memory store", "memory");
    } else {
      then.run();
    }
  }

  /**
   * Marks the directory as one of a disk store, unless that store is a stranger's: it has states,
   * and nothing beside it does. Those of earlier releases do not say whose they are.
   */
  static void claimDisk(Environment env, boolean hasStatesWithoutLog, Runnable then) {
    if (isDisk(env.disk().filesAtStart().keySet())) {
      then.run();
    } else if (hasStatesWithoutLog) {
      env.halt(
          "This directory has a disk store but none of the files that belong beside it, so it may"
              + " be another cluster's. Empty the directory wholly, with its folders, or put those"
              + " files back.");
    } else {
      // If this fails, the next start tries again.
      DiskFile file = env.disk().open(DISK, Lane.BULK);
      file.sync(unused -> env.disk().syncDirectory(Lane.BULK, ignored -> {}));
      file.close();
      then.run();
    }
  }

  private static void refuse(Environment env, String where, String store) {
    env.halt(
        "This directory keeps its state %s. Start the node with --store %s and the same service, or"
                .formatted(where, store)
            + " with an empty directory, so that it copies its partitions from the others.");
  }
}
