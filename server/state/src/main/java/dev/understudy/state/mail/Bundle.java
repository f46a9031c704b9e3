package dev.understudy.state.mail;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * One write's parcels for several partitions, in one row of the outbox. Among thousands of
 * partitions nearly every message is a parcel, and most are taken within milliseconds. Only those
 * that are not get rows of their own. Bundles need the third feature level.
 *
 * @param stamp that of the write. Its ordinal counts the write's bundles.
 * @param items each is all that the write has sent to its target
 */
public record Bundle(Stamp stamp, List<Item> items) {
  /** Stands for the target in the key of a bundle's row, and in the backlog of all bundles. */
  public static final int TARGET = Integer.MAX_VALUE - 1;

  private static final int FORMAT = 2;

  /** A parcel, as its own row would hold it. */
  public record Item(int target, Parcel parcel) {}

  byte[] encode(int aboutBytes) {
    Encoder out = new Encoder(aboutBytes).putByte(FORMAT).putVar(items.size());
    items.forEach(each -> out.putVar(each.target).putBytes(each.parcel.value()));
    return out.toBytes();
  }

  static Bundle decode(Stamp stamp, byte[] value) {
    Decoder in = new Decoder(value);
    int format = in.getByte();
    if (format != FORMAT) {
      throw new MalformedException("bundle format " + format + " is not known");
    }
    int count = in.getCount();
    Stamp first = stamp.plus(-stamp.ordinal());
    List<Item> items = new ArrayList<>(count);
    while (items.size() < count) {
      items.add(new Item(in.getVarInt(), new Parcel(first, in.getBytes())));
    }
    return new Bundle(stamp, items);
  }

  int messages() {
    return items.stream().mapToInt(each -> each.parcel.count()).sum();
  }
}
