package dev.understudy.node.mail;

import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Family;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.util.List;

/** What nodes say to each other about messages between keys. Any of it may be lost or repeated. */
public sealed interface MailMessage {
  /**
   * Committed parcels, from the oldest that the source does not know to be taken.
   *
   * @param sourceIndex the source had committed them by this entry
   * @param backlogBytes see {@link dev.understudy.state.machine.Deliver#backlogBytes}
   * @param machines those that hold the source, and so the parcels
   */
  record Batch(
      int source,
      int target,
      long sourceIndex,
      List<Parcel> parcels,
      long backlogBytes,
      List<Integer> machines,
      boolean isOverdue)
      implements MailMessage {}

  /** How a batch has ended. */
  enum Outcome {
    TAKEN,
    /** The target has no room for the rest of it now. */
    REFUSED,
    /** The node does not lead the target. */
    ELSEWHERE
  }

  /**
   * The answer to a batch.
   *
   * @param through the target has committed this parcel, and all before it
   * @param targetIndex it had done so by this entry
   * @param messages how many of the batch it has, which may end within a parcel
   */
  record Receipt(
      int source, int target, Outcome outcome, Stamp through, long targetIndex, int messages)
      implements MailMessage {}

  /**
   * Asks who leads a partition.
   *
   * @param detour comes back in the answer: see {@link MessageRouter#to}
   */
  record Probe(int partition, int detour) implements MailMessage {}

  /**
   * Asks that no caller or timer send to these keys of the target for so long. It is sent from the
   * second feature level. See {@link dev.understudy.state.mail.BlockedKeys}.
   */
  record Hold(int target, List<Integer> keyHashes, long nanos) implements MailMessage {}

  /** The answer to a probe. */
  record Whereabouts(CallMessage.Located located, int node, boolean leads, int detour)
      implements MailMessage {}

  /** Comes before that answer if the partition is in a stream, and so needs the third level. */
  record StreamWhereabouts(CallMessage.StreamLocated located) implements MailMessage {}

  /** Another message on its way along a path, which starts with its sender. */
  record Passed(List<NodeAddress> path, int at, byte[] message) implements MailMessage {
    @Override
    public String toString() {
      return "Passed[path=" + path + ", at=" + at + ", " + message.length + " bytes]";
    }
  }

  Codec<MailMessage> CODEC =
      new Family<MailMessage>()
          .with(0, Batch.class, BatchCodecs::encodeBatch, BatchCodecs::decodeBatch)
          .with(1, Receipt.class, BatchCodecs::encodeReceipt, BatchCodecs::decodeReceipt)
          .with(2, Probe.class)
          .with(3, Whereabouts.class)
          .with(4, Passed.class)
          .with(5, Hold.class)
          .with(6, StreamWhereabouts.class);
}
