package dev.understudy.simulation.check;

import dev.understudy.protocol.Entry;
import dev.understudy.protocol.EntryId;
import dev.understudy.state.archive.ChangesSinceSave;
import dev.understudy.state.machine.Position;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A partition's state as a replica has given it out, in a form that compares. */
public final class SavedState implements ChangesSinceSave.RowTaker {
  static final SavedState EMPTY = new SavedState(Position.EMPTY);

  public final Position position;
  private final Map<List<ByteBuffer>, ByteBuffer> rows = new HashMap<>();
  private byte[] ids = {};

  public SavedState(Position position) {
    this.position = position;
  }

  @Override
  public void accept(byte[] group, byte[] key, byte[] value) {
    rows.put(List.of(ByteBuffer.wrap(group), ByteBuffer.wrap(key)), ByteBuffer.wrap(value));
  }

  public void setIds(byte[] requestIds) {
    ids = requestIds;
  }

  EntryId id() {
    return new EntryId(position.term(), position.index());
  }

  /** Whether it has the very rows and request ids that those entries make of that state. */
  @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole array.
  boolean follows(SavedState before, Collection<Entry> between) {
    ChangesSinceSave changesSinceSave = new ChangesSinceSave(before.position, before.ids);
    between.forEach(changesSinceSave::apply);
    SavedState rolled = new SavedState(position);
    ChangesSinceSave.RowTaker kept = changesSinceSave.kept(rolled);
    before.rows.forEach(
        (at, value) -> kept.accept(at.get(0).array(), at.get(1).array(), value.array()));
    changesSinceSave.giveNewRows(rolled);
    // Only an entry fixes for how long ids are kept.
    return rolled.rows.equals(rows)
        && (position.index() == 0 || Arrays.equals(changesSinceSave.ids(), ids));
  }
}
