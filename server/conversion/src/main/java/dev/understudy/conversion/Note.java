package dev.understudy.conversion;

import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.wire.Checksums;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Family;
import dev.understudy.service.ReleasedEncodings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a released primary told a heap service's replicas through the log. Only a {@link Piece} is
 * still written.
 */
sealed interface Note {
  /**
   * Later entries run with this version of the code.
   *
   * @param orKeep the primary's own version, which the state keeps if it has it. The managers may
   *     have enabled that one without this primary having heard.
   */
  record Use(long version, long orKeep) implements Note {
    /** Whether a state of that version passes to another, if this is the note of that entry. */
    boolean switches(long from, long index) {
      return index > 1 && from != version && from != orKeep;
    }
  }

  /**
   * What the primary got for earlier entries.
   *
   * @param digests four bytes for each entry from the first on
   * @param samples whether this entry's own digest is to be that of the whole state
   * @param orders for those entries that took a sample of a state with lists
   */
  record Check(long firstIndex, byte[] digests, boolean samples, List<Orders> orders)
      implements Note {
    /** The digest that stands in the log for a call's outcome. */
    static int digestOf(Status status, byte[] result) {
      return status == Status.OK
          ? Checksums.of(result, 0, ReleasedEncodings.digestedLength(result))
          : status.ordinal();
    }

    long endIndex() {
      return firstIndex + digests.length / Integer.BYTES;
    }

    int digestAt(long index) {
      int offset = (int) (index - firstIndex) * Integer.BYTES;
      return new Decoder(digests, offset, Integer.BYTES).getInt();
    }
  }

  /** Digests of the order within lists, in the sample that an entry took. */
  record Orders(long index, List<Integer> digests) {}

  /** A check from a release that did not look at the order within lists. */
  record EarlierCheck(long firstIndex, byte[] digests, boolean samples) implements Note {}

  /**
   * That entry is not run. If it is a write, it fails with the reason. If that may change answers,
   * the checks before this entry no longer count.
   */
  record Skip(long index, String reason, boolean mayChangeAnswers) implements Note {}

  /** The state that the primary now gets is the true one. */
  record Accept() implements Note {}

  /**
   * This write is answered only after its check. The first release's writes have no note.
   *
   * @param chargedBytes what its primary paid for trying to save the state after it, or 0. Every
   *     replica then tries, since a {@code save} may tidy its fields.
   */
  record Held(int chargedBytes) implements Note {}

  /**
   * A held write from a release that ran it without the arguments that its version lacked, and that
   * returned no half of a surrogate pair.
   */
  record EarlierHeld() implements Note {}

  /** A read that every replica runs, so that its result can be checked. */
  record Ask(byte[] command) implements Note {}

  /** The reads of earlier terms no longer count. Writes and samples do. */
  record Trust() implements Note {}

  /**
   * A checkpoint that its own version cannot load is loaded by this one, which then runs the
   * entries before this note too. Their checks still count.
   */
  record Rescue(long version) implements Note {}

  /** One of so many blocks of the converted snapshot. They fill consecutive entries of a term. */
  record Piece(int number, int count, byte[] block) implements Note {}

  Codec<Note> CODEC =
      new Family<Note>()
          .frozen(0, Use.class)
          .frozen(1, EarlierCheck.class)
          .frozen(2, Skip.class)
          .frozen(3, Accept.class)
          .frozen(4, EarlierHeld.class)
          .frozen(5, Ask.class)
          .frozen(6, Trust.class)
          .frozen(7, Held.class)
          .frozen(8, Check.class)
          .frozen(9, Rescue.class)
          .frozen(10, Piece.class);

  static @Nullable Note of(Entry entry) {
    Note note = entry.note().length == 0 ? null : CODEC.decode(new Decoder(entry.note()));
    return note instanceof EarlierCheck check
        ? new Check(check.firstIndex, check.digests, check.samples, List.of())
        : note;
  }

  /** {@link #of} does not show that. */
  static boolean isEarlierCheck(Entry entry) {
    return CODEC.decode(new Decoder(entry.note())) instanceof EarlierCheck;
  }
}
