package dev.understudy.protocol.report;

import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;
import dev.understudy.protocol.Openings;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A compact encoding of many configurations. Each life, and each list of lives, is written once, so
 * the decoded configurations also share them in memory. Of a run that is {@link Config#alike}, only
 * the first is written whole.
 */
public final class ConfigList {
  public static final Codec<List<Config>> CODEC = Codec.of(ConfigList::encode, ConfigList::decode);

  private static final int RELEASED = 1;
  private static final int UNUSUAL = 2;
  private static final int HAS_GAPS = 4;
  private static final int HAS_WRITTEN_OFF = 8;
  private static final int HAS_RESTARTS = 16;
  private static final int IS_MODEL = 32;
  private static final int IS_STREAM = 64;
  private static final Codec<Restarts> RESTARTS = Records.codec(Restarts.class);
  private static final Codec<WrittenOff> WRITTEN_OFF = Records.codec(WrittenOff.class);
  private static final Codec<Config.Gap> GAP = Records.codec(Config.Gap.class);
  private static final Codec<Rarities> RARITIES = Records.codec(Rarities.class);

  /** What most configurations have none of. */
  private record Rarities(
      List<Config.Learner> learners,
      List<Integer> filling,
      List<Integer> dismissed,
      List<EntryId> doubtedOpenings,
      int successor,
      Config.Solo solo,
      long forcedAt) {
    static final Rarities NONE =
        new Rarities(
            List.of(), List.of(), List.of(), List.of(), NodeIds.NONE, Config.Solo.FORBIDDEN, 0);

    static Rarities of(Config config) {
      return new Rarities(
          config.learners(),
          config.filling(),
          config.dismissed(),
          config.evidence().openings().doubted(),
          config.successor(),
          config.solo(),
          config.forcedAt());
    }

    boolean isNone() {
      return learners.isEmpty()
          && filling.isEmpty()
          && dismissed.isEmpty()
          && doubtedOpenings.isEmpty()
          && successor == NodeIds.NONE
          && solo == Config.Solo.FORBIDDEN
          && forcedAt == 0;
    }
  }

  /** The rest of {@link Openings}, which the first format lacks. */
  private record Restarts(List<EntryId> openings, long forgottenTerm) {
    static final Restarts NONE = new Restarts(List.of(), 0);
  }

  /** Stored configurations may have these. They are skipped, and never written. */
  private record WrittenOff(int node, long disk, long floorTerm) {}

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
    for (int next = 0; next < configs.size(); ) {
      Config config = configs.get(next++);
      int end = next;
      while (end < configs.size() && config.isModelOf(configs.get(end))) {
        end++;
      }
      out.putVar(config.partition()).putSigned(config.version() - version);
      version = config.version();
      out.putSigned(version - config.term());
      lives.put(config.primary(), out);
      members.put(config.members(), out);
      formers.put(config.formers(), out);
      EntryId floor = config.evidence().floor();
      out.putVar(floor.index());
      if (floor.index() != 0) {
        out.putSigned(config.term() - floor.term());
      }
      out.putVar(config.evidence().vouchers().size());
      config.evidence().vouchers().forEach(out::putSigned);
      Rarities rarities = Rarities.of(config);
      Config.OfStream stream = config.stream();
      List<Config.Gap> gaps = config.evidence().gaps();

      Openings openings = config.evidence().openings();
      boolean hasRestarts = !openings.restarted().isEmpty() || openings.forgottenTerm() != 0;
      out.putByte(
          (config.released() ? RELEASED : 0)
              | (rarities.isNone() ? 0 : UNUSUAL)
              | (gaps.isEmpty() ? 0 : HAS_GAPS)
              | (hasRestarts ? HAS_RESTARTS : 0)
              | (end > next ? IS_MODEL : 0)
              | (stream == null ? 0 : IS_STREAM));
      if (stream != null) {
        Config.OfStream.CODEC.encode(stream, out);
      }
      if (!rarities.isNone()) {
        RARITIES.encode(rarities, out);
      }
      if (!gaps.isEmpty()) {
        out.putVar(gaps.size());
        gaps.forEach(gap -> GAP.encode(gap, out));
      }

      if (hasRestarts) {
        RESTARTS.encode(new Restarts(openings.restarted(), openings.forgottenTerm()), out);
      }
      if (end > next) {
        out.putVar(end - next);
      }
      while (next < end) {
        encodeAlike(configs.get(next++), config, out);
      }
    }
  }

  /** Writes how a configuration differs from its {@linkplain Config#isModelOf model}. */
  public static void encodeAlike(Config config, Config model, Encoder out) {
    EntryId floor = config.evidence().floor();
    out.putVar(config.partition()).putSigned(config.version() - model.version());
    out.putSigned(config.term() - model.term()).putSigned(config.primary().node());
    out.putSigned(floor.term() - model.evidence().floor().term()).putVar(floor.index());
  }

  public static Config decodeAlike(Config model, Decoder in) {
    int partition = in.getVarInt();
    long version = model.version() + in.getSigned();
    long term = model.term() + in.getSigned();
    Member primary = model.leader((int) in.getSigned());
    if (primary == null) {
      throw new MalformedException("a configuration's primary has no role in its model");
    }
    EntryId floor = new EntryId(model.evidence().floor().term() + in.getSigned(), in.getVar());
    return model.alike(partition, version, term, primary, floor);
  }

  private static List<Config> decode(Decoder in) {
    return decode(in, head -> decodeRest(head, in));
  }

  /** The fields with which a configuration starts in every format. */
  public record Head(
      int partition,
      long version,
      long term,
      Member primary,
      List<Member> members,
      List<Member> formers,
      Supplier<Member> nextLife) {}

  /** Reads a list, leaving what follows each head to the caller, which may find a run there. */
  public static List<Config> decode(Decoder in, Function<Head, List<Config>> rest) {
    Supplier<Member> lives =
        table(in, () -> new Member((int) in.getSigned(), in.getLong(), in.getLong()));
    Supplier<List<Member>> lists = table(in, () -> list(in, lives));
    List<Config> configs = new ArrayList<>();
    long version = 0;
    for (int count = in.getCount(); configs.size() < count; ) {
      int partition = in.getVarInt();
      version += in.getSigned();
      long term = version - in.getSigned();
      configs.addAll(
          rest.apply(
              new Head(partition, version, term, lives.get(), lists.get(), lists.get(), lives)));
    }
    return configs;
  }

  private static List<Config> decodeRest(Head head, Decoder in) {
    long floorIndex = in.getVar();
    EntryId floor =
        floorIndex == 0 ? EntryId.START : new EntryId(head.term - in.getSigned(), floorIndex);
    List<Integer> vouchers = list(in, () -> (int) in.getSigned());
    int flags = in.getByte();
    Config.OfStream stream = (flags & IS_STREAM) == 0 ? null : Config.OfStream.CODEC.decode(in);
    Rarities rare = (flags & UNUSUAL) == 0 ? Rarities.NONE : RARITIES.decode(in);
    List<Config.Gap> gaps = (flags & HAS_GAPS) == 0 ? List.of() : list(in, () -> GAP.decode(in));
    if ((flags & HAS_WRITTEN_OFF) != 0) {
      list(in, () -> WRITTEN_OFF.decode(in));
    }
    Restarts restarts = (flags & HAS_RESTARTS) == 0 ? Restarts.NONE : RESTARTS.decode(in);
    Openings openings =
        (flags & (UNUSUAL | HAS_RESTARTS)) == 0
            ? Openings.NONE
            : new Openings(rare.doubtedOpenings, restarts.openings, restarts.forgottenTerm);
    Config first =
        new Config(
            head.partition,
            head.version,
            head.term,
            head.primary,
            head.members,
            rare.learners,
            head.formers,
            rare.filling,
            rare.dismissed,
            new Config.Evidence(floor, vouchers, openings, gaps),
            (flags & RELEASED) != 0,
            rare.successor,
            rare.solo,
            rare.forcedAt,
            stream);
    Config[] run = new Config[1 + ((flags & IS_MODEL) == 0 ? 0 : in.getCount())];
    run[0] = first;
    for (int i = 1; i < run.length; i++) {
      run[i] = decodeAlike(first, in);
    }
    return Arrays.asList(run);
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
