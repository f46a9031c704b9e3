package dev.understudy.state.rows;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import dev.understudy.api.Text;
import dev.understudy.service.Misuse;
import dev.understudy.service.encoding.Names;
import dev.understudy.service.encoding.SpareRoom;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.RowLimits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Store} that a service sees. Its rules are here, so that all stores share them. */
public final class GuardedStore implements KeyedStore {
  private final Groups groups;
  private final @Nullable RunningCall running;
  private boolean writable;
  private int erasures;

  /** The parts of a {@link KeyedStore} that belong to whichever call is running. */
  public interface RunningCall {
    byte[] key();

    long readMillis();

    boolean isSuperseded();

    SpareRoom room();

    long undisputedMillis(long wallMillis);

    void send(byte[] to, byte[] call);

    List<byte[]> groupNames(byte[] prefix, int limit);

    void eraseKeyIn(String service);

    void onPassedOver(int bytes);
  }

  /** For calls that earlier releases logged, which had none of those. */
  public GuardedStore(Groups groups) {
    this(groups, null);
  }

  public GuardedStore(Groups groups, @Nullable RunningCall running) {
    this.groups = groups;
    this.running = running;
  }

  private RunningCall running() {
    if (running == null) {
      throw new Misuse("a call that an earlier release logged has no rows of its own");
    }
    return running;
  }

  /** Says whether a write method is running. */
  public void setWritable(boolean writable) {
    this.writable = writable;
  }

  @Override
  public Rows rows(String group) {
    return system(Names.encode(group));
  }

  @Override
  public byte[] key() {
    return running().key();
  }

  @Override
  public void send(byte[] to, byte[] call) {
    running().send(to, call);
  }

  @Override
  public List<byte[]> groupNames(byte[] prefix, int limit) {
    return running().groupNames(prefix, limit);
  }

  @Override
  public void eraseKeyIn(String service) {
    requireWritable();
    running().eraseKeyIn(service);
    erasures++;
  }

  @Override
  public void onPassedOver(int bytes) {
    running().onPassedOver(bytes);
  }

  /** How often a call has erased its key. */
  public int erasures() {
    return erasures;
  }

  @Override
  public long readMillis() {
    return running().readMillis();
  }

  @Override
  public SpareRoom room() {
    return running == null ? new SpareRoom() : running.room();
  }

  @Override
  public boolean isSuperseded() {
    return running().isSuperseded();
  }

  @Override
  public long undisputedMillis(long wallMillis) {
    return running().undisputedMillis(wallMillis);
  }

  @Override
  public Rows system(byte[] group) {
    RowLimits.requireGroup(group.length);
    return new GuardedRows(groups.rows(group));
  }

  private void requireWritable() {
    if (!writable) {
      throw new Misuse("only a write method may change the store, and not from inside a visitor");
    }
  }

  private final class GuardedRows implements Rows {
    private final Rows rows;

    GuardedRows(Rows rows) {
      this.rows = rows;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      RowLimits.requireKey(key.length);
      return rows.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      requireStorable(key, value.length);
      rows.put(key, value);
    }

    @Override
    public void put(byte[] key, Text value) {
      requireStorable(key, value.lengthInBytes());
      rows.put(key, value);
    }

    private void requireStorable(byte[] key, int valueBytes) {
      requireWritable();
      RowLimits.requireRow(key.length, valueBytes);
    }

    @Override
    public void delete(byte[] key) {
      requireWritable();
      RowLimits.requireKey(key.length);
      rows.delete(key);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      requireWritable();
      RowLimits.requireKey(Math.max(from.length, to.length));
      rows.deleteRange(from, to);
    }

    @Override
    public void ascend(byte[] from, byte[] to, Visitor visitor) {
      visit(from, to, false, visitor);
    }

    @Override
    public void descend(byte[] from, byte[] to, Visitor visitor) {
      visit(from, to, true, visitor);
    }

    private void visit(byte[] from, byte[] to, boolean descending, Visitor visitor) {
      // The bounds are copied, as a visitor that changed them would tell the stores apart.
      // A store may keep them, so they are cut to a length at which they select the same keys.
      byte[] low = Arrays.copyOf(from, Math.min(from.length, RowLimits.MAX_KEY_BYTES + 1));
      byte[] high = Arrays.copyOf(to, Math.min(to.length, RowLimits.MAX_KEY_BYTES));
      boolean wasWritable = writable;
      writable = false;
      try {
        if (descending) {
          rows.descend(low, high, visitor);
        } else {
          rows.ascend(low, high, visitor);
        }
      } finally {
        writable = wasWritable;
      }
    }
  }
}
