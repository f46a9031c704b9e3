package dev.understudy.env;

import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One flat directory. Nothing survives a power loss until it is synced: a file's bytes by {@link
 * DiskFile#sync}, and its creation, renaming or deletion by {@link #syncDirectory}.
 *
 * <p>Operations in one {@link Lane} run, and complete, in the order given. Those on the directory
 * run in the lane that they name.
 */
public interface Disk {
  /** The pause before background work tries again what the disk has failed to do. */
  long RETRY_NANOS = Nanos.SECOND;

  /** How much of its end a {@link #openSequential sequential} file may have written again. */
  int OVERLAP_BYTES = 64;

  /** The files as they were at start-up, by name, with their lengths. */
  TreeMap<String, Long> filesAtStart();

  /** Opens a file, creating it if it is absent. A failure surfaces in its first operation. */
  DiskFile open(String name, Lane lane);

  /**
   * As {@link #open}, for a file that will only be written, in order from its start. A write may
   * overlap the end of the one before, but must not end sooner. Such writes cost less, but each may
   * put up to 4 KB of zeros after itself.
   */
  default DiskFile openSequential(String name, Lane lane) {
    return open(name, lane);
  }

  /** For work that is offloaded. */
  BlockingReads blockingReads();

  /** Renames atomically, replacing any file of the new name. Open handles stay valid. */
  void rename(String from, String to, Lane lane, Completion done);

  void delete(String name, Lane lane, Completion done);

  void syncDirectory(Lane lane, Completion done);

  /**
   * The last reading, or null if there is none. It never waits, and has the next one taken in the
   * background.
   */
  @Nullable Space space();

  /** Makes the emulator charge the disk for moving this many bytes of modelled state. */
  default void moveBallast(long bytes, Completion done) {
    throw new UnsupportedOperationException("only the emulator models ballast");
  }

  /** Keeps bulk work from queueing ahead of what callers wait for. */
  enum Lane {
    LOG,
    /** For reading the log back. Nothing here syncs. */
    READ,
    BULK,
    /** For what frees the disk store's memory, since writes wait once that is full. */
    FLUSH,
    /** For the disk store's list of files, whose steps would each wait their turn elsewhere. */
    MANIFEST,
    /** For the log's seal, for which each commit on a single machine waits. */
    SEAL,
    /** For a short step that would otherwise add its syncs to a row of them on another lane. */
    SIDE
  }
}
