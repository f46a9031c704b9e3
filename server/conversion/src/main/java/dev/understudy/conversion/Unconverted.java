package dev.understudy.conversion;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entries;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.IdRules;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.Stop;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.HeapConverter;
import dev.understudy.state.engine.HeapConverter.Owner;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.machine.Position;
import dev.understudy.state.snapshot.SnapshotId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's state from its first released checkpoint or entry until its conversion is
 * installed. It runs no entry, and is neither read, copied nor checkpointed, so the log keeps all.
 */
final class Unconverted implements HeapConverter.Converting {
  final Converter converter;
  final int partition;
  final Owner owner;
  final Course course = new Course();

  /** The engine's state, which stays where it was. */
  final LiveState stored;

  private long appliedIndex;
  private List<byte[]> loggedBlocks = new ArrayList<>(0);
  private @Nullable Conversion conversion;
  private @Nullable Obstacle obstacle;
  private @Nullable Installation installation;
  private @Nullable IdRules idRules;

  Unconverted(Converter converter, int partition, LiveState stored, Owner owner) {
    this.converter = converter;
    this.partition = partition;
    this.stored = stored;
    this.owner = owner;
    appliedIndex = stored.appliedIndex();
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public boolean isBusy() {
    return installation != null;
  }

  /** It takes none beyond the one that makes it busy. */
  @Override
  public void apply(Entries run) {
    for (Entry entry : run.decode()) {
      if (!isBusy()) {
        apply(entry, null);
      }
    }
  }

  @Override
  public void apply(Entry entry, @Nullable Answer answer) {
    if (entry.effect() != null) {
      installEmptyBefore(entry);
      return;
    }
    appliedIndex = entry.index();
    idRules = entry.idRules() == null ? idRules : entry.idRules();
    Note note = Note.of(entry);
    if (!(note instanceof Note.Piece piece)) {
      course.add(entry, note);
      return;
    }
    if (piece.number() == 0) {
      loggedBlocks = new ArrayList<>();
    }
    loggedBlocks.add(piece.block());
    if (loggedBlocks.size() == piece.count()) {
      install(new Position(entry.index(), entry.term()), loggedBlocks);
    }
  }

  /**
   * A primary has found nothing to convert. So its log has only openings before that entry, of
   * which this replica happens to have a released checkpoint.
   */
  private void installEmptyBefore(Entry entry) {
    if (!course.isEmpty()) {
      throw new IllegalStateException(entry + " follows entries that were never converted");
    }
    converter.host.env().reached("a released checkpoint holds nothing to convert");
    RequestIds ids = new RequestIds(Objects.requireNonNull(idRules).windowMillis());
    ids.useSecondRules();
    Position position = new Position(appliedIndex, entry.term());
    install(position, new Converted(ids.encode(), null).blocksOf(identityAt(position)));
  }

  SnapshotId identityAt(Position position) {
    return converter.host.identity(partition, position);
  }

  private void install(Position position, List<byte[]> blocks) {
    endTerm();
    obstacle = null;
    installation = new Installation(this, position, blocks);
    installation.startSoon();
  }

  @Override
  public @Nullable Entry convert(Entry draft) {
    if (installation != null || obstacle != null) {
      return null;
    }
    if (conversion == null) {
      conversion = new Conversion(this);
      conversion.start();
    }
    return conversion.complete(draft);
  }

  /** Ends the conversion. Without an obstacle, the primary starts another. */
  void onFailed(@Nullable Obstacle found) {
    endTerm();
    obstacle = found;
    converter.host.events().onReady(partition);
  }

  @Override
  public @Nullable Stop stop() {
    return obstacle == null
        ? null
        : new Stop("its data of an earlier release is not converted, since " + obstacle.reason());
  }

  /** An operator accepts what it takes to get past the stop. Returns whether that helps. */
  @Override
  public boolean onResumed() {
    if (obstacle == null || obstacle.kind == Obstacle.Kind.UNNAMED_CODE) {
      return false;
    }
    course.overcome(obstacle);
    obstacle = null;
    return true;
  }

  @Override
  public void giveWayToCopy() {
    if (installation != null) {
      installation.interrupt();
    }
  }

  @Override
  public boolean canRunAfter(long index) {
    return false;
  }

  @Override
  public void endTerm() {
    if (conversion != null) {
      conversion.cancel();
      conversion = null;
    }
  }

  @Override
  public void read(byte[] command, Answer answer) {
    answer.accept(Status.OVERLOADED, new byte[0]);
  }

  /** It tells the log of the checkpoint that there is. */
  @Override
  public void checkpoint() {
    stored.checkpoint();
  }

  @Override
  public void export(Consumer<Snapshots.@Nullable Export> then) {
    then.accept(null);
  }

  @Override
  public void close() {
    endTerm();
    if (installation != null) {
      installation.cancel();
    }
    stored.close();
  }
}
