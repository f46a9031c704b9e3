package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.state.mail.OutboxTable;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.util.ArrayList;
import java.util.List;

/** Reads a target's parcels after a stamp, until it has so many bytes. */
public record ListParcels(int target, Stamp passed, int enoughBytes) implements SystemCommand {
  /** The result. */
  public record Found(List<Parcel> parcels, boolean hasMore) {
    public static final Codec<Found> CODEC = Records.codec(Found.class);
  }

  public byte[] runOn(SystemRows store) {
    List<Parcel> found = new ArrayList<>();
    int[] bytes = {0};
    new OutboxTable(store)
        .visitAfter(
            target,
            passed,
            parcel -> {
              found.add(parcel);
              bytes[0] += parcel.value().length;
              return bytes[0] < enoughBytes;
            });
    return Found.CODEC.toBytes(new Found(found, bytes[0] >= enoughBytes));
  }
}
