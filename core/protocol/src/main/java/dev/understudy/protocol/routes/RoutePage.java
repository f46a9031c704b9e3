package dev.understudy.protocol.routes;

import dev.understudy.env.Address;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Route;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The routes of a run of partitions, with the addresses of their nodes. Each set of replicas is
 * held once, and a partition takes two bytes: its set, and which of them is the primary.
 */
public final class RoutePage {
  /** Page {@code n} starts at partition {@code n * PARTITIONS}. */
  public static final int PARTITIONS = 8192;

  private static final int POSITION_BITS = 3;
  private static final int NO_PRIMARY = (1 << POSITION_BITS) - 1;

  private final long version;
  private final int[] nodes;
  private final int[] addressStarts;
  private final byte[] addresses;
  private final char[] copysetStarts;
  private final char[] copysets;
  private final char[] picks;

  /** How many pages hold that many partitions. */
  public static int count(int partitions) {
    return (partitions + PARTITIONS - 1) / PARTITIONS;
  }

  public static int pageOf(int partition) {
    return partition / PARTITIONS;
  }

  /** Encodes a page. The routes must all be from one moment of the manager's state. */
  public static byte[] encode(
      int page, int partitions, IntFunction<Route> routes, IntFunction<Address> addresses) {
    int first = page * PARTITIONS;
    int count = Math.min(PARTITIONS, partitions - first);
    Map<List<Integer>, Integer> copysets = new LinkedHashMap<>();
    TreeSet<Integer> distinct = new TreeSet<>();
    Encoder picks = new Encoder(2 * count).putVar(count);
    long version = 0;
    Route previous = null;
    int pick = 0;
    for (int partition = first; partition < first + count; partition++) {
      Route route = routes.apply(partition);
      if (route.equals(previous)) {
        // The partitions of a stream mostly follow each other.
        picks.putVar(pick);
        continue;
      }
      previous = route;
      version = Math.max(version, route.version());
      List<Integer> copyset = copysetOf(route);
      if (copysets.putIfAbsent(copyset, copysets.size()) == null) {
        distinct.addAll(copyset);
      }
      int position = copyset.indexOf(route.primary()) & NO_PRIMARY;
      pick = Objects.requireNonNull(copysets.get(copyset)) << POSITION_BITS | position;
      picks.putVar(pick);
    }
    List<Integer> nodes = List.copyOf(distinct);
    Encoder out = new Encoder(4 * count).putVar(version).putVar(nodes.size());
    Encoder texts = new Encoder(256);
    for (int node : nodes) {
      out.putVar(node).putVar(texts.length());
      Address address = addresses.apply(node);
      texts.putString(address.host()).putVar(address.port());
    }
    out.putBytes(texts.toBytes()).putVar(copysets.size());
    for (List<Integer> copyset : copysets.keySet()) {
      out.putVar(copyset.size());
      copyset.forEach(node -> out.putVar(Collections.binarySearch(nodes, node)));
    }
    return out.putRaw(picks.array(), 0, picks.length()).toBytes();
  }

  private static List<Integer> copysetOf(Route route) {
    List<Integer> nodes = new ArrayList<>();
    if (route.primary() != NodeIds.NONE) {
      nodes.add(route.primary());
    }
    for (int backup : route.backups()) {
      if (nodes.size() < NO_PRIMARY) {
        nodes.add(backup);
      }
    }
    Collections.sort(nodes);
    return nodes;
  }

  /** Reads what {@link #encode} wrote. Throws {@link MalformedException} on anything else. */
  public RoutePage(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    version = in.getVar();
    nodes = new int[in.getCount()];
    addressStarts = new int[nodes.length];
    for (int i = 0; i < nodes.length; i++) {
      nodes[i] = in.getVarInt();
      addressStarts[i] = in.getVarInt();
    }
    addresses = in.getBytes();
    for (int start : addressStarts) {
      Decoder text = new Decoder(addresses);
      text.skip(start);
      text.skip(text.getCount());
      text.getVarInt();
    }
    copysetStarts = new char[below(PARTITIONS + 1, in.getCount()) + 1];
    char[] members = new char[NO_PRIMARY * copysetStarts.length];
    int used = 0;
    for (int i = 1; i < copysetStarts.length; i++) {
      for (int left = below(NO_PRIMARY + 1, in.getCount()); left > 0; left--) {
        members[used++] = (char) below(nodes.length, in.getVarInt());
      }
      copysetStarts[i] = (char) used;
    }
    copysets = Arrays.copyOf(members, used);
    picks = new char[in.getCount()];
    for (int i = 0; i < picks.length; i++) {
      picks[i] = (char) below((copysetStarts.length - 1) << POSITION_BITS, in.getVarInt());
    }
  }

  private static int below(int limit, int value) {
    if (value >= limit) {
      throw new MalformedException("a page of routes holds " + value + ", beyond " + limit);
    }
    return value;
  }

  /** Any later change to one of these partitions has a higher version. */
  public long version() {
    return version;
  }

  IntStream nodes() {
    return Arrays.stream(nodes);
  }

  /** How many partitions the page holds. */
  public int size() {
    return picks.length;
  }

  /** The primary of one of this page's partitions, or {@link NodeIds#NONE}. */
  public int primary(int partition) {
    int pick = picks[partition % PARTITIONS];
    int copyset = pick >> POSITION_BITS;
    int at = copysetStarts[copyset] + (pick & NO_PRIMARY);
    return at < copysetStarts[copyset + 1] ? nodes[copysets[at]] : NodeIds.NONE;
  }

  /** The route of one of this page's partitions, with the page's version. */
  public Route route(int partition) {
    int copyset = picks[partition % PARTITIONS] >> POSITION_BITS;
    int primary = primary(partition);
    List<Integer> backups = new ArrayList<>();
    for (int at = copysetStarts[copyset]; at < copysetStarts[copyset + 1]; at++) {
      if (nodes[copysets[at]] != primary) {
        backups.add(nodes[copysets[at]]);
      }
    }
    return new Route(version, primary, backups);
  }

  /** Where a node listens, if it is on this page. */
  public @Nullable Address address(int node) {
    int at = Arrays.binarySearch(nodes, node);
    if (at < 0) {
      return null;
    }
    Decoder text = new Decoder(addresses);
    text.skip(addressStarts[at]);
    return new Address(text.getString(), text.getVarInt());
  }
}
