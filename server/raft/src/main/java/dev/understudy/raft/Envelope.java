package dev.understudy.raft;

import dev.understudy.env.Address;
import dev.understudy.env.Identity;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import dev.understudy.protocol.wire.Restricted;

/** A message and its sender, whose mark rides on everything that it says. */
record Envelope(Sender from, int zone, RaftMessage message) implements Restricted {
  private static final Codec<Address> ADDRESS = Records.codec(Address.class);

  static final Codec<Envelope> CODEC = Codec.of(Envelope::encode, Envelope::decode);

  /**
   * Who speaks.
   *
   * @param cluster 0 if it has joined none
   * @param incarnation 0 if it is doubted: see {@link DiskTrust}
   */
  record Sender(
      long cluster, long epoch, int id, Address address, DiskMark mark, long incarnation) {
    boolean sure() {
      return incarnation != 0;
    }

    long disk() {
      return mark.disk();
    }

    boolean holds(Seat seat) {
      return seat.id() == id && seat.disk() == disk() && seat.address().equals(address);
    }

    /** Whether it is the sure holder of that seat. */
    boolean countsFor(Seat seat) {
      return holds(seat) && incarnation == seat.incarnation();
    }
  }

  @Override
  public boolean mayComeFrom(Identity sender) {
    return sender.id() == from.id;
  }

  private void encode(Encoder out) {
    out.putLong(from.cluster).putVar(from.epoch).putVar(from.id).putLong(from.incarnation);
    out.putLong(from.mark.disk()).putLong(from.mark.boot()).putVar(from.mark.sequence());
    ADDRESS.encode(from.address, out);
    RaftMessage.CODEC.encode(message, out.putVar(zone));
  }

  private static Envelope decode(Decoder in) {
    long cluster = in.getLong();
    long epoch = in.getVar();
    int id = in.getVarInt();
    long incarnation = in.getLong();

    DiskMark mark = new DiskMark(in.getLong(), in.getLong(), in.getVar());
    Sender from = new Sender(cluster, epoch, id, ADDRESS.decode(in), mark, incarnation);
    return new Envelope(from, in.getVarInt(), RaftMessage.CODEC.decode(in));
  }

  @Override
  public String toString() {
    return message + " from manager " + from.id;
  }
}
