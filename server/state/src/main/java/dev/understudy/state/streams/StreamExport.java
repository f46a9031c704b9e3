package dev.understudy.state.streams;

import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.runs.RunEngine;
import dev.understudy.state.runs.RunState;
import dev.understudy.state.runs.difference.DifferenceExport;
import dev.understudy.state.runs.file.StoredStream;
import dev.understudy.state.runs.shipping.FileExport;
import dev.understudy.state.runs.shipping.FrozenPartition;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The frozen states of a stream's partitions. They go as files, or as a difference from nothing.
 */
final class StreamExport implements FrozenPartition.Holder {
  private final RunEngine engine;
  private final StoredStream stream;
  private final TreeMap<Integer, FrozenPartition.Holder> parts = new TreeMap<>();
  private Snapshots.@Nullable Export rows;
  private int unanswered;

  private StreamExport(RunEngine engine, StoredStream stream) {
    this.engine = engine;
    this.stream = stream;
  }

  /** All are asked in this turn, so each is frozen after the same entry of the stream. */
  static void open(
      RunEngine engine,
      StoredStream stream,
      List<RunState> states,
      BiConsumer<RunState, Consumer<Snapshots.@Nullable Export>> freeze,
      Consumer<Snapshots.@Nullable Export> then) {
    StreamExport whole = new StreamExport(engine, stream);
    whole.unanswered = states.size();
    if (states.isEmpty()) {
      then.accept(whole);
    }
    for (RunState state : states) {
      freeze.accept(
          state,
          part -> {
            if (part != null) {
              whole.parts.put(state.partition, (FrozenPartition.Holder) part);
            }
            if (--whole.unanswered > 0) {
              return;
            }
            boolean isWhole = whole.parts.size() == states.size();
            if (!isWhole) {
              whole.close();
            }
            then.accept(isWhole ? whole : null);
          });
    }
  }

  @Override
  public long index() {
    return stream.low().index();
  }

  @Override
  public long term() {
    return stream.low().term();
  }

  @Override
  public long estimatedBytes() {
    return parts.values().stream().mapToLong(Snapshots.Export::estimatedBytes).sum();
  }

  @Override
  public List<FrozenPartition> frozen() {
    return parts.values().stream().flatMap(part -> part.frozen().stream()).toList();
  }

  @Override
  public boolean hasBadPlaces() {
    return parts.values().stream().anyMatch(Snapshots.Export::hasBadPlaces);
  }

  @Override
  public byte[] identity() {
    return stream.identity();
  }

  @Override
  public Snapshots.@Nullable Export asFiles(byte[] atHand) {
    return FileExport.of(this, frozen(), identity(), true, atHand);
  }

  @Override
  public void next(Consumer<byte @Nullable []> then, Runnable failed) {
    if (rows == null && hasBadPlaces()) {
      failed.run();
      return;
    }
    rows = rows == null ? DifferenceExport.fromNothing(engine, this, this::release) : rows;
    rows.next(then, failed);
  }

  @Override
  public void close() {
    if (rows == null) {
      release();
    } else {
      rows.close();
    }
  }

  private void release() {
    parts.values().forEach(Snapshots.Export::close);
    parts.clear();
  }
}
