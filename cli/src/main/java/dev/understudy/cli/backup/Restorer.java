package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.service.Schemas;
import dev.understudy.state.ids.Restoration.Stage;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.RestoreStep.Standing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads a backup into a new cluster. The partitions remember how far they have come, so it keeps
 * nothing of its own, and can be run again from anywhere.
 */
public final class Restorer {
  private final Backup source;
  private final Manifest backup;
  private final @Nullable Instant time;
  private final long id;
  private final Partitions partitions;
  private final int atOnce;
  private final Sweep sweep;

  /**
   * What the cluster now holds: the backup of that cluster, with its writes from before that time.
   */
  public record Report(String cluster, String began, String through, int partitions, long bytes) {}

  /** Without a time, it restores all that is archived. */
  public Restorer(Partitions partitions, Path from, @Nullable Instant time, int atOnce)
      throws IOException {
    this.partitions = partitions;
    this.time = time;
    this.atOnce = atOnce;
    source = new Backup(from);
    backup = source.manifest;
    id = source.id(time);
    sweep = new Sweep(backup.parts().size());
  }

  public Report restore() {
    requireSameShape();
    if (Files.exists(source.directory.unfinished())) {
      System.err.println(
          "A later backup here is unfinished. Using that of " + backup.began() + ".");
    }
    List<Standing> found =
        sweep.run("asking the primaries", Sweep.QUESTIONS_AT_ONCE, partitions::standing);
    requireEmpty(found);
    List<Long> cuts = sweep.run("checking the backup", atOnce, this::check);
    // No partition serves until all are loaded, so that no caller builds on a restore that fails.
    List<Standing> closed =
        sweep.run("closing the partitions", atOnce, at -> take(at, RestoreStep.bare(id, 0, false)));
    List<Long> lastSteps =
        sweep.run("loading", atOnce, at -> load(at, cuts.get(at), closed.get(at)));
    sweep.run(
        "opening the partitions",
        atOnce,
        at -> take(at, RestoreStep.bare(id, lastSteps.get(at), true)));
    return new Report(
        backup.cluster(),
        backup.began(),
        Objects.requireNonNullElse(time, source.through()).toString(),
        partitions.count,
        backup.bytes());
  }

  private void requireSameShape() {
    if (partitions.count != backup.parts().size()) {
      throw new IllegalArgumentException(
          ("the backup has %d partitions and this cluster has %d. Rows cannot move between"
                  + " partitions, so create the cluster with --partitions %1$d")
              .formatted(backup.parts().size(), partitions.count));
    }
    String objection = Schemas.objection(partitions.schema.encode(), backup.schema());
    if (objection != null) {
      throw new IllegalArgumentException(
          "this cluster's nodes could not have joined the one that was saved: " + objection);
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
        "the cluster is not empty: partition %d %s. %s Restore into a new cluster."
            .formatted(partition, what, consequence));
  }

  /** Returns the last entry to restore. */
  private long check(int partition) throws IOException {
    sweep.moved(source.read(partition, (group, key, value) -> {}).part().bytes());
    return source.cut(partition, time);
  }

  /**
   * Sends the steps that the partition lacks, and returns the number of the last, which opens it.
   */
  private long load(int partition, long cut, Standing standing) throws IOException {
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
    return steps.end(source.readThrough(partition, cut, steps));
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
