package dev.understudy.protocol;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A client's write, with its request id: client, sequence and time of issue.
 *
 * @param confirmedBelow the client has the outcome of all its writes with a lower sequence
 * @param bytes holds the command, from the offset on for that length
 * @param place null unless it is in a chain, and in a logged write
 * @param madeMillis when its caller made it, which is before its id's date if that has been
 *     renewed. It is not logged either.
 */
public record Write(
    long client,
    long sequence,
    long issuedMillis,
    long confirmedBelow,
    byte[] bytes,
    int offset,
    int length,
    @Nullable Place place,
    long madeMillis) {
  /** No command, and no result, may be longer. */
  public static final int MAX_COMMAND_BYTES = 4 << 20;

  public Write(long client, long sequence, long issuedMillis, long confirmedBelow, byte[] command) {
    this(
        client,
        sequence,
        issuedMillis,
        confirmedBelow,
        command,
        0,
        command.length,
        null,
        issuedMillis);
  }

  public Write at(Place inChain) {
    return new Write(
        client, sequence, issuedMillis, confirmedBelow, bytes, offset, length, inChain, madeMillis);
  }

  public Write madeAt(long millis) {
    return new Write(
        client, sequence, issuedMillis, confirmedBelow, bytes, offset, length, place, millis);
  }

  boolean isRedated() {
    return madeMillis != issuedMillis;
  }

  /** Whether its command is a read, which is logged to keep its place in a chain. */
  public boolean onlyReads() {
    return place != null && place.reads();
  }

  /** The command in an array of its own, which may take a copy. */
  public byte[] command() {
    return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
  }

  public void encode(Encoder out) {
    out.putLong(client).putVar(sequence).putLong(issuedMillis);
    out.putVar(sequence - confirmedBelow).putVar(length).putShared(bytes, offset, length);
  }

  public static Write decode(Decoder in) {
    Write view = view(in);
    return new Write(
        view.client, view.sequence, view.issuedMillis, view.confirmedBelow, view.command());
  }

  /** Decodes a write whose command stays in the decoder's array. */
  static Write view(Decoder in) {
    long client = in.getLong();
    long sequence = in.getVar();
    long issuedMillis = in.getLong();
    long confirmedBelow = sequence - in.getVar();
    int length = in.getCount();
    return new Write(
        client,
        sequence,
        issuedMillis,
        confirmedBelow,
        in.array(),
        in.skip(length),
        length,
        null,
        issuedMillis);
  }

  static void skip(Decoder in) {
    in.skip(Long.BYTES);
    in.getVar();
    in.skip(Long.BYTES);
    in.getVar();
    in.skip(in.getCount());
  }

  /** As its caller knows it, so that it can be searched for. */
  public String requestId() {
    boolean isUuid = sequence >>> 12 == issuedMillis;
    return isUuid
        ? new UUID(issuedMillis << 16 | 0x7000 | (sequence & 0xFFF), client).toString()
        : idText(client, sequence, issuedMillis);
  }

  public static String idText(long client, long sequence, long issuedMillis) {
    return Long.toHexString(client) + "-" + sequence + "-" + issuedMillis;
  }

  @Override
  public String toString() {
    return "%x-%d (%d bytes)".formatted(client, sequence, length);
  }
}
