package dev.understudy.gateway;

import dev.understudy.gateway.pipeline.Backend;
import dev.understudy.gateway.pipeline.Budget;
import dev.understudy.runtime.net.SendBudget;
import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the sockets on one thread share. */
final class SocketGroup {
  final EventLoop thread;
  final Backend backend;
  final Budget.Pool commands;

  /** Replies that the sockets have not taken yet. */
  final SendBudget unsent = new SendBudget();

  /** The connections that are in the middle of a command, those that began first in front. */
  final Set<CommandAssembler> halfSent = new LinkedHashSet<>();

  /** What all connections have read and not started. */
  long readAheadBytes;

  /** The one that held the most of that when it last asked. */
  @Nullable PipelineReader furthestAhead;

  SocketGroup(EventLoop thread, Backend backend) {
    this.thread = thread;
    this.backend = backend;
    commands = backend.budget.commands;
  }
}
