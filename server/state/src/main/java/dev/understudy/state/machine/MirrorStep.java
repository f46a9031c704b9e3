package dev.understudy.state.machine;

import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.state.ids.RequestIds;
import dev.understudy.state.ids.Restoration;
import dev.understudy.state.rows.Changes;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * Takes a standby's partition further in its parent's history, if it is the next step. Otherwise it
 * has a result that is not empty.
 *
 * @param number the {@link Mirrored#steps} that it follows
 * @param schema empty if it is the last step's
 * @param changes as {@link Changes} has them, with no quotes
 * @param countsSetbacks whether those change timers, and leave their counts to the partition
 * @param settles whether they remove parcels
 */
public record MirrorStep(
    long number,
    Kind kind,
    Position position,
    long throughMillis,
    byte[] ids,
    byte[] schema,
    byte[] changes,
    boolean countsSetbacks,
    boolean settles)
    implements SystemCommand {
  /** The result of one whose entries settle more than it can keep. Fewer of them will fit. */
  public static final byte TOO_LONG = 1;

  private static final byte[] NOTHING = {};

  /** Says what its ids are. It is logged by position. */
  public enum Kind {
    /** Those of some entries, as {@link #addId} puts them. */
    ENTRIES,
    /** None. The partition forgets those that it has. */
    COPY_BEGINS,
    /** The next bytes of a copy's. */
    COPY_GOES_ON,
    /** None. The copy's are whole. */
    COPY_ENDS
  }

  /** Adds a client's write that has run, or has closed its key. */
  public static void addId(Write write, Effect effect, Encoder ids) {
    new Write(
            write.client(), write.sequence(), write.issuedMillis(), write.confirmedBelow(), NOTHING)
        .encode(ids);
    ids.putBoolean(effect.kind() == Effect.Kind.RAN).putBytes(effect.result());
  }

  /** One without ids, number or schema. */
  public static MirrorStep of(Kind kind, Position position, long throughMillis, Changes changes) {
    return new MirrorStep(
        0, kind, position, throughMillis, NOTHING, NOTHING, changes.toBytes(), false, false);
  }

  public MirrorStep numbered(long steps, byte[] newSchema) {
    return new MirrorStep(
        steps, kind, position, throughMillis, ids, newSchema, changes, countsSetbacks, settles);
  }

  MirrorStep and(Changes more) {
    byte[] all =
        ByteBuffer.allocate(changes.length + more.length())
            .put(changes)
            .put(more.toBytes())
            .array();
    return new MirrorStep(
        number, kind, position, throughMillis, ids, schema, all, countsSetbacks, settles);
  }

  public Mirrored after(Mirrored before) {
    Mirrored.Phase phase =
        switch (kind) {
          case ENTRIES -> before.phase();
          case COPY_BEGINS, COPY_GOES_ON -> Mirrored.Phase.COPYING;
          case COPY_ENDS -> Mirrored.Phase.FOLLOWING;
        };
    return before.then(phase, position, throughMillis);
  }

  /** The entry to log, whose command lacks what its effect will hold. */
  public Entry lighten(Entry draft) {
    byte[] light =
        new MirrorStep(number, kind, position, throughMillis, ids, NOTHING, NOTHING, false, false)
            .encode();
    Write write = new Write(Objects.requireNonNull(draft.write()).client(), 0, 0, 0, light);
    return new Entry(draft.term(), draft.index(), draft.wallMillis(), draft.elapsedMillis(), write);
  }

  /** Returns the request ids that the partition has afterwards. */
  RequestIds applyTo(RequestIds known, int windowMillis, long wallMillis) {
    Restoration before = known.restoration();
    RequestIds after =
        switch (kind) {
          case ENTRIES -> withIds(known, wallMillis);
          case COPY_BEGINS, COPY_GOES_ON -> new RequestIds(windowMillis);
          case COPY_ENDS ->
              before.ids().length == 0 ? known : RequestIds.decode(before.ids(), windowMillis);
        };
    after.setWindowMillis(windowMillis);
    after.setRestoration(
        Restoration.following(
            kind == Kind.COPY_GOES_ON ? before.loaded(before.backup(), ids).ids() : NOTHING));
    return after;
  }

  private RequestIds withIds(RequestIds known, long wallMillis) {
    for (Decoder in = new Decoder(ids); in.remaining() > 0; ) {
      Write write = Write.decode(in);
      // Sources of 0.6 also send some that have expired.
      boolean hasRun = in.getBoolean();
      byte[] result = in.getBytes();
      known.check(write, wallMillis);
      if (hasRun) {
        known.remember(write, wallMillis, result);
      }
    }
    return known;
  }
}
