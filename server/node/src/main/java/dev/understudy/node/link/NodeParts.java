package dev.understudy.node.link;

import dev.understudy.env.Environment;
import dev.understudy.log.NodeLog;
import dev.understudy.node.Timing;
import dev.understudy.node.session.Managers;
import dev.understudy.protocol.Observer;
import dev.understudy.protocol.operations.Span;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.state.NodeState;

/** What every part of a running node works with. */
public record NodeParts(
    Environment env,
    Timing timing,
    NodeClock clock,
    Switchboard switchboard,
    NodeLog log,
    NodeState state,
    Managers managers,
    Observer observer) {
  /** Notes that a step of a failover is taken now. */
  public void noteStep(Span.Step step) {
    managers.noteStep(step, env.wallMillis());
  }
}
