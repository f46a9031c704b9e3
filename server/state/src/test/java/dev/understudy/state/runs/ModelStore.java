package dev.understudy.state.runs;

import dev.understudy.api.Rows;
import dev.understudy.api.Store;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The simplest store that could be right. */
final class ModelStore implements Store {
  private final Map<String, TreeMap<byte[], byte[]>> groups = new HashMap<>();

  @Override
  public Rows rows(String group) {
    TreeMap<byte[], byte[]> rows =
        groups.computeIfAbsent(group, unused -> new TreeMap<>(Arrays::compareUnsigned));
    return new Rows() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
      }

      @Override
      public void put(byte[] key, byte[] value) {
        rows.put(key.clone(), value.clone());
      }

      @Override
      public void delete(byte[] key) {
        rows.remove(key);
      }

      @Override
      public void ascend(byte[] from, byte[] to, Visitor visitor) {
        visit(between(from, to), visitor);
      }

      @Override
      public void descend(byte[] from, byte[] to, Visitor visitor) {
        visit(between(from, to).descendingMap(), visitor);
      }

      private NavigableMap<byte[], byte[]> between(byte[] from, byte[] to) {
        return Arrays.compareUnsigned(from, to) > 0
            ? new TreeMap<>(Arrays::compareUnsigned)
            : rows.subMap(from, true, to, true);
      }
    };
  }

  private static void visit(Map<byte[], byte[]> rows, Rows.Visitor visitor) {
    for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
      if (!visitor.visit(row.getKey().clone(), row.getValue().clone())) {
        return;
      }
    }
  }
}
