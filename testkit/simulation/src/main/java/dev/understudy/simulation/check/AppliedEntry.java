package dev.understudy.simulation.check;

import dev.understudy.emulator.SeededRandom;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import java.util.List;

/** One replica's applying of an entry, with the writes that took effect. */
record AppliedEntry(
    Entry entry, List<Execution> executed, int entryDigest, int resultDigest, long nanos) {

  record Execution(Write write, boolean dropped, boolean foundNoSpace, int resultDigest) {
    AcceptedLosses.Executed named() {
      return new AcceptedLosses.Executed(
          AcceptedLosses.idOf(write), idDigestOf(write), resultDigest);
    }
  }

  static long idDigestOf(Write write) {
    return SeededRandom.mix(
        SeededRandom.mix(write.client(), write.sequence()), write.issuedMillis());
  }
}
