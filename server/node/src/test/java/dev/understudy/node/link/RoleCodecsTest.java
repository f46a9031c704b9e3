package dev.understudy.node.link;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.env.Address;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.Openings;
import dev.understudy.protocol.wire.Decoder;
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
}
