package dev.understudy.log;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * A place in a segment that could not be read. A repair writes elsewhere, so the place stays as it
 * is until its file is used again, and every boot meets it.
 *
 * @param whole whether a scan has measured it; a read sees only the section that it wanted
 */
record Damage(int segment, long from, long to, boolean whole) {
  /** Whether what a scan has found is no more than this. */
  boolean explains(Damage found) {
    return whole ? equals(found) : segment == found.segment && from < found.to && found.from < to;
  }

  /** The damage that the node has acted on. It says nothing about what the disk does later. */
  record Known(List<Damage> places) {
    static final Codec<Known> CODEC = Records.codec(Known.class);

    /** A place that is forgotten counts as new again, which errs towards distrust. */
    private static final int KEPT_PLACES = 256;

    Known {
      places = List.copyOf(places.subList(Math.max(0, places.size() - KEPT_PLACES), places.size()));
    }

    boolean explains(Damage found) {
      return places.stream().anyMatch(place -> place.explains(found));
    }

    Known with(Damage place) {
      List<Damage> more = new ArrayList<>(places);
      more.add(place);
      return new Known(more);
    }
  }
}
