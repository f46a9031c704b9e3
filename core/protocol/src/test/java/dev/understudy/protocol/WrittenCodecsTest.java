package dev.understudy.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.protocol.CallMessage.Locate;
import dev.understudy.protocol.CallMessage.Located;
import dev.understudy.protocol.report.ConfigList;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.Family;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The codecs that are written out for a failover's sake lose nothing. */
class WrittenCodecsTest {
  private static final List<Member> MEMBERS =
      List.of(new Member(1, -5, 6), new Member(2, Long.MAX_VALUE, Member.DOUBTED));

  private final Random random = new Random(1);

  @Test
  void aListKeepsWhateverSetsAConfigurationApartFromItsNeighbours() {
    List<Config> configs = IntStream.range(0, 5000).mapToObj(each -> config(each, 0.02)).toList();

    assertEquals(configs, ConfigList.CODEC.fromBytes(ConfigList.CODEC.toBytes(configs)));
  }

  @Test
  void aRunThatIsAlikeTakesAFewBytesEach() {
    List<Config> configs = IntStream.range(0, 1000).mapToObj(each -> config(each, 0)).toList();

    assertTrue(ConfigList.CODEC.toBytes(configs).length < 8 * configs.size());
  }

  @Test
  void aStoredConfigurationIsReadAsItWasWritten() {
    for (int partition = 0; partition < 200; partition++) {
      StoredConfig stored = new StoredConfig(config(partition, 0.5));
      assertEquals(stored, StoredConfig.fromBytes(stored.toBytes()));
    }
  }

  @Test
  void soIsOneOfTheReleaseThatListedWrittenOffDisks() {
    for (int partition = 0; partition < 200; partition++) {
      Config config = config(partition, 0.5);
      byte[] today = new StoredConfig(config).toBytes();
      byte[] back =
          new Encoder(32)
              .putBoolean(config.released())
              .putSigned(config.successor())
              .putVar(config.solo().ordinal())
              .putSigned(config.forcedAt())
              .toBytes();
      Encoder released = new Encoder(256).putRaw(today, 0, today.length - back.length);
      released.putVar(partition % 3);
      for (int node = 0; node < partition % 3; node++) {
        released.putSigned(node).putSigned(Long.MIN_VALUE + node).putSigned(1L << 41);
      }
      released.putRaw(back, 0, back.length);

      assertEquals(config, StoredConfig.fromBytes(released.toBytes()).config());
    }
  }

  @Test
  void routesHaveTheBytesThatReleasedClientsDerive() {
    Codec<CallMessage> released =
        new Family<CallMessage>().frozen(3, Locate.class).frozen(4, Located.class);
    List<NodeAddress> addresses = List.of(new NodeAddress(300, new Address("nœud", 65_535)));

    for (CallMessage message :
        List.of(
            new Locate(70_000, 1L << 42),
            new Located(7, null, List.of()),
            new Located(7, new Route(1L << 42, NodeIds.NONE, List.of(300, 2)), addresses))) {
      assertArrayEquals(released.toBytes(message), CallMessage.CODEC.toBytes(message));
      assertEquals(message, CallMessage.CODEC.fromBytes(released.toBytes(message)));
    }
  }

  /** Each field that a run shares is unusual with that chance. */
  private Config config(int partition, double chance) {
    List<EntryId> openings = List.of(new EntryId(60, 3));
    return new Config(
        partition,
        90 + random.nextInt(3),
        80 + random.nextInt(3),
        either(MEMBERS.get(random.nextInt(2)), new Member(1, -5, 7), chance),
        either(MEMBERS, MEMBERS.subList(0, 1), chance),
        either(List.of(), List.of(new Config.Learner(4, 9, 2)), chance),
        either(List.of(), List.of(new Member(5, 8, Member.LOST)), chance),
        either(List.of(), List.of(2), chance),
        either(List.of(), List.of(1), chance),
        new Config.Evidence(
            new EntryId(70 + random.nextInt(3), 1 + random.nextInt(99)),
            either(List.of(), List.of(5), chance),
            new Openings(
                either(List.of(), openings, chance),
                either(List.of(), openings, chance),
                either(0, 20, chance)),
            either(List.of(), List.of(new Config.Gap(30, 40, List.of(5))), chance)),
        either(false, true, chance),
        either(NodeIds.NONE, 2, chance),
        either(Config.Solo.FORBIDDEN, Config.Solo.OFFERED, chance),
        either(0, 50, chance));
  }

  private <T> T either(T usual, T unusual, double chance) {
    return random.nextDouble() < chance ? unusual : usual;
  }
}
