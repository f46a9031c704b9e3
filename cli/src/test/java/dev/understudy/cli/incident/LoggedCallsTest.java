package dev.understudy.cli.incident;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.inbox.StoredInbox;
import dev.understudy.protocol.Effect;
import dev.understudy.protocol.Entry;
import dev.understudy.protocol.Write;
import dev.understudy.service.Services;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.RunLine;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoggedCallsTest {
  private final Schema schema = Services.bind(StoredInbox.class).description();
  private final LoggedCalls calls = new LoggedCalls(schema, Set.of(), List.of(), 100);
  private long index;

  private byte[] append(String text) {
    return schema.method("append").encodePlain(List.of("ann", text));
  }

  private void log(byte[] command) {
    Effect ran = new Effect(Effect.Kind.RAN, new byte[1], new byte[0], 0, 0);
    calls.add(
        0, new Entry(1, ++index, index, 0, new Write(1, index, 0, 0, command)).withEffect(ran));
  }

  private List<String> kept() {
    return calls.inOrder().stream().map(LoggedCalls.Logged::args).toList();
  }

  @Test
  void anImportedWriteIsKeptAndATimersIsNot() {
    log(new RunLine(1, 0, 1, append("imported"), 0).encode());
    log(new Fire(new byte[1], new byte[1], 0, append("due")).encode());

    assertEquals(List.of("[\"ann\",\"imported\"]"), kept());
  }

  @Test
  void aCallThatCannotFitDisplacesNoOther() {
    log(append("short"));
    log(append("x".repeat(950_000)));

    assertEquals(List.of("[\"ann\",\"short\"]"), kept());
    assertEquals(2, calls.seen());
  }
}
