package dev.understudy.state.engine;

import dev.understudy.log.PartitionLog;
import dev.understudy.protocol.Entry;
import dev.understudy.state.machine.Position;
import org.jspecify.annotations.Nullable;

/**
 * Converts what a heap service stored up to release 0.4, for the partitions of one loop. This is
 * all that the states know of the module that does it.
 */
public interface HeapConverter {
  /** Takes the place of the engine's state until the converted one is installed. */
  Converting takeOver(int partition, LiveState stored, Owner owner);

  /** Whether that entry of a heap service is a released one, or part of a conversion. */
  static boolean isNeededFor(Entry entry) {
    return entry.note().length > 0 || (entry.write() != null && entry.effect() == null);
  }

  /** A partition's state while it is being converted. */
  interface Converting extends LiveState {
    /**
     * For a primary that has applied its opening: gives the entry that it would log next a part of
     * the converted state. It is null if none is due now, and the owner hears when one is.
     */
    @Nullable Entry convert(Entry draft);

    /** A full copy is about to be fetched, and the engine builds only one state at a time. */
    void giveWayToCopy();
  }

  /** The partition whose state is being converted. */
  interface Owner {
    PartitionLog log();

    /** False while a full copy may take the state's place instead. */
    boolean mayInstall();

    void install(LiveState converted, Position position);
  }
}
