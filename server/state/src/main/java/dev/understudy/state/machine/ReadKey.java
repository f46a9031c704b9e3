package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.erasure.Erasure;
import dev.understudy.service.erasure.KeyRows;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a page of all that a key owns, from a row of one of its groups on. */
public record ReadKey(String key, byte[] fromGroup, byte[] fromRow) implements SystemCommand {
  /** Callers wait behind a page. */
  private static final int ENOUGH_BYTES = 1 << 20;

  private static final int ROW_BYTES = 32;

  /** A row with the name of its group. */
  public record Row(byte[] group, byte[] key, byte[] value) {}

  /**
   * The answer.
   *
   * @param objection why it cannot be known what the key owns, or null if it can
   * @param erasures how often the key has been erased
   * @param next null if this is the last page
   */
  public record Page(
      @Nullable String objection, long erasures, List<Row> rows, @Nullable ReadKey next) {
    public static final Codec<Page> CODEC = Records.growing(Page.class);
  }

  /** The first page. */
  public ReadKey(String key) {
    this(key, new byte[0], new byte[0]);
  }

  public byte[] runOn(SystemRows store, Schema schema) {
    KeyRows owned = new KeyRows(store, schema, key);
    String objection = owned.objection();
    List<Row> rows = new ArrayList<>();
    @Nullable ReadKey[] next = {null};
    long[] bytes = {0};
    for (byte[] group : objection == null ? owned.groups().tailSet(fromGroup) : List.<byte[]>of()) {
      owned.visit(
          group,
          Arrays.equals(group, fromGroup) ? fromRow : new byte[0],
          (row, value) -> {
            if (bytes[0] >= ENOUGH_BYTES) {
              next[0] = new ReadKey(key, group, row);
              return false;
            }
            bytes[0] += ROW_BYTES + group.length + row.length + value.length;
            return rows.add(new Row(group, row, value));
          });
      if (next[0] != null) {
        break;
      }
    }
    long erasures = Erasure.of(store, key.getBytes(StandardCharsets.UTF_8)).count();
    return Page.CODEC.toBytes(new Page(objection, erasures, rows, next[0]));
  }
}
