package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.service.Admissions;
import dev.understudy.service.Setbacks;
import dev.understudy.state.ids.Restoration.Stage;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.RestoreStep.Standing;
import dev.understudy.state.owners.Division;
import dev.understudy.state.owners.Owners;
import dev.understudy.state.owners.Portion;
import dev.understudy.state.rows.Changes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a backup into a new cluster. The partitions remember how far they have come, so it keeps
 * nothing of its own, and can be run again from anywhere.
 */
public final class Restorer {
  private final SavedBackup source;
  private final Manifest backup;
  private final @Nullable Instant time;
  private final long id;
  private final RestoredIds requestIds;
  private final Partitions partitions;
  private final int atOnce;
  private final Sweep sweep;
  private boolean needsTriedVersions = true;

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
    this.time = time;
    this.atOnce = atOnce;
    this.source = source;
    backup = source.manifest;
    requestIds = new RestoredIds(partitions, forgetsIds);
    id = forgetsIds ? -source.id(time) : source.id(time);
    sweep = new Sweep(partitions.count);
  }

  /** Those that have fallen due since might at once delete what the operator wants back. */
  public boolean pausesTimers() {
    return time != null && partitions.schema.hasTimers();
  }

  /** An operator accepts that rows of a version which only some nodes had may be unreadable. */
  public void doWithoutTriedVersions() {
    needsTriedVersions = false;
  }

  public Report restore() {
    return restore(check());
  }

  /** Changes nothing, and returns where each partition of the backup stops. */
  List<ArchiveCut> check() {
    Owners owners =
        portionOf(0).isWhole() ? null : new Owners(partitions.schema, backup.parts().size());
    requireService(backup.schema());
    if (Files.exists(source.directory.unfinished())) {
      System.err.println(
          "A later backup here is unfinished. Using that of " + backup.began() + ".");
    }
    List<Standing> found =
        sweep.run("asking the primaries", Sweep.QUESTIONS_AT_ONCE, partitions::standing);
    requireEmpty(found);
    source.aimAt(time, partitions.schema.hasOutbox());
    Sweep reading = new Sweep(backup.parts().size());
    List<ArchiveCut> cuts =
        reading.run("checking the backup", atOnce, at -> check(at, owners, reading));
    requestIds.requireRoom(partitions.count / cuts.size());
    if (partitions.schema.hasOutbox()) {
      try {
        CommonCut.lower(source, cuts);
      } catch (IOException unread) {
        throw new UncheckedIOException(unread);
      }
    }
    return cuts;
  }

  Report restore(List<ArchiveCut> cuts) {
    partitions.inherit(
        cuts.stream().map(ArchiveCut::schema).reduce(backup.schema(), Admissions::inheriting));
    // No partition serves until all are loaded, so that no caller builds on a restore that fails.
    List<Standing> closed = closeAll();
    List<Long> lastSteps = sweep.run("loading", atOnce, at -> load(at, cuts, closed.get(at)));
    sweep.run(
        "opening the partitions",
        atOnce,
        at -> take(at, RestoreStep.bare(id, lastSteps.get(at), true)));
    requireUnspliced();
    long throughMillis = cuts.stream().mapToLong(ArchiveCut::throughMillis).min().orElseThrow();
    return new Report(
        backup.cluster(),
        backup.began(),
        Instant.ofEpochMilli(throughMillis).toString(),
        partitions.count,
        backup.bytes());
  }

  /** If a caller or another restore has come first anywhere, it opens the others again. */
  private List<Standing> closeAll() {
    List<Standing> closed =
        sweep.run(
            "closing the partitions",
            atOnce,
            at -> partitions.write(at, RestoreStep.bare(id, 0, false)));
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

  private Portion portionOf(int partition) {
    return new Portion(partitions.schema, backup.parts().size(), partitions.count, partition);
  }

  private void requireService(byte[] savedSchema) {
    String objection = Admissions.objectionToRestore(partitions.schema.encode(), savedSchema);
    if (objection == null) {
      objection = Admissions.doubtOfSavedCalls(partitions.schema.encode(), savedSchema);
    }
    if (objection != null) {
      throw new IllegalArgumentException(
          "this cluster's nodes could not have joined the one that was saved: " + objection);
    }
    String lack = Admissions.lackOfTriedVersion(partitions.schema.encode(), savedSchema);
    if (lack != null && needsTriedVersions) {
      throw new IllegalArgumentException(
          ("this cluster's nodes could not have joined the one that was saved, had it finished an upgrade: some of its nodes may have stored %s."
                  + " Start this cluster with that version, or add --without-tried-versions.")
              .formatted(lack));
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

  /** With owners, each group must have one. */
  private ArchiveCut check(int partition, @Nullable Owners owners, Sweep reading)
      throws IOException {
    SnapshotFile.Contents saved =
        source.readGroups(
            partition,
            group -> {
              if (owners != null) {
                owners.keyOf(group, partition);
              }
            });
    reading.moved(saved.part().bytes());
    ArchiveCut cut = source.cut(partition, time);
    cut.requireWhole(saved.isHalfRestored());
    if (partitions.schema.hasOutbox()) {
      source.requireArchivedThroughSaved(partition);
    }
    requireService(cut.schema());
    requestIds.count(source.idsThrough(partition, cut.index(), saved.ids()));
    if (owners != null) {
      source.forEachArchived(
          partition,
          (entry, arrival) -> {
            if (entry.effect() != null && entry.index() <= cut.index()) {
              Changes.forEachRow(entry, (group, key, value) -> owners.keyOf(group, partition));
            }
          });
    }
    return cut;
  }

  /**
   * Sends the steps that the partition lacks, and returns the number of the last, which opens it.
   */
  private long load(int partition, List<ArchiveCut> cuts, Standing standing) throws IOException {
    if (standing.stage() != Stage.LOADING) {
      return standing.steps() - 1;
    }
    Steps steps =
        new Steps(
            id,
            (step, bytes) -> {
              if (step.number() >= standing.steps()) {
                take(partition, step);
              }
              sweep.moved(bytes);
            });
    Portion portion = portionOf(partition);
    Division division = new Division(portion, steps);
    byte[] ids = source.readThrough(portion.parent(), cuts.get(portion.parent()).index(), division);
    division.end();
    if (pausesTimers()) {
      steps.accept(Setbacks.group(), Setbacks.pauseKey(), new byte[0]);
    }
    return steps.end(requestIds.of(ids));
  }

  /** Returns once the step is committed, whether by this call or an earlier one. */
  private Standing take(int partition, RestoreStep step) {
    Standing standing = partitions.write(partition, step);
    if (standing.backup() != id && standing.stage() != Stage.EMPTY) {
      throw notEmpty(partition, standing, "That began during the restore, which cannot go on.");
    } else if (standing.steps() <= step.number()) {
      throw new Failure(
          "partition %d did not take step %d, and is at step %d. Run the command again."
              .formatted(partition, step.number(), standing.steps()));
    }
    return standing;
  }
}
