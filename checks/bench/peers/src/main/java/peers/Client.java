package peers;

import java.nio.ByteBuffer;
import java.util.List;

/** Carries requests to a peer, and retries each until it is answered. Any thread may send. */
interface Client {
  long RETRY_MILLIS = 20;

  record Message(int id, boolean read, ByteBuffer body) {}

  interface Call {
    Traffic.Request request();

    void onRetry();

    /** The number is an append's id or the unread count, and only a list has a page. */
    void onAnswer(int number, List<Message> page);
  }

  void send(Call call);

  /** Whether a retried append can become two messages. */
  boolean mayApplyTwice();
}
