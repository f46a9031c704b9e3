package dev.understudy.conversion;

import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.ReleasedEncodings;
import dev.understudy.service.schema.Shape;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Sums up a saved state. Its content leaves out the order within lists, which is summed up apart
 * for each <i>place</i>: each list in the state's type, however many lists the state has there.
 */
final class Fingerprint {
  private final List<Long> orders = new ArrayList<>();
  private final Place root;
  private final byte[] saved;
  private final int content;

  /**
   * A part of the state's type.
   *
   * @param number among the places, or -1 unless it is a list
   */
  private record Place(Shape shape, int number, List<Place> parts) {}

  /** Takes a state as the releases saved it: a length, and then the state. */
  Fingerprint(Shape shape, byte[] saved) {
    this.saved = saved;
    root = placeOf(shape);
    content = Long.hashCode(digest(root, stateIn(saved)));
  }

  private static Decoder stateIn(byte[] saved) {
    return new Decoder(saved, Integer.BYTES, saved.length - Integer.BYTES);
  }

  private Place placeOf(Shape shape) {
    int number = shape.kind() == Shape.Kind.LIST ? orders.size() : -1;
    if (number >= 0) {
      orders.add(0L);
    }
    return new Place(shape, number, shape.parts().stream().map(p -> placeOf(p.shape())).toList());
  }

  int content() {
    return content;
  }

  /** A digest of the order in each place. */
  List<Integer> orders() {
    return orders.stream().map(order -> Long.hashCode(order)).toList();
  }

  /** The places in which two results of {@link #orders} differ. */
  static BitSet differing(List<Integer> one, List<Integer> other) {
    BitSet places = new BitSet();
    for (int place = 0; place < Math.min(one.size(), other.size()); place++) {
      places.set(place, !one.get(place).equals(other.get(place)));
    }
    return places;
  }

  private long digest(Place place, Decoder in) {
    long digest = 0;
    switch (place.shape.kind()) {
      case RECORD -> {
        int end = ReleasedEncodings.enterRecord(in);
        for (Place field : place.parts) {
          if (ReleasedEncodings.hasField(field.shape, in, end)) {
            digest = mix(digest + digest(field, in));
          }
        }
      }
      case OPTIONAL -> digest = in.getBoolean() ? digest(place.parts.get(0), in) : 0;
      case LIST, SET, MAP -> digest = digestItems(place, in);
      default -> {
        int start = in.position();
        ReleasedEncodings.skipScalar(place.shape.kind(), in);
        digest = Checksums.of(in.array(), start, in.position() - start);
      }
    }
    return mix(digest);
  }

  private long digestItems(Place place, Decoder in) {
    int count = in.getCount();
    long sum = 0;
    long forwards = 0;
    for (int position = 0; position < count; position++) {
      long item = 0;
      for (Place part : place.parts) {
        item = mix(item + digest(part, in));
      }
      sum += item;
      forwards += mix(mix(item + position));
    }
    if (place.number >= 0 && count > 1) {
      orders.set(place.number, orders.get(place.number) + mix(forwards));
    }
    return sum;
  }

  static long mix(long value) {
    long mixed = (value + 1) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }

  /** The saved state, with the lists in some places backwards. */
  byte[] reversedIn(BitSet places) {
    byte[] copy = saved.clone();
    reverse(root, places, stateIn(copy));
    return copy;
  }

  /** Reverses those lists in place. */
  private static void reverse(Place place, BitSet places, Decoder in) {
    switch (place.shape.kind()) {
      case RECORD -> {
        int end = ReleasedEncodings.enterRecord(in);
        for (Place field : place.parts) {
          if (ReleasedEncodings.hasField(field.shape, in, end)) {
            reverse(field, places, in);
          }
        }
      }
      case OPTIONAL -> {
        if (in.getBoolean()) {
          reverse(place.parts.get(0), places, in);
        }
      }
      case LIST, SET, MAP -> {
        boolean isChosen = place.number >= 0 && places.get(place.number);
        int count = in.getCount();
        List<Integer> bounds = new ArrayList<>(List.of(in.position()));
        for (int left = count; left > 0; left--) {
          place.parts.forEach(part -> reverse(part, places, in));
          bounds.add(in.position());
        }
        if (isChosen) {
          reverseBetween(bounds, in.array());
        }
      }
      default -> ReleasedEncodings.skipScalar(place.shape.kind(), in);
    }
  }

  private static void reverseBetween(List<Integer> bounds, byte[] bytes) {
    Encoder items = new Encoder(64);
    for (int i = bounds.size() - 1; i > 0; i--) {
      items.putRaw(bytes, bounds.get(i - 1), bounds.get(i) - bounds.get(i - 1));
    }
    System.arraycopy(items.array(), 0, bytes, bounds.get(0), items.length());
  }
}
