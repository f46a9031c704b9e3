package dev.understudy.raft;

import dev.understudy.env.Address;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;

/**
 * One manager's place in the group. A seat belongs to a disk: a manager that returns with another
 * disk has forgotten its promises, so it gets a new seat as a learner.
 *
 * @param disk the id that the manager's directory was given, or 0 until the manager first answers
 * @param voter false for a learner, which the leader promotes once it has caught up
 * @param incarnation the one that counts here, of the processes that run on copies of that disk.
 *     See {@link DiskTrust}.
 */
public record Seat(int id, Address address, long disk, boolean voter, long incarnation) {
  static final Codec<Seat> CODEC = Codec.of(Seat::encode, Seat::decode);

  private static final Codec<Address> ADDRESS = Records.codec(Address.class);
  private static final int VOTER = 1;
  private static final int REINCARNATED = 2;

  /** A disk's first incarnation has the disk's own id. */
  public Seat(int id, Address address, long disk, boolean voter) {
    this(id, address, disk, voter, disk);
  }

  Seat promoted() {
    return new Seat(id, address, disk, true, incarnation);
  }

  Seat givenTo(long next) {
    return new Seat(id, address, disk, voter, next);
  }

  /**
   * A first incarnation has the bytes of formats 1 and 2. A snapshot is sent by position, so an old
   * one must keep its length when it is stored again.
   */
  private void encode(Encoder out) {
    ADDRESS.encode(address, out.putSigned(id));
    out.putSigned(disk).putByte((voter ? VOTER : 0) | (incarnation == disk ? 0 : REINCARNATED));
    if (incarnation != disk) {
      out.putLong(incarnation);
    }
  }

  private static Seat decode(Decoder in) {
    int id = (int) in.getSigned();
    Address address = ADDRESS.decode(in);
    long disk = in.getSigned();
    int flags = in.getByte();
    return new Seat(
        id, address, disk, (flags & VOTER) != 0, (flags & REINCARNATED) == 0 ? disk : in.getLong());
  }
}
