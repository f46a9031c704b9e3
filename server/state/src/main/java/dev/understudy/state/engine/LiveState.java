package dev.understudy.state.engine;

import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.state.Donors;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.Stop;
import dev.understudy.state.copy.Copies;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.snapshot.HeapImage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A partition's state from when it starts to exist until it stops. The methods are those of {@link
 * PartitionState}.
 */
public interface LiveState {
  long appliedIndex();

  boolean isBusy();

  default void listParts(List<Object> found) {
    found.add(this);
  }

  default boolean isBehind() {
    return false;
  }

  default long queueNanos() {
    return 0;
  }

  default long laterCallNanos() {
    return 0;
  }

  default long ownQueueNanos() {
    return 0;
  }

  void apply(Entry entry, @Nullable Answer answer);

  void apply(Entries run);

  default boolean canRunAfter(long index) {
    return true;
  }

  default void run(Entry draft, Completed then) {
    then.accept(draft);
  }

  default void endTerm() {}

  void read(byte[] command, Answer answer);

  default @Nullable Stop stop() {
    return null;
  }

  /** As {@link PartitionState#resume}. */
  default boolean onResumed() {
    return false;
  }

  default void awaitPeer() {}

  /** Null unless it has loaded that. It must then be given no work. */
  default @Nullable HeapImage releasedHeap() {
    return null;
  }

  void checkpoint();

  /** Freezes the state after the work given so far, or gives null if it cannot. */
  void export(Consumer<Snapshots.@Nullable Export> then);

  /** The same, even without rows that it has given up on. Its receiver is told of those. */
  default void exportAsItIs(Snapshots.Forgone forgone, Consumer<Snapshots.@Nullable Export> then) {
    export(then);
  }

  /** The same for a {@link Snapshots#wantedPart}, which damage elsewhere does not rule out. */
  default void exportPart(byte[] part, Consumer<Snapshots.@Nullable Export> then) {
    then.accept(null);
  }

  default void mend(Donors donors, Function<Snapshots, Copies> fetcher) {}

  /** Ends this state. Work that waits is refused, and the host hears no more of it. */
  void close();
}
