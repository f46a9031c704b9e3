package dev.understudy.api;

import java.util.function.Consumer;

/**
 * Has the service call other keys. A message is sent or dropped together with the other changes of
 * the write that sends it.
 *
 * <p>It takes effect once, as a later write to its key, whatever fails meanwhile. The messages from
 * one key to another take effect in the order in which they were sent. If its call throws or is
 * dropped, it changes nothing and is kept for an operator, and later messages go on.
 *
 * @param <S> the interface of this service, or of another that is hosted with it
 */
public interface Outbox<S> {
  /**
   * Sends a message. It may also be called from inside a visitor of rows.
   *
   * @param call runs at once, on a stand-in that only notes the arguments. It must call one write
   *     method, with any key.
   */
  void send(Consumer<S> call);
}
