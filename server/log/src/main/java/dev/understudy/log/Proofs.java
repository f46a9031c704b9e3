package dev.understudy.log;

import dev.understudy.env.BootMemory;
import dev.understudy.env.Environment;
import dev.understudy.protocol.Mark;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges the {@link Proof} that an earlier boot left, in the boot memory or as the log's clean-stop
 * record, and keeps this boot's in the boot memory.
 */
final class Proofs {
  private static final int FORMAT = 1;

  final List<Long> provenBoots;
  final boolean behind;
  final long earlierTimeOffset;

  private final BootMemory memory;
  private final Member self;
  private final Encoder out = new Encoder(BootMemory.MAX_BYTES);

  private @Nullable Proof stored;
  private long timeOffset;
  private List<Long> handedOn;

  /** The position for which the memory needs no further store. */
  private long coveredPosition = -1;

  /**
   * Judges a recovered log.
   *
   * @param boots where the earlier boots of its disk ended
   * @param cleanStop the record with which the last of them ended, if it left one
   */
  Proofs(Environment env, Member self, List<Mark> boots, @Nullable Proof cleanStop) {
    this.self = self;
    memory = env.bootMemory();
    Proof remembered = decode(memory.atStart());
    earlierTimeOffset = timeOffset;
    Proof stopped = ofThisDisk(cleanStop);
    behind = remembered != null && !remembered.isReachedBy(boots);
    if (behind) {
      env.reached("log: behind its proof");
      provenBoots = List.of();
      // Until this boot has something to acknowledge the accusation stays, since the process may
      // end before the managers have heard it.
      coveredPosition = boots.isEmpty() ? -1 : boots.get(boots.size() - 1).position();
    } else if (stopped != null) {
      env.reached("log: proven by a clean stop");
      provenBoots = stopped.chain();
      // This boot's first batch supersedes the record, and a kill may follow that at once.
      store(stopped);
    } else if (remembered != null) {
      env.reached("log: proven by the boot memory");
      provenBoots = remembered.chain();
    } else {
      provenBoots = List.of();
    }
    handedOn = provenBoots;
  }

  /** Must be called after each sync, before anyone learns of it. */
  void onSynced(long position) {
    if (position > coveredPosition) {
      coveredPosition = position;
      store(through(position));
    }
  }

  /** This boot's proof, if it acknowledges nothing beyond the position. */
  Proof through(long position) {
    return new Proof(new Mark(self, position), handedOn);
  }

  void onRegistered() {
    handedOn = Stream.concat(Stream.of(self.boot()), provenBoots.stream()).toList();
    if (stored != null && stored.end().member().equals(self)) {
      store(through(stored.end().position()));
    }
  }

  void keepTimeOffset(long offset) {
    timeOffset = offset;
    if (stored != null) {
      store(stored);
    }
  }

  private void store(Proof proof) {
    stored = proof;
    out.clear();
    Proof.CODEC.encode(proof, out.putByte(FORMAT));
    out.putLong(timeOffset);
    memory.store(out.array(), out.length());
  }

  private @Nullable Proof decode(byte[] bytes) {
    try {
      Decoder in = new Decoder(bytes);
      Proof proof = in.getByte() == FORMAT ? ofThisDisk(Proof.CODEC.decode(in)) : null;
      // The memory of an earlier release ends here.
      timeOffset = proof != null && in.remaining() > 0 ? in.getLong() : 0;
      return proof;
    } catch (MalformedException noProof) {
      return null;
    }
  }

  private @Nullable Proof ofThisDisk(@Nullable Proof proof) {
    return proof != null && proof.end().member().sameDisk(self) ? proof : null;
  }
}
