package dev.understudy.raft;

import dev.understudy.env.Address;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;

/** A message and its sender, whose mark rides on everything that it says. */
record Envelope(Sender from, RaftMessage message) {
  private static final Codec<Address> ADDRESS = Records.codec(Address.class);

  static final Codec<Envelope> CODEC = Codec.of(Envelope::encode, Envelope::decode);

  /** The cluster is 0 if the sender has joined none. */
  record Sender(long cluster, int id, Address address, DiskMark mark) {
    long disk() {
      return mark.disk();
    }

    boolean holds(Seat seat) {
      return seat.id() == id && seat.disk() == disk() && seat.address().equals(address);
    }
  }

  private void encode(Encoder out) {
    out.putLong(from.cluster).putVar(from.id);
    out.putLong(from.mark.disk()).putLong(from.mark.boot()).putVar(from.mark.sequence());
    ADDRESS.encode(from.address, out);
    RaftMessage.CODEC.encode(message, out);
  }

  private static Envelope decode(Decoder in) {
    long cluster = in.getLong();
    int id = in.getVarInt();
    DiskMark mark = new DiskMark(in.getLong(), in.getLong(), in.getVar());
    Sender from = new Sender(cluster, id, ADDRESS.decode(in), mark);
    return new Envelope(from, RaftMessage.CODEC.decode(in));
  }

  @Override
  public String toString() {
    return message + " from manager " + from.id;
  }
}
