package dev.understudy.cli.backup;

import dev.understudy.service.rows.OverdueCounts;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Schemas;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.state.archive.ChangedRows;
import dev.understudy.state.archive.ChangesSinceSave;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.owners.Division;
import dev.understudy.state.owners.Owners;
import dev.understudy.state.owners.Portion;
import dev.understudy.state.owners.RowLevels;
import dev.understudy.state.rows.Changes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a restore makes of a backup's files, for a cluster with some service and partitions. */
final class RestoredRows {
  private static final long MOST_ROOM_BYTES = 256 << 20;

  private final SavedBackup source;
  private final Schema schema;
  private final int partitions;
  private final @Nullable Instant time;
  private final int atOnce;

  /** Nearly all partitions have the same one. */
  private final Set<byte[]> fittingSchemas = new ConcurrentSkipListSet<>(Arrays::compare);

  private boolean needsTriedVersions = true;
  private boolean trustsCodecs;
  private boolean keepsTermEnds = true;

  /** Without a time, it is all that is archived. So many partitions are read at once. */
  RestoredRows(
      SavedBackup source, Schema schema, int partitions, @Nullable Instant time, int atOnce) {
    this.source = source;
    this.schema = schema;
    this.partitions = partitions;
    this.time = time;
    this.atOnce = atOnce;
  }

  /** Those that have fallen due since might at once delete what the operator wants back. */
  boolean pausesTimers() {
    return time != null && schema.hasTimers();
  }

  void doWithoutTriedVersions() {
    needsTriedVersions = false;
  }

  /** A cluster below level 2 would refuse them. */
  void leaveOutTermEnds() {
    keepsTermEnds = false;
  }

  void trustCodecs() {
    trustsCodecs = true;
  }

  /** Refuses what the manifest alone shows not to fit. */
  void requireFit() {
    var unused = portionOf(0);
    requireService(source.manifest.schema());
  }

  /**
   * Reads every file, and returns where each partition of the backup stops.
   *
   * @param idsTaker gets each one's request ids, on any thread
   */
  List<ArchiveCut> check(Consumer<byte[]> idsTaker) {
    int parents = source.manifest.parts().size();
    Owners owners = portionOf(0).isWhole() ? null : new Owners(schema, parents);
    source.aimAt(time, schema.hasOutbox());
    PartitionSweep reading = new PartitionSweep(parents);
    List<ArchiveCut> cuts =
        reading.run("checking the backup", atOnce, at -> check(at, owners, reading, idsTaker));
    if (schema.hasOutbox()) {
      try {
        CommonCut.lower(source, cuts);
      } catch (IOException unread) {
        throw new UncheckedIOException(unread);
      }
    }
    return cuts;
  }

  /** With owners, each group must have one. */
  private ArchiveCut check(
      int partition, @Nullable Owners owners, PartitionSweep reading, Consumer<byte[]> idsTaker)
      throws IOException {
    Consumer<byte[]> requireOwner =
        owners == null ? group -> {} : group -> owners.keyOf(group, partition);
    SnapshotFile.Contents saved = source.readGroups(partition, requireOwner);
    reading.moved(saved.part().bytes());
    PartitionMachine ids =
        ChangesSinceSave.machineAt(
            source.position(partition), saved.ids(), group -> new ChangedRows());
    ArchiveCut cut =
        source.cut(
            partition,
            time,
            entry -> {
              if (entry.index() > ids.position().index()) {
                ids.apply(entry);
              }
              if (owners != null && entry.effect() != null) {
                Changes.forEachRow(entry, (group, key, value) -> requireOwner.accept(group));
              }
            });
    cut.requireWhole(saved.isHalfRestored());
    if (schema.hasOutbox()) {
      source.requireArchivedThroughSaved(partition);
    }
    if (!fittingSchemas.contains(cut.schema())) {
      requireService(cut.schema());
      fittingSchemas.add(cut.schema());
    }
    idsTaker.accept(ids.encodeIds());
    return cut;
  }

  /** Reads every row that would be restored, and refuses one that needs a higher feature level. */
  void requireLevel(int level, List<ArchiveCut> cuts) {
    new PartitionSweep(partitions)
        .run(
            "checking the rows' feature level",
            atOnce,
            at ->
                read(at, cuts, (group, key, value) -> RowLevels.require(level, group, key, value))
                    .length);
  }

  /** Gives the rows of one of the cluster's partitions, and returns its request ids. */
  byte[] read(int partition, List<ArchiveCut> cuts, ChangesSinceSave.RowTaker taker)
      throws IOException {
    Portion portion = portionOf(partition);
    Division division =
        new Division(
            portion,
            (group, key, value) -> {
              if (keepsTermEnds || !Marks.areTermEnds(group, value)) {
                taker.accept(group, key, value);
              }
            });
    long roomBytes = Math.min(MOST_ROOM_BYTES, Runtime.getRuntime().maxMemory() / 4 / atOnce);
    byte[] ids =
        source.readThrough(
            portion.parent(), cuts.get(portion.parent()).index(), roomBytes, division);
    division.end();
    if (pausesTimers()) {
      taker.accept(OverdueCounts.group(), OverdueCounts.pauseKey(), new byte[0]);
    }
    return ids;
  }

  /** Every write that was acknowledged before this time is restored. */
  static Instant through(List<ArchiveCut> cuts) {
    return Instant.ofEpochMilli(
        cuts.stream().mapToLong(ArchiveCut::throughMillis).min().orElseThrow());
  }

  private Portion portionOf(int partition) {
    return new Portion(schema, source.manifest.parts().size(), partitions, partition);
  }

  private void requireService(byte[] savedSchema) {
    String objection = new ServiceFit(schema, needsTriedVersions).objectionTo(savedSchema);
    if (objection == null) {
      objection = UpgradeRules.doubtOfSavedCalls(schema.encode(), savedSchema);
    }
    if (objection != null) {
      throw new IllegalArgumentException(
          "this cluster's nodes could not have joined the one that was saved: " + objection);
    }
    String doubt =
        trustsCodecs || savedSchema.length == 0
            ? null
            : Schemas.doubtOfCodecs(schema, Schema.decode(savedSchema));
    if (doubt != null) {
      throw new IllegalArgumentException(doubt + ". If it is the same, add --same-codecs.");
    }
  }
}
