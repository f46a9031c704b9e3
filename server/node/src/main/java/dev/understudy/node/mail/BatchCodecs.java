package dev.understudy.node.mail;

import dev.understudy.node.mail.MailMessage.Batch;
import dev.understudy.node.mail.MailMessage.Outcome;
import dev.understudy.node.mail.MailMessage.Receipt;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Records;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.util.List;

/**
 * Among thousands of partitions nearly every message has a batch and a receipt of its own. The
 * bytes are those of a derived codec, which earlier releases use, but take no reflection.
 */
final class BatchCodecs {
  private static final Outcome[] OUTCOMES = Outcome.values();

  private static final Codec<Stamp> STAMP =
      Codec.<Stamp>of(
              (stamp, out) ->
                  out.putSigned(stamp.restores())
                      .putSigned(stamp.term())
                      .putSigned(stamp.index())
                      .putSigned(stamp.ordinal()),
              in ->
                  new Stamp(
                      (int) in.getSigned(), in.getSigned(), in.getSigned(), (int) in.getSigned()))
          .sized();

  private static final Codec<List<Parcel>> PARCELS =
      Records.listOf(
          Codec.<Parcel>of(
                  (parcel, out) -> {
                    STAMP.encode(parcel.stamp(), out);
                    out.putBytes(parcel.value());
                  },
                  in -> new Parcel(STAMP.decode(in), in.getBytes()))
              .sized());

  private static final Codec<List<Integer>> MACHINES =
      Records.listOf(
          Codec.of((machine, out) -> out.putSigned(machine), in -> (int) in.getSigned()));

  private BatchCodecs() {}

  static void encodeBatch(Batch batch, Encoder out) {
    out.putSigned(batch.source()).putSigned(batch.target()).putSigned(batch.sourceIndex());
    PARCELS.encode(batch.parcels(), out);
    out.putSigned(batch.backlogBytes());
    MACHINES.encode(batch.machines(), out);
    out.putBoolean(batch.isOverdue());
  }

  static Batch decodeBatch(Decoder in) {
    return new Batch(
        (int) in.getSigned(),
        (int) in.getSigned(),
        in.getSigned(),
        PARCELS.decode(in),
        in.remaining() > 0 ? in.getSigned() : 0,
        in.remaining() > 0 ? MACHINES.decode(in) : List.of(),
        in.remaining() > 0 && in.getBoolean());
  }

  static void encodeReceipt(Receipt receipt, Encoder out) {
    out.putSigned(receipt.source()).putSigned(receipt.target()).putVar(receipt.outcome().ordinal());
    STAMP.encode(receipt.through(), out);
    out.putSigned(receipt.targetIndex()).putSigned(receipt.messages());
  }

  static Receipt decodeReceipt(Decoder in) {
    return new Receipt(
        (int) in.getSigned(),
        (int) in.getSigned(),
        Records.choose(OUTCOMES, in.getVarInt()),
        STAMP.decode(in),
        in.getSigned(),
        in.remaining() > 0 ? (int) in.getSigned() : 0);
  }
}
