package dev.understudy.state.runs.file;

import dev.understudy.env.Environment;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.copy.Copies;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The synced pieces of copies that have not ended, by the names that their senders gave them. They
 * are in the store's list, so a copy resumes after a restart too. It is for the loop.
 */
public final class ArrivedPieces {

  /** So many bytes of names fit in a frame. */
  private static final int MOST_NAME_BYTES = 1 << 20;

  private final Environment env;
  private final Catalog catalog;
  private final Map<ByteBuffer, Kept> byName = new LinkedHashMap<>();

  /** The user is a copy, or an object that stands for the wait for one. */
  private record Kept(Piece piece, Object user) {}

  private record Unused(long sinceNanos) {}

  ArrivedPieces(Environment env, Catalog catalog) {
    this.env = env;
    this.catalog = catalog;
  }

  void onOpened(Map<ByteBuffer, Piece> listed) {
    listed.forEach(
        (name, piece) -> {
          // Its file may have gone since, or be that of a copy that was about to be installed.
          if (piece.run().end() <= piece.run().file.length && piece.run().file.liveBytes == 0) {
            catalog.hold(piece.run().file);
            byName.put(name, new Kept(piece, this));
          }
        });
    onLeft(this);
  }

  Map<ByteBuffer, Piece> listed() {
    Map<ByteBuffer, Piece> pieces = new LinkedHashMap<>();
    byName.forEach((name, kept) -> pieces.put(name, kept.piece));
    return pieces;
  }

  /** The names of those that a copy could take, each after its length. */
  @SuppressWarnings("ByteBufferBackingArray") // A name wraps a whole array.
  public byte[] names() {
    Encoder out = new Encoder(0);
    byName.forEach(
        (name, kept) -> {
          if (kept.user instanceof Unused && out.length() < MOST_NAME_BYTES) {
            out.putBytes(name.array());
          }
        });
    return out.toBytes();
  }

  public void add(ByteBuffer name, Piece piece, Object user) {
    catalog.hold(piece.run().file);
    Kept old = byName.put(name, new Kept(piece, user));
    if (old != null) {
      catalog.release(old.piece.run().file);
    }
    catalog.onChanged();
  }

  public @Nullable Piece take(ByteBuffer name, Object user) {
    Kept kept = byName.get(name);
    if (kept == null || !(kept.user instanceof Unused)) {
      return null;
    }
    byName.put(name, new Kept(kept.piece, user));
    return kept.piece;
  }

  /** Its pieces wait for another attempt, unless they are now part of a state. */
  public void onLeft(Object user) {

    drop(kept -> kept.piece.run().file.liveBytes > 0);
    if (byName.values().stream().anyMatch(kept -> kept.user == user)) {
      Unused wait = new Unused(env.nanos());
      byName.replaceAll((name, kept) -> kept.user == user ? new Kept(kept.piece, wait) : kept);
      env.schedule(Copies.ORPHAN_NANOS, () -> drop(kept -> kept.user == wait));
    }
  }

  /** Their room is wanted. */
  public void dropUnused() {
    drop(kept -> kept.user instanceof Unused);
  }

  private void drop(Predicate<Kept> those) {
    List<Kept> dropped = byName.values().stream().filter(those).toList();
    if (!dropped.isEmpty()) {
      byName.values().removeIf(those);
      dropped.forEach(kept -> catalog.release(kept.piece.run().file));
      catalog.onChanged();
    }
  }
}
