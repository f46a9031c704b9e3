package dev.understudy.service.rows;

import dev.understudy.api.Rows;
import dev.understudy.service.encoding.ScopedName;
import dev.understudy.service.encoding.SpareRoom;
import dev.understudy.service.encoding.TaggedValue;

/**
 * The store as one of several services sees it. A service that is opened on it gives an instance of
 * the class that has this name.
 */
public record ServiceStore(KeyedStore all, String service) implements KeyedStore {
  /** The first service, whose name is empty, sees the store itself. */
  public static KeyedStore of(KeyedStore all, String service) {
    return service.isEmpty() ? all : new ServiceStore(all, service);
  }

  @Override
  public Rows rows(String group) {
    return all.system(ScopedName.encode(service, group));
  }

  @Override
  public Rows own(String table) {
    return new OwnRows(all, service, table);
  }

  @Override
  public void eraseKey() {
    all.eraseKeyIn(service);
  }

  @Override
  public void eraseKeyIn(String other) {
    all.eraseKeyIn(other);
  }

  @Override
  public Rows system(byte[] group) {
    return all.system(group);
  }

  @Override
  public byte[] key() {
    return all.key();
  }

  @Override
  public long readMillis() {
    return all.readMillis();
  }

  @Override
  public SpareRoom room() {
    return all.room();
  }

  @Override
  public void send(byte[] to, byte[] call) {
    all.send(to, call);
  }

  @Override
  public void emit(byte[] event, long keepMillis, long wallMillis, long seed) {
    all.emit(new TaggedValue(service, event).encode(), keepMillis, wallMillis, seed);
  }
}
