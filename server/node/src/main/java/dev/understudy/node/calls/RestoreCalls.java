package dev.understudy.node.calls;

import dev.understudy.node.replica.Caller;
import dev.understudy.node.replica.Replicas;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.CallMessage.Status;
import dev.understudy.protocol.Write;
import dev.understudy.protocol.wire.Channel;
import dev.understudy.protocol.wire.Hello;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Switchboard;
import dev.understudy.service.consumers.GroupCommand;
import dev.understudy.state.machine.SystemCommand;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An operator's connection, whose requests are each one of a few system commands. */
public final class RestoreCalls implements Channel.Handler<CallMessage>, Caller {
  private final Calls calls;
  private final Replicas replicas;
  private @Nullable Channel<CallMessage> channel;

  private RestoreCalls(Calls calls) {
    this.calls = calls;
    replicas = calls.replicas;
  }

  /** Only for a service on a store. */
  public static void accept(Switchboard switchboard, Calls calls) {
    switchboard.accept(Hello.Purpose.BACKUPS, CallMessage.CODEC, () -> new RestoreCalls(calls));
  }

  @Override
  public void onOpen(Channel<CallMessage> opened, Hello hello) {
    channel = opened;
  }

  @Override
  public void onMessage(Channel<CallMessage> from, CallMessage message) {
    if (!(message instanceof CallMessage.Request request)) {
      from.close();
      return;
    }
    String objection = objectionTo(request);
    if (objection != null) {
      answer(request.tag(), Status.INVALID, objection.getBytes(StandardCharsets.UTF_8));
    } else if (!replicas.offer(this, request)) {
      redirect(request.tag(), request.partition(), Status.NOT_PRIMARY);
    }
  }

  private @Nullable String objectionTo(CallMessage.Request request) {
    byte[] command = Calls.commandOf(request);
    if (GroupCommand.isIn(command) && command.length <= Write.MAX_COMMAND_BYTES) {
      return calls.objectionToGroupCommand(request, true);
    }
    try {
      SystemCommand asked = SystemCommand.in(command, 0, command.length);
      int level =
          asked == null
              ? SystemCommand.NO_LEVEL
              : asked.operatorsLevel(request instanceof CallMessage.WriteRequest);
      if (level == SystemCommand.NO_LEVEL) {
        return "this is not a step of a restore, nor another command for operators";
      } else if (command.length > Write.MAX_COMMAND_BYTES) {
        return "the step is too long";
      } else if (!calls.hasLevel(level)) {
        return "this waits for feature level " + level + ", which the cluster has not enabled";
      }
      byte[] call = Objects.requireNonNull(asked).call();
      return call == null ? null : calls.objectionToWrite(call, request.partition());
    } catch (MalformedException bad) {
      return String.valueOf(bad.getMessage());
    }
  }

  @Override
  public void onClosed(Channel<CallMessage> closed, Channel.Ending ending, String reason) {}

  @Override
  public void answer(long tag, Status status, byte[] body) {
    Objects.requireNonNull(channel).send(new CallMessage.Response(tag, status, body));
  }

  /** The operator's command asks the managers for the way. */
  @Override
  public void redirect(long tag, int partition, Status status) {
    answer(tag, status, new byte[0]);
  }
}
