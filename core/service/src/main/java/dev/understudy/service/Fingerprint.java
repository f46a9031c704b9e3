package dev.understudy.service;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sums up a saved state. Its content leaves out the order within lists, which is summed up apart
 * for each <i>place</i>: each list in the state's type, however many lists the state has there.
 */
final class Fingerprint {
  private final List<Order> orders = new ArrayList<>();
  private final Place root;
  private final byte[] saved;
  private final int content;

  /** The order of all lists in one place. */
  private static final class Order {
    long forwards;
    long backwards;

    /** How many items follow another, in the longest of them. */
    long successions;
  }

  /**
   * A part of the state's type.
   *
   * @param number among the places, or -1 unless it is a list
   */
  private record Place(Shape shape, int number, List<Place> parts) {}

  /** Takes what {@link StateMachine#save} wrote: a length, and then the state. */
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
      orders.add(new Order());
    }
    return new Place(shape, number, shape.parts().stream().map(p -> placeOf(p.shape())).toList());
  }

  int bytes() {
    return saved.length;
  }

  int content() {
    return content;
  }

  /** A digest of the order in each place. */
  List<Integer> orders() {
    return orders.stream().map(order -> Long.hashCode(order.forwards)).toList();
  }

  /**
   * How many items follow another in a place's longest list, or 0 if its lists read the same either
   * way.
   */
  long successions(int place) {
    Order order = orders.get(place);
    return order.forwards == order.backwards ? 0 : order.successions;
  }

  /** Whether the lists in a place are those of the other state, backwards. */
  boolean mirrors(Fingerprint other, int place) {
    return orders.get(place).forwards == other.orders.get(place).backwards;
  }

  /** Whether the lists in a place are those of the other state, either way round. */
  boolean follows(Fingerprint other, int place) {
    return orders.get(place).forwards == other.orders.get(place).forwards || mirrors(other, place);
  }

  private long digest(Place place, Decoder in) {
    long digest = 0;
    switch (place.shape.kind()) {
      case RECORD -> {
        int end = Tuples.readEnd(in);
        for (Place field : place.parts) {
          if (Tuples.has(field.shape, in, end)) {
            digest = mix(digest + digest(field, in));
          }
        }
      }
      case OPTIONAL -> digest = in.getBoolean() ? digest(place.parts.get(0), in) : 0;
      case LIST, SET, MAP -> digest = digestItems(place, in);
      default -> {
        int start = in.position();
        Scalars.skip(place.shape.kind(), in);
        digest = Digests.checksum(in.array(), start, in.position() - start);
      }
    }
    return mix(digest);
  }

  private long digestItems(Place place, Decoder in) {
    int count = in.getCount();
    long sum = 0;
    long forwards = 0;
    long backwards = 0;
    for (int position = 0; position < count; position++) {
      long item = 0;
      for (Place part : place.parts) {
        item = mix(item + digest(part, in));
      }
      sum += item;
      forwards += mix(mix(item + position));
      backwards += mix(mix(item + count - 1 - position));
    }
    if (place.number >= 0 && count > 1) {
      Order order = orders.get(place.number);
      order.forwards += mix(forwards);
      order.backwards += mix(backwards);
      order.successions = Math.max(order.successions, count - 1);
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
    rewrite(root, places, Collections::reverse, stateIn(copy));
    return copy;
  }

  /** The state with those lists in an order that is made up from a seed. */
  Fingerprint shuffledIn(BitSet places, long seed) {
    byte[] copy = saved.clone();
    Random random = new Random(mix(seed));
    rewrite(root, places, items -> Collections.shuffle(items, random), stateIn(copy));
    return new Fingerprint(root.shape, copy);
  }

  /** Rearranges those lists in place. */
  private static void rewrite(
      Place place, BitSet places, Consumer<List<Integer>> arrange, Decoder in) {
    switch (place.shape.kind()) {
      case RECORD -> {
        int end = Tuples.readEnd(in);
        for (Place field : place.parts) {
          if (Tuples.has(field.shape, in, end)) {
            rewrite(field, places, arrange, in);
          }
        }
      }
      case OPTIONAL -> {
        if (in.getBoolean()) {
          rewrite(place.parts.get(0), places, arrange, in);
        }
      }
      case LIST, SET, MAP -> {
        boolean isChosen = place.number >= 0 && places.get(place.number);
        int count = in.getCount();
        List<Integer> bounds = new ArrayList<>(List.of(in.position()));
        for (int left = count; left > 0; left--) {
          place.parts.forEach(part -> rewrite(part, places, arrange, in));
          bounds.add(in.position());
        }
        if (isChosen) {
          arrangeBetween(bounds, arrange, in.array());
        }
      }
      default -> Scalars.skip(place.shape.kind(), in);
    }
  }

  private static void arrangeBetween(
      List<Integer> bounds, Consumer<List<Integer>> arrange, byte[] bytes) {
    List<Integer> order = new ArrayList<>(IntStream.range(1, bounds.size()).boxed().toList());
    arrange.accept(order);
    Encoder items = new Encoder(64);
    for (int i : order) {
      items.putRaw(bytes, bounds.get(i - 1), bounds.get(i) - bounds.get(i - 1));
    }
    System.arraycopy(items.array(), 0, bytes, bounds.get(0), items.length());
  }
}
