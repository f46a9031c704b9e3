package dev.understudy.state.machine;

import dev.understudy.protocol.Entry;
import dev.understudy.service.erasure.Erasure;
import dev.understudy.service.erasure.Fences;
import dev.understudy.service.erasure.KeyRows;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.schema.Schema;
import java.nio.charset.StandardCharsets;

/**
 * An operator erases a key. Unless the result {@link #isDone}, the key must be read and erased
 * again. Its sender waits for {@link Fences#ANSWER_MILLIS} itself, once for all its keys.
 *
 * @param erasures as {@link ReadKey} gave it. So a copy of this command that was delayed on its way
 *     cannot erase what has been written since.
 */
public record EraseKey(String key, long erasures) implements SystemCommand {
  /** A key with more timers and tables than fit in this takes several commands. */
  private static final int ENOUGH_BYTES = 4 << 20;

  public byte[] runOn(SystemRows store, Schema schema, Entry entry, int level) {
    byte[] utf8 = key.getBytes(StandardCharsets.UTF_8);
    KeyRows owned = new KeyRows(store, schema, key);
    if (Erasure.of(store, utf8).count() != erasures || owned.objection() != null) {
      return new byte[0];
    }
    boolean isDone = owned.erase(ENOUGH_BYTES);
    Fences.raise(store, utf8, null, null, entry.wallMillis(), level);
    return new byte[isDone ? 1 : 0];
  }

  public static boolean isDone(byte[] result) {
    return result.length > 0;
  }
}
