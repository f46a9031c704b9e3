package dev.understudy.state.machine;

import dev.understudy.protocol.wire.Codec;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.rows.TimerTable;
import dev.understudy.state.mail.Marks;
import dev.understudy.state.mail.Parcel;
import dev.understudy.state.mail.Stamp;

/**
 * Takes a message from another partition, and runs its call. It does nothing unless the message is
 * the next from there. Then, or if the message is put off, its result is empty.
 *
 * @param sourceIndex the source had committed the message by this entry. A restore that keeps the
 *     delivery must keep that too.
 * @param previous the message before it, or none if all earlier ones are known to be taken
 * @param backlogBytes what waits at the source for this partition, or 0 from an earlier release
 * @param freesRoom whether its copy at the source lies on every disk of this partition
 * @param isOverdue whether it has waited long enough for backlogs that move
 * @param notesTerms whether the marks may say where each term ended, which needs level 2
 */
public record Deliver(
    int source,
    long sourceIndex,
    Stamp previous,
    Stamp stamp,
    Parcel.Message message,
    long backlogBytes,
    boolean freesRoom,
    boolean isOverdue,
    boolean notesTerms)
    implements SystemCommand {
  /** Written out, since each replica reads it for every message. */
  static final Codec<Deliver> CODEC =
      Codec.of(
          (deliver, out) -> {
            out.putVar(deliver.source).putVar(deliver.sourceIndex);
            deliver.previous.encode(out);
            deliver.stamp.encode(out);
            Parcel.Message message = deliver.message;
            out.putBytes(message.from()).putBytes(message.to()).putBytes(message.call());
            out.putVar(deliver.backlogBytes).putBoolean(deliver.freesRoom);
            out.putBoolean(deliver.isOverdue).putBoolean(deliver.notesTerms);
          },
          in ->
              new Deliver(
                  in.getVarInt(),
                  in.getVar(),
                  Stamp.decode(in),
                  Stamp.decode(in),
                  new Parcel.Message(in.getBytes(), in.getBytes(), in.getBytes()),
                  in.remaining() > 0 ? in.getVar() : 0,
                  in.remaining() > 0 && in.getBoolean(),
                  in.remaining() > 0 && in.getBoolean(),
                  in.remaining() > 0 && in.getBoolean()));

  public Deliver(
      int source, long sourceIndex, Stamp previous, Stamp stamp, Parcel.Message message) {
    this(source, sourceIndex, previous, stamp, message, 0, false, false, false);
  }

  @Override
  public byte[] call() {
    return message.call();
  }

  @Override
  public boolean claim(KeyedStore store) {
    Marks marks = new Marks();
    boolean mayRun = claim(store, marks);
    marks.save(store);
    return mayRun;
  }

  /** The same with marks that may remember earlier ones, and that the caller saves. */
  public boolean claim(KeyedStore store, Marks marks) {
    return take(store, marks)
        && !(marks.isAnyPutOff(store)
            && new TimerTable(store).queueBehind(message.from(), message.call()));
  }

  /** Returns whether it is the next message, which it no longer is afterwards. */
  public boolean take(SystemRows store, Marks marks) {
    return marks.tryRaise(store, source, previous, stamp, notesTerms);
  }
}
