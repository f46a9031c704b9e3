package dev.understudy.cli.backup.storage;

import dev.understudy.cli.backup.storage.Pieces.Piece;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The sizes of the objects in a folder. One that its listing lacks is asked for by name. */
final class Sizes {
  private final Bucket bucket;
  private final Map<String, Long> listed = new HashMap<>();

  Sizes(Bucket bucket, String folder) throws IOException {
    this.bucket = bucket;
    bucket.list(folder).forEach(each -> listed.put(each.key(), each.bytes()));
  }

  /** 0 if there is no such object. */
  long of(String key) throws IOException {
    Long bytes = listed.get(key);
    if (bytes != null) {
      return bytes;
    }
    Bucket.Document found = bucket.get(key);
    return found == null ? 0 : found.bytes().length;
  }

  boolean showAll(List<Piece> pieces) throws IOException {
    for (Piece each : pieces) {
      if (of(each.key()) != each.bytes()) {
        return false;
      }
    }
    return true;
  }
}
