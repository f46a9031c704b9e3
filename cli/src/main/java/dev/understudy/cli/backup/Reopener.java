package dev.understudy.cli.backup;

import dev.understudy.cli.support.Failure;
import dev.understudy.state.ids.Restoration.Stage;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.RestoreStep.Standing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Ends a restore without its backup, so that no partition stays closed. */
public final class Reopener {
  private static final byte[] NOTHING = {};

  private final Partitions partitions;
  private final int atOnce;
  private final PartitionSweep sweep;

  /**
   * How many closed partitions serve again.
   *
   * @param emptied those that are as new
   * @param finished those that keep their rows, because the restore had loaded every partition and
   *     opened some
   */
  public record Report(long emptied, long finished) {}

  public Reopener(Partitions partitions, int atOnce) {
    this.partitions = partitions;
    this.atOnce = atOnce;
    sweep = new PartitionSweep(partitions.count);
  }

  /** Each partition's rows pass through the scratch directory, since a store cannot list them. */
  public Report giveUp(Path scratch, int copiesAtOnce) {
    List<Standing> found = partitions.standings(partitions.all());
    Set<Long> loadedWhole =
        found.stream()
            .filter(each -> each.stage() != Stage.LOADING)
            .map(Standing::backup)
            .collect(Collectors.toSet());
    List<Standing> stopped =
        sweep.run("stopping the restore", atOnce, at -> stop(at, found.get(at), loadedWhole));
    try (Fetcher fetcher = new Fetcher(partitions, scratch, copiesAtOnce, sweep)) {
      fetcher.forEach(
          "emptying",
          IntStream.range(0, stopped.size())
              .filter(at -> stopped.get(at).stage() == Stage.LOADING)
              .boxed()
              .toList(),
          at -> stopped.get(at).position(),
          loaded -> empty(loaded, stopped.get(loaded.partition())));
    }
    List<Standing> closed = found.stream().filter(each -> each.stage() == Stage.LOADING).toList();
    long finished = closed.stream().filter(each -> loadedWhole.contains(each.backup())).count();
    return new Report(closed.size() - finished, finished);
  }

  /** Opens a partition that has taken only the step that closes it. */
  static Standing reopen(Partitions partitions, int partition) {
    return partitions.write(partition, RestoreStep.bare(RestoreStep.GIVING_UP, 1, true));
  }

  /** From here on the partition takes no more steps of its restore. */
  private Standing stop(int partition, Standing standing, Set<Long> loadedWhole) {
    if (standing.stage() != Stage.LOADING) {
      return standing;
    } else if (loadedWhole.contains(standing.backup())) {
      return take(partition, RestoreStep.bare(standing.backup(), standing.steps(), true));
    }
    boolean hasNoRows = standing.steps() == 1;
    return take(partition, RestoreStep.bare(RestoreStep.GIVING_UP, standing.steps(), hasNoRows));
  }

  private void empty(SnapshotFile loaded, Standing standing) throws IOException {
    int partition = loaded.partition();
    Steps steps =
        new Steps(RestoreStep.GIVING_UP, standing.steps(), (step, bytes) -> take(partition, step));
    loaded.read((group, key, value) -> steps.accept(group, key, NOTHING));
    take(partition, RestoreStep.bare(RestoreStep.GIVING_UP, steps.end(NOTHING), true));
  }

  private Standing take(int partition, RestoreStep step) {
    Standing standing = partitions.write(partition, step);
    boolean isOpen = standing.stage() != Stage.LOADING;
    boolean isNext = standing.backup() == step.backup() && standing.steps() == step.number() + 1;
    if (step.last() ? !isOpen : !isNext) {
      throw new Failure(
          "partition %d did not take step %d. Stop any `restore` that still runs, and try again."
              .formatted(partition, step.number()));
    }
    return standing;
  }
}
