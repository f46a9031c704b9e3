package dev.understudy.protocol;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a node keeps of a configuration on its disk, from which lost managers can be rebuilt. */
public record StoredConfig(Config config) {
  private static final int FORMAT = 2;

  /** A stream's, which has {@link Config#stream} in front. */
  private static final int STREAM_FORMAT = 3;

  /** Stands in front of any other format, once the partitions have passed to other streams. */
  private static final int ENDED = 4;

  private static final Codec<Front> FRONT = Records.codec(Front.class);
  private static final Codec<List<WrittenOff>> WRITTEN_OFF =
      Records.listOf(Records.codec(WrittenOff.class));
  private static final Codec<Back> BACK = Records.codec(Back.class);
  private static final int NUMBERS_IN_BACK = 4;
  private static final Codec<Config.Learner> LEARNERS = Records.codec(Config.Learner.class);
  private static final Codec<EntryId> OPENINGS = Records.codec(EntryId.class);
  private static final Codec<Config.Gap> GAPS = Records.codec(Config.Gap.class);

  private record Front(
      int partition,
      long version,
      long term,
      Member primary,
      List<Member> members,
      List<Config.Learner> learners,
      List<Member> formers,
      List<Integer> filling,
      List<Integer> dismissed,
      Config.Evidence evidence) {}

  /** One of the two released layouts of format 2 has a list of these between front and back. */
  private record WrittenOff(int node, long disk, long floorTerm) {}

  private record Back(boolean released, int successor, Config.Solo solo, long forcedAt) {}

  /** Writes a front and a back, without reflection: writes wait for thousands of these. */
  public byte[] toBytes() {
    Config.OfStream stream = config.stream();
    Encoder out = new Encoder(192).putByte(stream == null ? FORMAT : STREAM_FORMAT);
    if (stream != null) {
      Config.OfStream.CODEC.encode(stream, out);
    }
    out.putSigned(config.partition()).putSigned(config.version()).putSigned(config.term());
    put(config.primary(), out);
    putLives(config.members(), out);
    putRare(config.learners(), LEARNERS, out);
    putLives(config.formers(), out);
    putNodes(config.filling(), out);
    putNodes(config.dismissed(), out);
    Config.Evidence evidence = config.evidence();
    out.putSigned(evidence.floor().term()).putSigned(evidence.floor().index());
    putNodes(evidence.vouchers(), out);
    putRare(evidence.openings().doubted(), OPENINGS, out);
    putRare(evidence.openings().restarted(), OPENINGS, out);
    out.putSigned(evidence.openings().forgottenTerm());
    putRare(evidence.gaps(), GAPS, out);
    out.putBoolean(config.released()).putSigned(config.successor());
    return out.putVar(config.solo().ordinal()).putSigned(config.forcedAt()).toBytes();
  }

  private static void put(Member life, Encoder out) {
    out.putSigned(life.node()).putSigned(life.disk()).putSigned(life.boot());
  }

  private static void putLives(List<Member> lives, Encoder out) {
    out.putVar(lives.size());
    for (int i = 0; i < lives.size(); i++) {
      put(lives.get(i), out);
    }
  }

  private static void putNodes(List<Integer> nodes, Encoder out) {
    out.putVar(nodes.size());
    for (int i = 0; i < nodes.size(); i++) {
      out.putSigned(nodes.get(i));
    }
  }

  private static <T> void putRare(List<T> items, Codec<T> codec, Encoder out) {
    out.putVar(items.size());
    for (int i = 0; i < items.size(); i++) {
      codec.encode(items.get(i), out);
    }
  }

  /** The configuration in a partition's note, which is empty until one has been stored. */
  public static @Nullable Config in(byte[] note) {
    return note.length == 0 ? null : fromBytes(note).config();
  }

  /** It decodes nothing, so it may be asked of every note. */
  public static boolean isOfStream(byte[] note) {
    return note.length > 0 && note[hasEnded(note) ? 1 : 0] == STREAM_FORMAT;
  }

  /** Whether the note is of a log that claims nothing, and takes no more entries. */
  public static boolean hasEnded(byte[] note) {
    return note.length > 0 && note[0] == ENDED;
  }

  public static byte[] ended(byte[] note) {
    return hasEnded(note)
        ? note
        : new Encoder(note.length + 1).putByte(ENDED).putRaw(note, 0, note.length).toBytes();
  }

  public static StoredConfig fromBytes(byte[] bytes) {
    if (hasEnded(bytes)) {
      return fromBytes(Arrays.copyOfRange(bytes, 1, bytes.length));
    }
    Decoder in = new Decoder(bytes);
    int format = in.getByte();
    if (format == 1) {
      return new StoredConfig(ReleasedFormats.firstConfig(in));
    } else if (format != FORMAT && format != STREAM_FORMAT) {
      throw new MalformedException(
          "a stored configuration has format " + format + ", and this build reads 1 to " + ENDED);
    }
    Config.OfStream stream = format == STREAM_FORMAT ? Config.OfStream.CODEC.decode(in) : null;
    Front front = FRONT.decode(in);
    if (numbersFrom(bytes.length - in.remaining(), bytes) > NUMBERS_IN_BACK) {
      WRITTEN_OFF.decode(in);
    }
    Back back = BACK.decode(in);
    if (in.remaining() > 0) {
      throw new MalformedException("a stored configuration has bytes beyond its end");
    }
    return new StoredConfig(
        new Config(
            front.partition,
            front.version,
            front.term,
            front.primary,
            front.members,
            front.learners,
            front.formers,
            front.filling,
            front.dismissed,
            front.evidence,
            back.released,
            back.successor,
            back.solo,
            back.forcedAt,
            stream));
  }

  /** Only the last byte of a number lacks the high bit. */
  private static long numbersFrom(int start, byte[] bytes) {
    return IntStream.range(start, bytes.length).filter(at -> bytes[at] >= 0).count();
  }
}
