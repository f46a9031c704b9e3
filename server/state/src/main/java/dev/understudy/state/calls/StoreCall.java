package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.state.rows.Changes;
import dev.understudy.state.rows.Miss;
import org.jspecify.annotations.Nullable;

/** One call of a service on a store or with a state for each key, and the memory that it takes. */
final class StoreCall extends RowCall {

  /** Covers the store's copies of the smallest rows, and the objects that they are decoded to. */
  private static final int MEMORY_PER_ROW_BYTE = 16;

  private static final int CHEAP_CALL_BYTES = 2048;
  private static final int READ_STEP_BYTES = 1 << 20;

  private static final byte[] NOTHING = {};

  private final Request request;
  private long readBytes;

  /** The part of those that the call cannot keep. */
  private long passedBytes;

  private long chargedReadBytes;
  private long chargedChangeBytes;
  private byte[] result = NOTHING;

  /** Others are using the room that this call needs, so it may be tried again. */
  static final class Crowded extends Breach {
    private static final long serialVersionUID = 1;

    Crowded() {
      this("found no room beside other calls");
    }

    Crowded(String what) {
      super(what);
    }
  }

  StoreCall(Runner runner, Instance instance, Request request) {
    super(
        runner,
        instance,
        request.isWrite() ? new Changes(request.write()) : null,
        request.growth());
    this.request = request;
  }

  @Override
  void perform() {
    try {
      requireNotRefused();
      result = instance.run(request);
      requireFits(result);
    } catch (Miss miss) {
      // This call's own is its failure already. No fetch would stop another's from coming again.
      if (failure != null) {
        throw miss;
      } else if (runner.shared.reloads.tryNoteKeptMiss()) {
        onStopped();
      }
      throw new Breach("threw an error of its store that was kept from another call");
    } finally {
      if (chargedReadBytes > 0) {
        runner.shared.readBytes.addAndGet(-chargedReadBytes);
      }
    }
  }

  @Override
  protected String name() {
    return runner.nameOf(request);
  }

  @Override
  protected byte @Nullable [] readCommand() {
    return request.isWrite() ? null : request.bytes();
  }

  /** The counts may be a little old. */
  @Override
  protected long memoryBytes() {
    return runner.shared.limits.memoryBytes() + MEMORY_PER_ROW_BYTE * (readBytes + changedBytes);
  }

  @Override
  int cost() {
    return 1 + (int) ((readBytes + changedBytes) / CHEAP_CALL_BYTES);
  }

  @Override
  Request request() {
    return request;
  }

  /** It may yet be refused. */
  @Override
  void settle() {
    super.settle();
    if (chargedChangeBytes > 0) {
      runner.shared.changingBytes.addAndGet(-chargedChangeBytes);
    }
    if (!hasReturned()) {
      return;
    }
    instance.onRan(readBytes);
    boolean isLarge = changedBytes + result.length > CallHost.SMALL_WRITE_BYTES;
    if (failure == null && request.isWrite() && isLarge && !runner.shared.hasRoomForLarge(0)) {
      failure = new Crowded();
    }
  }

  @Override
  Effect effect() {
    return request.isWrite() ? changes().toEffect(result) : new Effect(Effect.Kind.RAN, result);
  }

  @Override
  void chargeChanges() {
    long bytes = Math.max(changedBytes, instance.outgoing.bytes());
    long uncharged = bytes - chargedChangeBytes;
    if (uncharged > CallHost.SMALL_WRITE_BYTES) {
      if (bytes > runner.shared.limits.changeBytes()) {
        throw new Breach(runner.shared.limits.describeTooManyChanges());
      }
      long ofAllCalls = runner.shared.changingBytes.addAndGet(uncharged);
      chargedChangeBytes = bytes;
      if (!runner.shared.hasRoomForLarge(ofAllCalls - bytes)) {
        throw new Crowded();
      }
    }
  }

  void onPassedOver(int bytes) {
    passedBytes += bytes;
  }

  @Override
  void countRead(int bytes) {
    readBytes += ROW_BYTES + bytes;
    long keptBytes = readBytes - passedBytes;
    long uncharged = keptBytes - chargedReadBytes;
    if (uncharged > READ_STEP_BYTES) {
      long limit = runner.shared.limits.readBytes();
      if (keptBytes > limit) {
        throw new Breach("read over " + (limit >> 20) + " MiB of rows");
      }
      long ofAllCalls = runner.shared.readBytes.addAndGet(uncharged);
      chargedReadBytes = keptBytes;
      if (ofAllCalls > limit + limit / 2) {
        throw new Crowded();
      }
    }
  }
}
