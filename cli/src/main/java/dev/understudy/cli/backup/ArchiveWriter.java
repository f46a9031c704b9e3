package dev.understudy.cli.backup;

import dev.understudy.protocol.Entries;
import dev.understudy.state.archive.LogMessage;
import dev.understudy.state.archive.PollTime;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Puts what a log's reader finds into an archive, and works out the time that this proves. */
final class ArchiveWriter {
  private final ArchiveFile file;
  private final LongSupplier clock;
  private final Supplier<Archive.End> synced;
  private final GapTimes gapTimes;
  private final long[] throughMillis;

  /** The same by this machine's clock alone. */
  private final long[] ownThroughMillis;

  private byte[] schema = {};
  private long bytes;

  /** It goes on from where the file is synced now. */
  ArchiveWriter(
      ArchiveFile file,
      int partitions,
      GapTimes gapTimes,
      LongSupplier clock,
      Supplier<Archive.End> synced) {
    this.file = file;
    this.clock = clock;
    this.synced = synced;
    this.gapTimes = gapTimes;
    bytes = synced.get().bytes();
    throughMillis = new long[partitions];
    Arrays.fill(throughMillis, synced.get().throughMillis());
    ownThroughMillis = throughMillis.clone();
  }

  void add(int partition, Entries run, byte[] covering) throws IOException {
    Archive.Arrival arrival = arrival(ownThroughMillis[partition], clock.getAsLong(), covering);
    bytes +=
        file.append(
            Archive.block(new Archive.Run(partition, run), arrival, synced.get().throughMillis()));
  }

  /**
   * The state was saved before it was traced. Returns the first time that it can be restored at.
   */
  long beginLeg(int partition, BackupManifest.Part part, LogMessage.Traced traced)
      throws IOException {
    long byMillis = Math.max(clock.getAsLong(), traced.wallMillis() + ArchiveCut.SKEW_MILLIS);
    Archive.Arrival gap = arrival(throughMillis[partition], byMillis, traced.schema());
    gapTimes.add(gap);
    bytes += file.append(Archive.block(partition, part, gap, synced.get().throughMillis()));
    return byMillis;
  }

  private Archive.Arrival arrival(long afterMillis, long byMillis, byte[] covering) {
    byte[] before = schema;
    schema = covering;
    return new Archive.Arrival(
        afterMillis, byMillis, Arrays.equals(before, schema) ? new byte[0] : schema);
  }

  void onCaughtUp(int partition, PollTime time) {
    // After the clocks were put back, writes are yet to come from before the time that it had
    // reached.
    long reachedMillis =
        throughMillis[partition]
                > Math.max(clock.getAsLong(), time.clusterMillis()) + ArchiveCut.SKEW_MILLIS
            ? 0
            : throughMillis[partition];
    throughMillis[partition] = Math.max(reachedMillis, time.earlierMillis());
    ownThroughMillis[partition] = time.ownMillis();
  }

  Archive.End end() {
    return endThrough(Arrays.stream(throughMillis).min().orElseThrow());
  }

  /** The same, if it is to claim no later time than one that it has reached. */
  Archive.End endThrough(long millis) {
    return new Archive.End(bytes, gapTimes.lastWholeMoment(millis));
  }
}
