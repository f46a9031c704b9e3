package dev.understudy.node.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.Openings;
import dev.understudy.protocol.Standing;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoleCodecsTest {
  @Test
  void aConfigurationWithEveryRoleArrivesWhole() {
    Member primary = new Member(1, -5, 6);
    Config config =
        new Config(
            7,
            90,
            80,
            primary,
            List.of(primary, new Member(2, 3, Member.DOUBTED)),
            List.of(new Config.Learner(4, 9, 2)),
            List.of(new Member(5, 8, Member.LOST)),
            List.of(2),
            List.of(2),
            new Config.Evidence(
                new EntryId(70, 12),
                List.of(5),
                new Openings(List.of(new EntryId(60, 3)), List.of(new EntryId(70, 9)), 20),
                List.of(new Config.Gap(30, 40, List.of(5)))),
            true,
            2,
            Config.Solo.OFFERED,
            50);
    PeerMessage.Configure news =
        new PeerMessage.Configure(
            config, new Era(2, 64), List.of(new NodeAddress(4, new Address("nœud", 65_535))));

    for (PeerMessage sent : List.of(news, new PeerMessage.Open(news, 11, true))) {
      assertEquals(sent, PeerMessage.CODEC.decode(new Decoder(PeerMessage.CODEC.toBytes(sent))));
    }
  }

  @Test
  void aFrameSaysOnceWhatItsConfigurationsShare() {
    List<PeerMessage> sent =
        List.of(
            news(1, Era.FIRST),
            new PeerMessage.Align(1, PeerMessage.Alignment.IF_SAME, 2, 3, 4),
            new PeerMessage.Open(news(2, Era.FIRST), 5, false),
            new PeerMessage.Opened(
                1,
                2,
                new LogSummary(List.of(new LogSummary.Run(3, 4)), 6),
                Standing.LOST,
                5,
                7,
                new EntryId(4, 9)),
            news(3, new Era(1, 0)));
    Encoder frame = new Encoder(16);
    sent.forEach(message -> PeerMessage.CODEC.encode(message, frame));
    int before = frame.length();
    PeerMessage.CODEC.encode(news(4, new Era(1, 0)), frame);

    assertTrue(frame.length() - before < 12);
    Decoder in = new Decoder(frame.toBytes());
    sent.forEach(message -> assertEquals(message, PeerMessage.CODEC.decode(in)));
    assertThrows(MalformedException.class, () -> PeerMessage.CODEC.decode(in.fork()));
    assertEquals(news(4, new Era(1, 0)), PeerMessage.CODEC.decode(in));
  }

  private static PeerMessage.Configure news(int partition, Era era) {
    List<Member> members = List.of(new Member(1, 2, 3), new Member(4, 5, 6));
    return new PeerMessage.Configure(
        Config.settled(partition, 9, members.get(partition % 2), members, Config.Solo.FORBIDDEN),
        era,
        List.of(new NodeAddress(4, new Address("four", 4))));
  }
}
