package dev.understudy.service;

import dev.understudy.api.Outbox;
import dev.understudy.api.Store;
import dev.understudy.service.call.LaterCall;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.RowLimits;
import java.util.function.Consumer;

/** The {@link Outbox} that an instance of a service is given. */
record ServiceOutbox(LaterCall later, Store store, WriteContext context) implements Outbox<Object> {
  /** A message that fails is kept in a row whose index holds both keys. */
  private static final int MOST_KEY_BYTES = 16 << 10;

  @Override
  public void send(Consumer<Object> call) {
    context.use("the outbox");
    KeyedStore rows = (KeyedStore) store;
    byte[] command = later.commandOf(call);
    byte[] to = later.keyOf(command);
    RowLimits.requireAtMost(
        Math.max(to.length, rows.key().length),
        MOST_KEY_BYTES,
        "a key that sends or gets a message");
    rows.send(to, command);
  }
}
