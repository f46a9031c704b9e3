package dev.understudy.manager.group;

import dev.understudy.protocol.operations.OperatorMessage.Progress;
import dev.understudy.protocol.operations.OperatorMessage.Refused;
import dev.understudy.protocol.operations.OperatorMessage.Reply;
import dev.understudy.protocol.operations.OperatorMessage.WriteOff;
import dev.understudy.raft.ElectionWait;
import dev.understudy.raft.Raft;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The managers' part of an operator's write-off, with a leader or without. */
public final class ManagerWriteOffs {
  private static final String AT_STAKE =
      "The other managers may be old images, so each partition then waits until all its nodes have been heard.";

  private final Raft raft;

  public ManagerWriteOffs(Raft raft) {
    this.raft = raft;
  }

  /** It is not done until a leader has answered, unless the group waits for yet another. */
  public Reply whileWaiting(WriteOff request, ElectionWait wait) {
    Set<Integer> ids = new TreeSet<>(request.managers());
    if (request.absent()) {
      ids.addAll(wait.awaited());
    }
    Reply reply = ids.isEmpty() ? new Refused(wait.explanation()) : carryOut(ids, request);
    if (!(reply instanceof Progress progress) || !request.confirmed()) {
      return reply;
    }
    ElectionWait left = raft.waiting();
    return left == null
        ? new Progress(false, 1, progress.text())
        : new Progress(true, 0, progress.text() + ", but " + left.explanation());
  }

  /**
   * Answers as the leader.
   *
   * @param forNodes answers for the machines, if the request is also for any
   */
  public void asLeader(
      WriteOff request, Consumer<Consumer<Reply>> forNodes, Consumer<Reply> reply) {
    Reply own = carryOut(request.managers(), request);
    if (own instanceof Progress first && (request.absent() || !request.machines().isEmpty())) {
      forNodes.accept(
          rest ->
              reply.accept(
                  rest instanceof Progress last
                      ? new Progress(
                          last.done(), last.remaining(), first.text() + "\n" + last.text())
                      : rest));
    } else {
      reply.accept(own);
    }
  }

  private Reply carryOut(Collection<Integer> ids, WriteOff request) {
    for (int id : ids) {
      String objection = raft.objectionToWritingOff(id);
      if (!objection.isEmpty()) {
        return new Refused(objection);
      }
    }
    String names = ids.stream().map(id -> "manager:" + id).collect(Collectors.joining(" "));
    if (!request.confirmed()) {
      return new Progress(true, 0, "would write off " + names + ". " + AT_STAKE);
    }
    ids.forEach(raft::writeOff);
    return new Progress(true, 0, "wrote off " + names);
  }
}
