package dev.understudy.workload.load;

import dev.understudy.client.Outcome;
import dev.understudy.client.RequestId;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.service.schema.Signature;
import dev.understudy.workload.history.Chunks;
import dev.understudy.workload.history.Request;
import dev.understudy.workload.history.RequestLog;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Preloads inboxes in runs of appends to one user. A run travels and is logged as one batch, and
 * takes one record here: its bodies follow from a seed, so an append adds only its time and answer.
 * The history and the check still see each append as a request of its own.
 */
final class FillRuns {
  static final int LONGEST_RUN = 16;
  private static final Outcome[] OUTCOMES = Outcome.values();

  final RequestLog log;

  private final Load load;
  private final Caller caller;
  private final Signature append;
  private final Encoder packed = new Encoder(256);

  FillRuns(Load load, Caller caller, Chunks chunks) {
    log = new RequestLog(chunks, this::unpack);
    this.load = load;
    this.caller = caller;
    append = load.method(load.filler).signature();
  }

  /** One append of a run that is still open. */
  private final class Append implements Caller.Recorder {
    final Run run;
    @Nullable RequestId id;
    Outcome outcome = Outcome.UNKNOWN;
    long endNanos;
    byte[] answer = {};

    Append(Run run) {
      this.run = run;
    }

    @Override
    public void onEnded(Outcome how, byte[] body, long now) {
      outcome = how;
      answer = body;
      endNanos = now;
      if (--run.open == 0) {
        record(run);
      }
    }
  }

  private static final class Run {
    final String key;
    final long seed;
    final long startNanos;
    final Append[] appends;
    int open;

    Run(String key, long seed, long startNanos, int count) {
      this.key = key;
      this.seed = seed;
      this.startNanos = startNanos;
      appends = new Append[count];
      open = count;
    }
  }

  void send(int user, int count, long now) {
    Draw draw = caller.draw.of(user);
    Run run = new Run(draw.key(), draw.random().nextLong(), now, count);
    for (int i = 0; i < count; i++) {
      Append each = new Append(run);
      run.appends[i] = each;
      each.id = caller.write(drawOf(run.seed, i).of(user).callWithBody(load.filler), user, each);
    }
  }

  private Draw drawOf(long seed, int position) {
    return new Draw(load, new SplittableRandom(seed + position));
  }

  private void record(Run run) {
    RequestId first = Objects.requireNonNull(run.appends[0].id);
    byte[] begun = RequestLog.beginSeveral(run.key, run.appends.length, packed).toBytes();
    packed.clear();
    packed.putLong(run.seed).putLong(run.startNanos);
    caller.packId(first, packed);
    for (Append each : run.appends) {
      RequestId id = Objects.requireNonNull(each.id);
      packed
          .putVar(id.sequence() - first.sequence())
          .putSigned(id.issuedMillis() - first.issuedMillis())
          .putByte(each.outcome.ordinal())
          .putVar(each.endNanos - run.startNanos)
          .putBytes(each.answer);
    }
    log.add(begun, packed, run.appends.length);
  }

  private Request unpack(String key, int position, byte[] array, Decoder in) {
    long seed = in.getLong();
    long start = in.getLong();
    RequestId first = caller.unpackId(in);
    for (int i = 0; i < position; i++) {
      in.getVar();
      in.getSigned();
      in.getByte();
      in.getVar();
      in.skip(in.getVarInt());
    }
    RequestId id =
        new RequestId(
            first.client(), first.sequence() + in.getVar(), first.issuedMillis() + in.getSigned());
    Outcome outcome = OUTCOMES[in.getByte()];
    long end = start + in.getVar();
    List<@Nullable Object> body = List.of(drawOf(seed, position).body());
    return caller.request(id.toString(), append, key, body, start, end, outcome, in.getBytes());
  }
}
