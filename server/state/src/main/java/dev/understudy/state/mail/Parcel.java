package dev.understudy.state.mail;

import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * Messages from one write to one partition, as one row of the outbox holds them.
 *
 * @param stamp that of the first. The others follow it by their ordinal.
 */
public record Parcel(Stamp stamp, byte[] value) {
  private static final int FORMAT = 1;

  /** Keys are in UTF-8, and the call is the command of a write. */
  public record Message(byte[] from, byte[] to, byte[] call) {
    public int weightBytes() {
      return to.length + call.length + 4;
    }
  }

  static int weightOf(List<Message> messages) {
    int bytes = 0;
    for (Message each : messages) {
      bytes += each.weightBytes();
    }
    return bytes;
  }

  /** The messages must be from one key. */
  static Parcel of(Stamp stamp, List<Message> messages, int bytes) {
    byte[] from = messages.get(0).from;
    Encoder out = new Encoder(bytes + from.length + 8);
    out.putByte(FORMAT).putVar(messages.size()).putBytes(from);
    messages.forEach(each -> out.putBytes(each.to).putBytes(each.call));
    return new Parcel(stamp, out.toBytes());
  }

  public int count() {
    return open().getCount();
  }

  public List<Message> messages() {
    Decoder in = open();
    int count = in.getCount();
    byte[] from = in.getBytes();
    List<Message> messages = new ArrayList<>(count);
    while (messages.size() < count) {
      messages.add(new Message(from, in.getBytes(), in.getBytes()));
    }
    return messages;
  }

  private Decoder open() {
    Decoder in = new Decoder(value);
    int format = in.getByte();
    if (format != FORMAT) {
      throw new MalformedException("parcel format " + format + " is not known");
    }
    return in;
  }

  @Override
  public String toString() {
    return "Parcel[" + stamp + ", " + value.length + " bytes]";
  }
}
