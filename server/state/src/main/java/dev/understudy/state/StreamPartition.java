package dev.understudy.state;

import dev.understudy.protocol.Entry;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.PartitionState.Completed;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.streams.StreamState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes a partition's calls to whichever state its stream has. The node keeps none of these. */
record StreamPartition(PartitionHandle stream, int partition) implements PartitionCalls.InStream {
  private StreamState whole() {
    return (StreamState) stream.live();
  }

  private RunState state() {
    return whole().partitions.get(partition);
  }

  private @Nullable RunState stateIfUsed() {
    return exists() ? whole().partitions.ifUsed(partition) : null;
  }

  @Override
  public boolean exists() {
    return stream.exists();
  }

  @Override
  public long appliedIndex() {
    RunState state = stateIfUsed();
    return state == null ? 0 : state.appliedIndex();
  }

  @Override
  public long appliedTerm() {
    return exists() ? whole().partitions.appliedTerm(partition) : 0;
  }

  @Override
  public boolean isBusy() {
    return stream.isBusy() || (exists() && whole().lags(partition));
  }

  @Override
  public @Nullable Stop stop() {
    return !exists() || stream.lacksEntries() ? stream.stop() : whole().stopOf(partition);
  }

  @Override
  public long queueNanos() {
    return exists() ? state().queueNanos() : 0;
  }

  @Override
  public long ownQueueNanos() {
    return exists() ? state().ownQueueNanos() : 0;
  }

  @Override
  public long laterCallNanos() {
    return exists() ? state().laterCallNanos() : 0;
  }

  @Override
  public boolean canRunAfter(long index) {
    return exists() && !whole().lags(partition) && appliedIndex() >= index;
  }

  @Override
  public void run(Entry draft, Completed then) {
    state().run(draft, then);
  }

  /** A state that has been shelved meanwhile must hear of it too. */
  @Override
  public void endTerm() {
    RunState state = stream.isAttached() ? whole().partitions.ifUsed(partition) : null;
    if (state != null) {
      state.endTerm();
    }
  }

  @Override
  public void read(byte[] command, Answer answer) {
    state().read(command, answer);
  }

  @Override
  public void export(long minIndex, Consumer<Snapshots.@Nullable Export> then) {
    if (canRunAfter(minIndex)) {
      state().export(then);
    } else {
      then.accept(null);
    }
  }

  /** No release had streams. */
  @Override
  public @Nullable Entry convert(Entry draft) {
    return null;
  }
}
