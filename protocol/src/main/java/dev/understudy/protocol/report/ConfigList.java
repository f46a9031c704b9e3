package dev.understudy.protocol.report;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A compact encoding of many configurations. Each life, and each list of lives, is written once, so
 * the decoded configurations also share them in memory.
 */
public final class ConfigList {
  public static final Codec<List<Config>> CODEC = Codec.of(ConfigList::encode, ConfigList::decode);

  private static final int RELEASED = 1;
  private static final int ALONE = 2;
  private static final int UNUSUAL = 4;
  private static final Config.Cover[] COVERS = Config.Cover.values();

  private ConfigList() {}

  private static void encode(List<Config> configs, Encoder out) {
    Table<Member> lives =
        new Table<>(life -> out.putSigned(life.node()).putLong(life.disk()).putLong(life.boot()));
    Table<List<Member>> lists =
        new Table<>(
            list -> {
              out.putVar(list.size());
              list.forEach(life -> lives.put(life, out));
            });
    out.putVar(configs.size());
    Column members = new Column(lists);
    Column formers = new Column(lists);
    long version = 0;
    for (Config config : configs) {
      out.putVar(config.partition()).putSigned(config.version() - version);
      version = config.version();
      out.putSigned(version - config.term());
      lives.put(config.primary(), out);
      members.put(config.members(), out);
      formers.put(config.formers(), out);
      Config.StandIn standIn = config.standIn();
      boolean unusual =
          standIn != null
              || !config.learners().isEmpty()
              || config.successor() != NodeIds.NONE
              || config.forcedAt() != 0;
      out.putByte(
          (config.released() ? RELEASED : 0)
              | (config.alone() ? ALONE : 0)
              | (unusual ? UNUSUAL : 0));
      if (unusual) {
        out.putBoolean(standIn != null);
        if (standIn != null) {
          lives.put(standIn.member(), out);
          out.putByte(standIn.cover().ordinal());
        }
        out.putVar(config.learners().size());
        for (Config.Learner learner : config.learners()) {
          out.putSigned(learner.node()).putLong(learner.disk()).putSigned(learner.source());
        }
        out.putSigned(config.successor()).putSigned(config.forcedAt());
      }
    }
  }

  private static List<Config> decode(Decoder in) {
    Supplier<Member> lives =
        table(in, () -> new Member((int) in.getSigned(), in.getLong(), in.getLong()));
    Supplier<List<Member>> lists = table(in, () -> list(in, lives));
    List<Config> configs = new ArrayList<>();
    long version = 0;
    for (int left = in.getCount(); left > 0; left--) {
      int partition = in.getVarInt();
      version += in.getSigned();
      long term = version - in.getSigned();
      Member primary = lives.get();
      List<Member> members = lists.get();
      List<Member> formers = lists.get();
      int flags = in.getByte();
      boolean unusual = (flags & UNUSUAL) != 0;
      configs.add(
          new Config(
              partition,
              version,
              term,
              primary,
              members,
              unusual && in.getBoolean()
                  ? new Config.StandIn(lives.get(), Records.choose(COVERS, in.getByte()))
                  : null,
              unusual ? list(in, () -> learner(in)) : List.of(),
              formers,
              (flags & RELEASED) != 0,
              unusual ? (int) in.getSigned() : NodeIds.NONE,
              (flags & ALONE) != 0,
              unusual ? in.getSigned() : 0));
    }
    return configs;
  }

  private static Config.Learner learner(Decoder in) {
    return new Config.Learner((int) in.getSigned(), in.getLong(), (int) in.getSigned());
  }

  private static <T> List<T> list(Decoder in, Supplier<T> item) {
    List<T> items = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      items.add(item.get());
    }
    return List.copyOf(items);
  }

  private static <T> Supplier<T> table(Decoder in, Supplier<T> value) {
    List<T> seen = new ArrayList<>();
    return () -> {
      int position = in.getVarInt();
      if (position > seen.size()) {
        throw new MalformedException("a list of configurations refers to what it has not said");
      } else if (position == seen.size()) {
        seen.add(value.get());
      }
      return seen.get(position);
    };
  }

  /** Writes a value's number, and the first time also the value. */
  private static final class Table<T> {
    private final Map<T, Integer> positions = new HashMap<>();
    private final Consumer<T> writer;

    Table(Consumer<T> writer) {
      this.writer = writer;
    }

    /** Returns its number. */
    int put(T value, Encoder out) {
      Integer known = positions.get(value);
      int position = known == null ? positions.size() : known;
      out.putVar(position);
      if (known == null) {
        positions.put(value, position);
        writer.accept(value);
      }
      return position;
    }
  }

  /** Spares the table a search for a list that the configuration before had too. */
  private static final class Column {
    private final Table<List<Member>> table;
    private @Nullable List<Member> last;
    private int position;

    Column(Table<List<Member>> table) {
      this.table = table;
    }

    void put(List<Member> lives, Encoder out) {
      if (lives.equals(last)) {
        out.putVar(position);
      } else {
        last = lives;
        position = table.put(lives, out);
      }
    }
  }
}
