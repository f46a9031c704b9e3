package dev.understudy.node.mail;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Family;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchCodecsTest {
  @Test
  void theirBytesAreThoseOfTheDerivedCodecsThatEarlierReleasesUse() {
    Codec<MailMessage> derived =
        new Family<MailMessage>()
            .with(0, MailMessage.Batch.class)
            .with(1, MailMessage.Receipt.class);
    Parcel parcel = new Parcel(new Stamp(1, 300, 1L << 40, 7), new byte[200]);
    for (MailMessage message :
        List.of(
            new MailMessage.Batch(
                70_000, 5, 99, List.of(parcel, parcel), 4096, List.of(3, 200), true),
            new MailMessage.Receipt(
                70_000, 5, MailMessage.Outcome.REFUSED, Stamp.NONE, 1234, 65))) {
      byte[] bytes = derived.toBytes(message);
      assertArrayEquals(bytes, MailMessage.CODEC.toBytes(message));
      assertArrayEquals(bytes, derived.toBytes(MailMessage.CODEC.fromBytes(bytes)));
    }
  }
}
