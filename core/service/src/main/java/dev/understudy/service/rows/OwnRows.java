package dev.understudy.service.rows;

import dev.understudy.api.Rows;
import dev.understudy.api.Text;
import dev.understudy.service.Misuse;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A table of one key, which is of no use in a call with another. */
final class OwnRows implements Rows {
  private final KeyedStore store;
  private final byte[] owner;
  private final Rows rows;

  OwnRows(KeyedStore store, String service, String table) {
    this.store = store;
    owner = store.key();
    rows = store.system(SystemGroups.table(owner, service, table));
  }

  private Rows checked() {
    if (!Arrays.equals(store.key(), owner)) {
      throw new Misuse("these rows belong to another key: call Store.own in each method");
    }
    return rows;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return checked().get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    checked().put(key, value);
  }

  @Override
  public void put(byte[] key, Text value) {
    checked().put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    checked().delete(key);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    checked().deleteRange(from, to);
  }

  @Override
  public void ascend(byte[] from, byte[] to, Visitor visitor) {
    checked().ascend(from, to, visitor);
  }

  @Override
  public void descend(byte[] from, byte[] to, Visitor visitor) {
    checked().descend(from, to, visitor);
  }
}
