package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Levels;
import dev.understudy.service.schema.UpgradeRules;
import dev.understudy.state.ids.Restoration.Stage;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.RestoreStep.Standing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a backup into a new cluster. The partitions remember how far they have come, so it keeps
 * nothing of its own, and can be run again from anywhere.
 */
public final class Restorer {
  private final SavedBackup source;
  private final BackupManifest backup;
  private final RestoredRows rows;
  private final long id;
  private final RestoredIds requestIds;
  private final Partitions partitions;
  private final int atOnce;
  private final PartitionSweep sweep;
  private final StepsUnderWay underWay;

  /**
   * What the cluster now holds: the backup of that cluster, with its writes from before that time.
   */
  public record Report(String cluster, String began, String through, int partitions, long bytes) {}

  /** Without a time, it restores all that is archived. */
  public Restorer(
      Partitions partitions,
      SavedBackup source,
      @Nullable Instant time,
      boolean forgetsIds,
      int atOnce) {
    this.partitions = partitions;
    rows = new RestoredRows(source, partitions.schema, partitions.count, time, atOnce);
    this.atOnce = atOnce;
    this.source = source;
    backup = source.manifest;
    requestIds = new RestoredIds(partitions, forgetsIds);
    boolean hasTermEnds = partitions.featureLevel >= Levels.SECOND && partitions.schema.hasOutbox();
    if (!hasTermEnds) {
      rows.leaveOutTermEnds();
    }
    // Steps are resumed by number, so other rows make it another restore.
    long ofRows = source.id(time) ^ (hasTermEnds ? 2 : 0);
    id = forgetsIds ? -ofRows : ofRows;
    sweep = new PartitionSweep(partitions.count);
    underWay = new StepsUnderWay(partitions, atOnce);
  }

  public boolean pausesTimers() {
    return rows.pausesTimers();
  }

  /** An operator accepts that rows of a version which only some nodes had may be unreadable. */
  public void doWithoutTriedVersions() {
    rows.doWithoutTriedVersions();
  }

  /** An operator says that the codecs are those of a backup which does not record them. */
  public void trustCodecs() {
    rows.trustCodecs();
  }

  public Report restore() {
    return restore(check());
  }

  /** Changes nothing, and returns where each partition of the backup stops. */
  List<ArchiveCut> check() {
    rows.requireFit();
    if (source.directory.has(source.directory.unfinished())) {
      System.err.println(
          "A later backup here is unfinished. Using that of " + backup.began() + ".");
    }
    requireEmpty(partitions.standings(partitions.all()));
    List<ArchiveCut> cuts = rows.check(requestIds::count);
    requestIds.requireRoom(partitions.count / cuts.size());
    if (partitions.featureLevel < Environment.BUILD_LEVEL) {
      rows.requireLevel(partitions.featureLevel, cuts);
    }
    return cuts;
  }

  Report restore(List<ArchiveCut> cuts) {
    partitions.inherit(
        cuts.stream()
            .map(cut -> ByteBuffer.wrap(cut.schema()))
            .distinct()
            .map(ByteBuffer::array)
            .reduce(backup.schema(), UpgradeRules::inheriting));
    // No partition serves until all are loaded, so that no caller builds on a restore that fails.
    List<Standing> closed = closeAll();
    List<Long> lastSteps = sweep.run("loading", atOnce, at -> load(at, cuts, closed.get(at)));
    underWay.awaitAll();
    IntFunction<RestoreStep> opening = at -> RestoreStep.bare(id, lastSteps.get(at), true);
    List<Standing> opened = partitions.writeAll("opening the partitions", opening);
    IntStream.range(0, opened.size())
        .forEach(at -> requireTaken(at, opening.apply(at), opened.get(at)));
    requireUnspliced();
    return new Report(
        backup.cluster(),
        backup.began(),
        RestoredRows.through(cuts).toString(),
        partitions.count,
        backup.bytes());
  }

  /** If a caller or another restore has come first anywhere, it opens the others again. */
  private List<Standing> closeAll() {
    List<Standing> closed =
        partitions.writeAll("closing the partitions", at -> RestoreStep.bare(id, 0, false));
    for (int partition = 0; partition < closed.size(); partition++) {
      if (closed.get(partition).backup() != id) {
        sweep.run(
            "opening the partitions again",
            atOnce,
            at -> closed.get(at).backup() == id ? Reopener.reopen(partitions, at) : closed.get(at));
        throw notEmpty(
            partition, closed.get(partition), "That began during the restore, which is given up.");
      }
    }
    return closed;
  }

  private void requireUnspliced() {
    List<Integer> spliced =
        IntStream.range(0, backup.parts().size()).filter(source::isSpliced).boxed().toList();
    if (!spliced.isEmpty()) {
      throw new Failure(
          ("the restore has ended, but partitions %s were saved after a `recover` had given up"
                  + " their archived writes. They were restored as saved, without those writes.")
              .formatted(spliced));
    }
  }

  /** Callers may have written to the partitions that an interrupted restore had opened. */
  private void requireEmpty(List<Standing> found) {
    boolean isResumed = found.stream().anyMatch(each -> each.stage() == Stage.LOADING);
    for (int partition = 0; partition < found.size(); partition++) {
      Standing standing = found.get(partition);
      boolean isOurs = standing.backup() == id && (isResumed || standing.stage() != Stage.USED);
      if (standing.stage() != Stage.EMPTY && !isOurs) {
        throw notEmpty(partition, standing, "Nothing was changed.");
      }
    }
  }

  private static Failure notEmpty(int partition, Standing standing, String consequence) {
    String what = standing.stage() == Stage.USED ? "has taken writes" : "holds another backup";
    return new Failure(
        ("the cluster is not empty: partition %d %s. %s Restore into a new cluster."
                + " `restore --give-up` opens any partitions that are closed.")
            .formatted(partition, what, consequence));
  }

  /**
   * Sends the steps that the partition lacks, and returns the number of the last, which opens it.
   */
  private long load(int partition, List<ArchiveCut> cuts, Standing standing) throws IOException {
    if (standing.stage() != Stage.LOADING) {
      return standing.steps() - 1;
    }
    AtomicReference<CompletableFuture<Boolean>> previous =
        new AtomicReference<>(CompletableFuture.completedFuture(true));
    Steps steps =
        new Steps(
            id,
            (step, bytes) -> {
              if (step.number() >= standing.steps()) {
                Objects.requireNonNull(previous.get()).join();
                previous.set(
                    underWay.send(
                        partition, step, bytes, after -> requireTaken(partition, step, after)));
              }
              sweep.moved(bytes);
            });
    return steps.end(requestIds.of(rows.read(partition, cuts, steps)));
  }

  private void requireTaken(int partition, RestoreStep step, Standing standing) {
    if (standing.backup() != id && standing.stage() != Stage.EMPTY) {
      throw notEmpty(partition, standing, "That began during the restore, which cannot go on.");
    } else if (standing.steps() <= step.number()) {
      throw new Failure(
          "partition %d did not take step %d, and is at step %d. Run the command again."
              .formatted(partition, step.number(), standing.steps()));
    }
  }
}
