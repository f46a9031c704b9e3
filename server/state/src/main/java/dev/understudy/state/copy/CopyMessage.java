package dev.understudy.state.copy;

import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Family;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.state.compression.Zstandard;
import java.util.List;

/**
 * One attempt at one copy, on a connection of its own: fetch, offer, have, and then blocks, ballast
 * and the end, against credit.
 */
public sealed interface CopyMessage {
  Codec<CopyMessage> CODEC =
      new Family<CopyMessage>()
          .with(0, Fetch.class)
          .with(1, Refused.class)
          .with(2, Offer.class)
          .with(3, Have.class)
          .with(4, Credit.class)
          .with(5, Literal.class)
          .with(6, Reuse.class)
          .with(7, BlockEnd.class)
          .with(8, Ballast.class)
          .with(9, End.class)
          .with(10, FetchPart.class)
          .with(11, HaveFiles.class)
          .with(12, Compressed.class)
          .with(15, FetchBundle.class)
          .with(16, FetchDifference.class)
          .with(17, NoDifference.class)
          .with(18, OfferDifference.class)
          .with(19, FetchAsItIs.class)
          .with(20, OfferPart.class);

  /** The most that one message carries: a live write never waits behind more of one copy. */
  int PIECE_BYTES = 32 << 10;

  /** The credit that a message takes. */
  default int cost() {
    return 0;
  }

  /** Asks for a partition's state at or after an index. */
  record Fetch(int partition, long minIndex, boolean urgent) implements CopyMessage {}

  /** Asks urgently for a {@link Snapshots#wantedPart}. It is sent from the second feature level. */
  record FetchPart(int partition, long minIndex, byte[] part) implements CopyMessage {
    @Override
    public String toString() {
      return "FetchPart[" + partition + ", from " + minIndex + "]";
    }
  }

  /** Asks for a {@link Bundle}. It is sent from the third feature level. */
  record FetchBundle(List<Bundle.Wanted> wanted) implements CopyMessage {}

  /** Asks only for what a shelved state lacks. It is sent from the third feature level. */
  record FetchDifference(Fetch fetch, Snapshots.Held held) implements CopyMessage {}

  /** Takes a state with bad places too. It is sent from the fourth feature level. */
  record FetchAsItIs(Fetch fetch, Snapshots.Forgone forgone) implements CopyMessage {}

  /** An offer with an {@link Snapshots.Export#streamEnd}. It is sent from the fourth level. */
  record OfferPart(Offer offer, EntryId streamEnd) implements CopyMessage {}

  /** The sender has not kept apart what that state lacks. Another may have. */
  record NoDifference() implements CopyMessage {}

  /** An offer of all that has changed after that entry. */
  record OfferDifference(Offer offer, long baseIndex) implements CopyMessage {}

  /** The sender cannot serve this copy now. */
  record Refused(String reason) implements CopyMessage {}

  /**
   * The sender has frozen its state. The size is an estimate. Its writes can spare so long for the
   * copy's queue in the network.
   */
  record Offer(long index, long term, long stateBytes, long ballastBytes, long spareNanos)
      implements CopyMessage {}

  /** What earlier attempts left with the receiver: the digests of chunks, end to end. */
  record Have(byte[] digests, long ballastBytes) implements CopyMessage {}

  /** The same from a receiver that takes files too. It is sent from the third feature level. */
  record HaveFiles(Have rows, byte[] pieces) implements CopyMessage {}

  /** Lets the sender send more. Even a credit of nothing shows that the receiver is alive. */
  record Credit(int bytes) implements CopyMessage {}

  /** The next bytes of a block. */
  record Literal(byte[] bytes) implements CopyMessage {
    @Override
    public int cost() {
      return bytes.length;
    }

    @Override
    public String toString() {
      return "Literal[" + bytes.length + " bytes]";
    }
  }

  /** A {@link Literal} of that length. It is sent from the third feature level. */
  record Compressed(int method, int length, byte[] bytes) implements CopyMessage {
    /** Both ends work as long on it as on the plain bytes. */
    @Override
    public int cost() {
      return length;
    }

    Literal plain() {
      if (method != Zstandard.METHOD || length < 0 || length > PIECE_BYTES) {
        throw new MalformedException("no literal is compressed as " + this);
      }
      byte[] plain = new byte[length];
      Zstandard.decompress(bytes, 0, bytes.length, plain, 0, length);
      return new Literal(plain);
    }

    @Override
    public String toString() {
      return "Compressed[" + bytes.length + " bytes for " + length + ", method " + method + "]";
    }
  }

  /** The next bytes of a block are those of a chunk in {@link Have}. */
  record Reuse(int chunk) implements CopyMessage {
    /** Both ends read their disks for it. */
    @Override
    public int cost() {
      return 2 << 10;
    }
  }

  /** Ends a block, with the CRC-32C of all of it. */
  record BlockEnd(int checksum) implements CopyMessage {
    @Override
    public int cost() {
      return 64;
    }
  }

  /** Modelled state, in the emulator. */
  record Ballast(int bytes) implements CopyMessage {
    @Override
    public int cost() {
      return bytes;
    }
  }

  /** Everything has been sent. */
  record End() implements CopyMessage {}
}
