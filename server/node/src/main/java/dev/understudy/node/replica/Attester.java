package dev.understudy.node.replica;

import dev.understudy.node.link.PeerMessage.Fitness;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Entry;
import dev.understudy.state.PartitionState.Answer;
import dev.understudy.state.Rerun;
import dev.understudy.state.heap.HeapCalls;
import dev.understudy.state.heap.Note;
import dev.understudy.state.heap.Stop;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * What a primary adds to a heap service's log: the version of the code, its own digests, and the
 * way past a stop. It does nothing for a service on a store.
 */
final class Attester {
  private final Primary primary;
  private final Replica replica;
  private long useIndex;
  private long resumptionIndex;

  /** Null until a heap service needs it. */
  private @Nullable HeldAnswers held;

  /** The stop that only an operator can end, as no member is known to have got past it. */
  private @Nullable Stop impasse;

  Attester(Primary primary) {
    this.primary = primary;
    this.replica = primary.replica;
  }

  Entry complete(Entry opening) {
    Note.Use use = replica.node.use;
    return use == null ? opening : use.addTo(opening);
  }

  void onVersionEnabled(Note.Use use) {
    if (primary.isLeading()) {
      useIndex = primary.writes.log(use);
    }
  }

  /** Answers a request that cannot be taken, and returns whether it was one. */
  boolean turnsAway(Caller caller, CallMessage.Request request) {
    if (impasse != null) {
      String reason =
          "partition %d has stopped until an operator resumes it: %s"
              .formatted(replica.partition, impasse.describe());
      caller.answer(
          request.tag(), CallMessage.Status.INVALID, reason.getBytes(StandardCharsets.UTF_8));
      return true;
    } else if (request instanceof CallMessage.ReadRequest && replica.commitIndex() < useIndex) {
      // It may call a method that only the new version has.
      caller.refuseForNow(request.tag());
      return true;
    }
    return false;
  }

  Answer holdWrite(Answer caller) {
    return replica.state.rerun() instanceof HeapCalls ? held().forWrite(caller) : caller;
  }

  Answer holdRead(byte[] command, Answer caller) {
    return replica.state.rerun() instanceof HeapCalls calls
        ? held().forRead(calls, command, caller)
        : caller;
  }

  private HeldAnswers held() {
    if (held == null) {
      held = new HeldAnswers(primary);
    }
    return held;
  }

  void onCommitted() {
    if (held != null) {
      held.onCommitted();
    }
  }

  void abandon() {
    if (held != null) {
      held.abandon();
    }
  }

  boolean isAtImpasse() {
    return impasse != null;
  }

  /** Takes the step that is due, and returns whether more may follow. */
  boolean advance() {
    Rerun rerun = replica.state.rerun();
    impasse = null;
    if (rerun == null || !primary.isServing()) {
      return false;
    }
    if (rerun instanceof HeapCalls calls && replica.state.appliedIndex() >= primary.firstIndex()) {
      calls.runAllAsPrimary();
    }
    Stop stop = rerun.stop();
    if (stop == null) {
      return rerun instanceof HeapCalls calls && held().state(calls);
    }
    held().refuseUnstated();
    // An earlier entry may yet resume it.
    if (rerun.finishedIndex() >= Math.max(primary.firstIndex(), resumptionIndex)) {
      getPast(rerun, stop);
    }
    return true;
  }

  private void getPast(Rerun rerun, Stop stop) {
    if (stop instanceof Stop.Failed failed && rerun.awaitsSkip()) {
      // Nobody has seen a result from this entry on. If the note commits, every later primary has
      // it before it answers anything, so nobody will.
      resumptionIndex = primary.writes.log(failed.skip(false));
      return;
    }
    for (Follower follower : primary.followers) {
      if (follower.role == Follower.Role.MEMBER && follower.fitness() == Fitness.WHOLE) {
        replica.node.parts.env().reached("a stopped primary hands over");
        primary.release(follower.member);
        return;
      }
    }
    if (stop instanceof Stop.Doubted && rerun instanceof HeapCalls calls) {
      resumptionIndex = primary.writes.log(calls.resumptionOf(stop));
      replica.node.alarm(
          replica.partition,
          "goes on, though no replica is known to agree with its last primary: " + stop.describe());
    } else if (!rerun.tryAgain()) {
      impasse = stop;
    }
  }

  /** An operator accepts that answers may change. */
  void resume() {
    // Nothing else can be got past, and a store's replicas could not apply the note.
    if (impasse != null
        && primary.isServing()
        && replica.state.rerun() instanceof HeapCalls calls) {
      resumptionIndex = primary.writes.log(calls.resumptionOf(impasse));
      replica.node.alarm(
          replica.partition, "is resumed by an operator after: " + impasse.describe());
      impasse = null;
    }
  }
}
